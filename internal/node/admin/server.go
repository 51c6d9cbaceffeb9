// Package admin is both ends of a node's admin port: who may reach it, and the commands' client.
package admin

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Server is an open admin port.
type Server struct {
	listener net.Listener
	http     http.Server
}

// WithHost reads an address that has no host as loopback, not as every interface.
func WithHost(address string) string {
	if strings.HasPrefix(address, ":") {
		return "127.0.0.1" + address
	}
	return address
}

// Listen opens the admin port. The caller must call Serve.
func Listen(address string, routes http.Handler) (*Server, error) {
	listener, err := net.Listen("tcp", WithHost(address))
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(address)
	s := &Server{listener, http.Server{
		Handler: sameSiteOnly(host, routes), MaxHeaderBytes: 8 << 10,
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
	}}
	BoundStrangers(&s.http, MostStrangers(files.OpenLimit()), leastStay)
	return s, nil
}

// Serve serves until ctx ends.
func (s *Server) Serve(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { _ = s.http.Close() })()
	if err := s.http.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// sameSiteOnly keeps out the other sites in an administrator's browser. That
// covers reads too, and a site that points its own name at this address.
func sameSiteOnly(ownName string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := (&url.URL{Host: r.Host}).Hostname()
		_, notIP := netip.ParseAddr(host)
		site, origin := cmp.Or(r.Header.Get("Sec-Fetch-Site"), "none"), r.Header.Get("Origin")
		switch {
		case notIP != nil && host != "localhost" && !strings.EqualFold(host, ownName):
			http.Error(w, "reach the admin port by its IP address, or by the name in its setting", http.StatusForbidden)
		case site != "none" && site != "same-origin", origin != "" && origin != "http://"+r.Host:
			http.Error(w, "the admin port refuses requests from other sites", http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// Secret is what a request that changes a node must show. Only a holder of the
// operator's key can derive it, so Prometheus and other local users can only read.
func Secret(net *format.Network, key format.Key, index uint32) string {
	seed := key.Seed()
	return net.Digest("admin", func(c *codec.Coder) {
		c.Fixed(seed[:])
		codec.Uint(c, &index)
	}).String()
}

// Require refuses requests without the secret.
func Require(secret string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+secret)) != 1 {
			http.Error(w, "this needs the operator's key: use the noterelay command, with this node's configuration", http.StatusUnauthorized)
			return
		}
		Vouch(r)
		next.ServeHTTP(w, r)
	})
}
