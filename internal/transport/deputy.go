package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

const deputyName = "noterelay gateway"

// ErrExpired reports a Deputy whose certificate is too old by the dialer's clock.
var ErrExpired = errors.New("the gateway's certificate has expired")

// Certify returns an X.509 certificate with which another key passes for self until it expires. Only clients
// accept it: a dialer with a key of its own does not, and nor does any server.
func Certify(self ed25519.PrivateKey, deputy ed25519.PublicKey, expires time.Time) ([]byte, error) {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: deputyName}, NotAfter: expires}
	return x509.CreateCertificate(rand.Reader, template, &x509.Certificate{}, deputy, self)
}

func certifiedBy(server ed25519.PublicKey, c *x509.Certificate) bool {
	return c.Subject.CommonName == deputyName &&
		len(server) == ed25519.PublicKeySize && ed25519.Verify(server, c.RawTBSCertificate, c.Signature)
}

// checkUnexpired names the clock, since a running gateway renews its certificate long before that expires.
func checkUnexpired(c *x509.Certificate) error {
	if now := time.Now(); !now.Before(c.NotAfter) {
		return fmt.Errorf("%w: it ran until %s, and this machine's clock says %s; check that clock",
			ErrExpired, c.NotAfter.UTC().Format(time.DateTime), now.UTC().Format(time.DateTime+" MST"))
	}
	return nil
}

// A Deputy serves clients in the name of a key that it does not hold.
type Deputy struct {
	Key     ed25519.PrivateKey
	current atomic.Pointer[tls.Certificate]
}

// Renew has it show a certificate from Certify.
func (d *Deputy) Renew(der []byte) error {
	leaf, err := x509.ParseCertificate(der)
	if err == nil {
		d.current.Store(&tls.Certificate{Certificate: [][]byte{der}, PrivateKey: quickSigner{d.Key}, Leaf: leaf})
	}
	return err
}

// Certified reports whether it has a certificate that has not expired.
func (d *Deputy) Certified() bool {
	c := d.current.Load()
	return c != nil && time.Now().Before(c.Leaf.NotAfter)
}
