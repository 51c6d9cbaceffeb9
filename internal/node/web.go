package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"

	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/transport"
)

// serveWeb serves browsers. They are clients like any other, and can never be peers.
func serveWeb(ctx context.Context, cfg Config, figures http.Handler, accept func(*transport.Conn)) error {
	if cfg.Web == "" {
		return nil
	}
	listener, err := listenWeb(ctx, cfg)
	if err != nil {
		return fmt.Errorf("serve browsers: %w", err)
	}
	pages := web.WithDirectory(web.Handler(cfg.Network, figures), cfg.Directory)
	return transport.ServeWeb(ctx, listener, cfg.room(), pages, accept)
}

func listenWeb(ctx context.Context, cfg Config) (net.Listener, error) {
	if cfg.WebCert == "" && cfg.WebKey == "" {
		return net.Listen("tcp", cfg.Web)
	}
	c := &certificate{certFile: cfg.WebCert, keyFile: cfg.WebKey}
	if err := c.load(); err != nil {
		return nil, err
	}
	go c.reloadOn(ctx, cfg.Reload, cfg.Log)
	return tls.Listen("tcp", cfg.Web, &tls.Config{GetCertificate: c.get})
}
