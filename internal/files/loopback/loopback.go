// Package loopback tells the addresses that stay on this machine, where a secret may travel without TLS.
package loopback

import (
	"net/netip"
	"net/url"
)

// Is reports whether a host, with or without a port, is this machine alone. An empty host is every interface.
func Is(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

// Exposes reports whether a WebSocket URL would carry plain text to another machine.
func Exposes(address string) bool {
	u, err := url.Parse(address)
	return err != nil || u.Scheme != "wss" && !Is(u.Host)
}
