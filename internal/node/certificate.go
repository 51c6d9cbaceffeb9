package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"os"
	"sync/atomic"
)

// A certificate is the one that browsers see. It can be renewed while the node serves.
type certificate struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate]
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.current.Load(), nil
}

func (c *certificate) load() error {
	loaded, err := tls.LoadX509KeyPair(c.certFile, c.keyFile)
	if err == nil {
		c.current.Store(&loaded)
	}
	return err
}

// reloadOn reads the files again at each signal, until ctx ends.
func (c *certificate) reloadOn(ctx context.Context, signals <-chan os.Signal, log *slog.Logger) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
		}
		if err := c.load(); err != nil {
			log.Error("cannot reload the web certificate, so the old one stays in use", "error", err)
		} else {
			log.Info("reloaded the web certificate", "expires", c.current.Load().Leaf.NotAfter)
		}
	}
}
