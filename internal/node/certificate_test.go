package node_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

// writeChain writes a key, and a certificate for it with each of these expiries.
func writeChain(t *testing.T, path string, expiries ...time.Time) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: try.Value(x509.MarshalPKCS8PrivateKey(key))})
	for _, expiry := range expiries {
		template := &x509.Certificate{NotAfter: expiry}
		link := try.Value(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: link})...)
	}
	try.OK(t, os.WriteFile(path, text, 0o600))
}

func TestANodeTellsWhenItsWebCertificateExpires(t *testing.T) {
	path, reload := filepath.Join(t.TempDir(), "web.pem"), make(chan os.Signal)
	inDays := func(days int) time.Time { return time.Now().AddDate(0, 0, days).Truncate(time.Second) }
	past, soon, far := inDays(-1), inDays(13), inDays(60)
	writeChain(t, path, past)
	r := newRig(t, oneEach, func(c *node.Config) {
		if c.Network.OperatorOf(c.Key.Address()) == 0 {
			c.Web, c.WebCert, c.WebKey, c.Reload = "127.0.0.1:0", path, path, reload
		}
	})
	m := r.first(0)
	tells := func(expiry time.Time, warning string) {
		t.Helper()
		line := fmt.Sprintf("\nnoterelay_web_certificate_expiry_timestamp_seconds %g\n", float64(expiry.Unix()))
		r.await("the metrics have"+line, func() bool {
			return strings.Contains(string(try.Value(m.admin().Metrics(r.Context()))), line)
		})
		if got := m.view().WebCertificate; !got.Expires.Equal(expiry) || !strings.Contains(got.Warning, warning) || warning == "" && got.Warning != "" {
			t.Errorf("the status has %+v, want %v and %q", got, expiry, warning)
		}
		m.awaitLog(warning)
	}
	tells(past, "has expired")
	m.awaitReady() // for desks and peers, which need no certificate

	writeChain(t, path, far, soon)
	reload <- syscall.SIGHUP
	tells(soon, "expires soon")

	writeChain(t, path, far)
	reload <- syscall.SIGHUP
	tells(far, "")

	r.first(1).awaitMetric("web_certificate_expiry_timestamp_seconds", 0)
	if got := r.first(1).view().WebCertificate; got != nil {
		t.Errorf("a node with no certificate tells of %+v", got)
	}
}
