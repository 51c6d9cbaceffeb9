//go:build !linux

package transport

import "syscall"

// SparePackets does nothing, since only Linux can delay a new connection's acknowledgments.
func SparePackets(syscall.RawConn) {}

// Persist does nothing, since only Linux can shorten the wait before a packet is repeated.
func Persist(syscall.RawConn) {}
