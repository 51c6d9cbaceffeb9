package checkup

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestCertificates(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	network := try.Value(format.NewNetwork("coop", 1, []format.Operator{{Name: "acme", Key: format.GenerateKey().Address(), Web: []string{"wss://" + server.Listener.Addr().String() + "/relay"}}}))
	trusting, end := server.Client().Transport.(*http.Transport).TLSClientConfig, server.Certificate().NotAfter
	for _, c := range []struct {
		config *tls.Config
		left   time.Duration
		want   string
	}{
		{trusting, renewWithin + time.Hour, ""},
		{trusting, renewWithin - time.Hour, "expires at"},
		{trusting, -time.Hour, "expired at"},
		{nil, renewWithin + time.Hour, "Browsers cannot use wss://"},
	} {
		r := Report{Now: end.Add(-c.left)}
		r.Pages(t.Context(), &http.Client{Transport: &http.Transport{TLSClientConfig: c.config}}, network)
		if found := len(r.Findings) == 1 && strings.Contains(r.Findings[0].What, c.want); found != (c.want != "") || len(r.Findings) > 1 {
			t.Errorf("with %v left, wanted %q, got %v", c.left, c.want, r.Findings)
		}
	}
}
