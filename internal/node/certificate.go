package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"sync/atomic"
	"time"
)

const rereadEvery = time.Hour // since in a container, whatever renews the files cannot signal the node

// A certificate is the one that browsers see. It can be renewed while the node serves.
type certificate struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate]
	expires           time.Time // when the first link of its chain does
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.current.Load(), nil
}

func (c *certificate) load() error {
	loaded, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err != nil {
		return err
	}
	c.expires = loaded.Leaf.NotAfter
	for _, link := range loaded.Certificate[1:] {
		if issuer, err := x509.ParseCertificate(link); err == nil && issuer.NotAfter.Before(c.expires) {
			c.expires = issuer.NotAfter
		}
	}
	c.current.Store(&loaded)
	return nil
}

// keepFresh reads the files again at each signal and every hour, and reports the expiry, until ctx ends.
func (c *certificate) keepFresh(ctx context.Context, signals <-chan os.Signal, log *slog.Logger, noteExpiry func(time.Time)) {
	for {
		noteExpiry(c.expires)
		before, asked := c.expires, false
		select {
		case <-ctx.Done():
			return
		case <-signals:
			asked = true
		case <-time.After(rereadEvery):
		}
		if err := c.load(); err != nil {
			log.Error("cannot reload the web certificate, so the old one stays in use", "error", err)
		} else if asked || !c.expires.Equal(before) {
			log.Info("reloaded the web certificate", "expires", c.expires)
		}
	}
}
