package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"noterelay.example/noterelay/internal/node/serve"
	"noterelay.example/noterelay/internal/node/status"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/transport"
)

// serveWeb serves browsers. They are clients like any other, and can never be peers.
func serveWeb(ctx context.Context, cfg Config, reports *status.Node, server *serve.Server) error {
	if cfg.Web == "" {
		return nil
	}
	secure, err := secureWeb(ctx, cfg, reports)
	if err != nil {
		return fmt.Errorf("serve browsers: %w", err)
	}
	directory, err := cfg.directory(ctx, server)
	if err != nil {
		return fmt.Errorf("serve browsers: %w", err)
	}
	listener, err := net.Listen("tcp", cfg.Web)
	if err != nil {
		return fmt.Errorf("serve browsers: %w", err)
	}
	pages := web.WithDirectory(web.Handler(cfg.Network, reports.WebRoutes()), directory)
	return transport.ServeWeb(ctx, listener, secure, cfg.room(), pages, server.Accept)
}

// secureWeb returns nil for plain HTTP.
func secureWeb(ctx context.Context, cfg Config, reports *status.Node) (*tls.Config, error) {
	if cfg.WebCert == "" && cfg.WebKey == "" {
		return nil, nil
	}
	c := &certificate{certFile: cfg.WebCert, keyFile: cfg.WebKey}
	if err := c.load(); err != nil {
		return nil, err
	}
	go c.keepFresh(ctx, cfg.Reload, cfg.Log, reports)
	return &tls.Config{GetCertificate: c.get}, nil
}
