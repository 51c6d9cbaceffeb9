package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAHangUpRenewsTheWebCertificateAndKillsNothing(t *testing.T) {
	n := newNetwork(t)
	n.kill(0)
	config, path := n.settings(0), filepath.Join(n.home, "web.pem")
	config.WebCert, config.WebKey = path, path
	selfSigned(t, path)
	try.OK(t, config.Save(n.nodeConfig(0, 0)))
	n.restart(0)
	serves := func(trusted *x509.CertPool) bool {
		conn, err := tls.Dial("tcp", config.Web.Address, &tls.Config{RootCAs: trusted})
		return err == nil && conn.Close() == nil
	}

	n.awaitVoters(0, 1, 2, 3, 4)
	status := n.run("node", "status", "--config", n.nodeConfig(0, 0), "--json=false").exits(0)
	equal(t, "the status warns of the certificate's last hour", strings.Contains(status.stdout, "the web certificate expires soon"), true)

	renewed := selfSigned(t, path)
	equal(t, "the new certificate is served before the signal", serves(renewed), false)
	try.OK(t, syscall.Kill(n.nodes()[0].PID, syscall.SIGHUP))
	eventually(t, "the new certificate is served", func() bool { return serves(renewed) })

	try.OK(t, os.WriteFile(path, []byte("half a file"), 0o600))
	try.OK(t, syscall.Kill(n.nodes()[0].PID, syscall.SIGHUP))
	try.OK(t, syscall.Kill(n.nodes()[1].PID, syscall.SIGHUP)) // it has no certificate
	eventually(t, "the log names the bad file", func() bool {
		return strings.Contains(readText(t, filepath.Join(n.nodes()[0].DataDir, "..", "node.log")), "cannot reload the web certificate")
	})
	equal(t, "the last good certificate is served", serves(renewed), true)
	n.awaitVoters(0, 1, 2, 3, 4)
}
