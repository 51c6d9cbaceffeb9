package transport

import (
	"crypto/tls"
)

// directProtocol is the ALPN name under which frames follow the TLS handshake at once, with no HTTP upgrade.
const directProtocol = "noterelay"

// dialAsClient has a client ask for the cheapest connection. P-256 alone takes a node about half the CPU
// of Go's default, which adds ML-KEM against future quantum computers. Nodes keep that among themselves. See journal/visits.md.
func dialAsClient(config *tls.Config) {
	config.NextProtos = []string{directProtocol}
	config.CurvePreferences = []tls.CurveID{tls.CurveP256}
}

// Binding returns a value that both ends share, and no other connection has: the channel binding
// of RFC 9266. It is there only if the connection is direct, since a browser cannot see its own.
func (c *Conn) Binding() (binding [32]byte, direct bool) {
	if c.binding == nil {
		return binding, false
	}
	return [32]byte(c.binding), true
}

// directBinding returns nil if a handshake has not agreed on directProtocol.
func directBinding(stream *tls.Conn) ([]byte, error) {
	state := stream.ConnectionState()
	if state.NegotiatedProtocol != directProtocol {
		return nil, nil
	}
	return state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, 32)
}
