package cluster

import (
	"net"

	"noterelay.example/noterelay/internal/files/loopback"
)

// offLoopback returns the address at which siblings should gossip with this node, given what its advertised name resolves to here.
// Debian maps a machine's own name to 127.0.1.1, which would lead a sibling on another machine to itself.
func (c Config) offLoopback(resolved net.IP) net.IP {
	if !resolved.IsLoopback() || loopback.Is(c.Advertise) {
		return resolved
	}
	all, _ := net.InterfaceAddrs() // without them there is only the warning
	if only := onlyAddress(all, resolved); only != nil {
		return only
	}
	c.Log.Warn("this node's name resolves to loopback here, so no sibling on another machine can gossip with it: put this machine's address in the gossip setting",
		"advertise", c.Advertise, "address", resolved)
	return resolved
}

// onlyAddress returns the one of a machine's addresses that others could dial and that is of the same family as like, or nil.
func onlyAddress(all []net.Addr, like net.IP) (only net.IP) {
	for _, address := range all {
		if own, is := address.(*net.IPNet); is && own.IP.IsGlobalUnicast() && (own.IP.To4() == nil) == (like.To4() == nil) {
			if only != nil {
				return nil
			}
			only = own.IP
		}
	}
	return only
}
