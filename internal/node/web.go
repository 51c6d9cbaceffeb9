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
func (n *node) serveWeb(ctx context.Context) error {
	if n.Web == "" {
		return nil
	}
	listener, err := n.listenWeb()
	if err != nil {
		return fmt.Errorf("serve browsers: %w", err)
	}
	pages := web.Handler(n.Network, http.HandlerFunc(n.serveView))
	return transport.ServeWeb(ctx, listener, n.MaxConnections, pages, func(c *transport.Conn) { n.accept(ctx, c) })
}

func (n *node) listenWeb() (net.Listener, error) {
	if n.WebCert == "" && n.WebKey == "" {
		return net.Listen("tcp", n.Web)
	}
	certificate, err := tls.LoadX509KeyPair(n.WebCert, n.WebKey)
	if err != nil {
		return nil, err
	}
	return tls.Listen("tcp", n.Web, &tls.Config{Certificates: []tls.Certificate{certificate}})
}
