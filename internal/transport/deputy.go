package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

const deputyName = "noterelay gateway"

// Certify returns an X.509 certificate with which another key passes for self until it expires. Only clients
// accept it: a dialer with a key of its own does not, and nor does any server.
func Certify(self ed25519.PrivateKey, deputy ed25519.PublicKey, expires time.Time) ([]byte, error) {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: deputyName}, NotAfter: expires}
	return x509.CreateCertificate(rand.Reader, template, &x509.Certificate{}, deputy, self)
}

func certifiedBy(server ed25519.PublicKey, c *x509.Certificate) bool {
	return c.Subject.CommonName == deputyName && time.Now().Before(c.NotAfter) &&
		len(server) == ed25519.PublicKeySize && ed25519.Verify(server, c.RawTBSCertificate, c.Signature)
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

// ServeAs is Serve for a deputy.
func (e *Entrance) ServeAs(ctx context.Context, l net.Listener, d *Deputy, room Room, handle func(*Conn)) error {
	config, err := tlsConfig(nil)
	if err != nil {
		return errors.Join(err, l.Close())
	}
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return d.current.Load(), nil }
	return e.serveFrames(ctx, l, config, room, handle)
}
