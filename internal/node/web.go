package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"time"

	"noterelay.example/noterelay/internal/transport"
)

// serveWeb serves browsers. They are clients like any other, and can never be peers. It tells noteExpiry of each certificate.
func (cfg Config) serveWeb(ctx context.Context, entrance *transport.Entrance, room transport.Room, pages http.Handler, accept func(*transport.Conn), noteExpiry func(time.Time)) error {
	if cfg.Web == "" {
		return nil
	}
	secure, err := cfg.secureWeb(ctx, noteExpiry)
	if err != nil {
		return fmt.Errorf("serve browsers: %w", err)
	}
	listener, err := transport.Listen(cfg.Web)
	if err != nil {
		return fmt.Errorf("serve browsers: %w", err)
	}
	return entrance.ServeWeb(ctx, listener, secure, room, pages, accept)
}

// secureWeb returns nil for plain HTTP.
func (cfg Config) secureWeb(ctx context.Context, noteExpiry func(time.Time)) (*tls.Config, error) {
	if cfg.WebCert == "" && cfg.WebKey == "" {
		return nil, nil
	}
	c := &certificate{certFile: cfg.WebCert, keyFile: cfg.WebKey}
	if err := c.load(); err != nil {
		return nil, err
	}
	go c.keepFresh(ctx, cfg.Reload, cfg.Log, noteExpiry)
	return &tls.Config{GetCertificate: c.get}, nil
}
