package sim

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
)

// An Uplink is a client's line. Its sockets share it equally, and each sends its requests in order.
type Uplink struct {
	Rate    int // bytes a second; with 0, sending takes no time
	Carried int // bytes so far

	busy []*socket
}

// An upload is a request that has not reached the end of the line yet.
type upload struct {
	left int
	sent func()
}

func (s *socket) upload(bytes int, sent func()) {
	line := &s.Uplink
	if line.Rate == 0 {
		sent()
		return
	}
	if len(line.busy) == 0 {
		s.Later(wire.TellProgressEvery, s.carryUploads)
	}
	if len(s.unsent) == 0 {
		line.busy = append(line.busy, s)
	}
	s.unsent = append(s.unsent, &upload{bytes, sent})
}

// carryUploads moves what the line has carried since its last call.
func (p *Process) carryUploads() {
	line := &p.Uplink
	share := line.Rate / int(time.Second/wire.TellProgressEvery) / len(line.busy)
	line.busy = slices.DeleteFunc(line.busy, func(s *socket) bool { return s.dead || s.carryUpload(share) })
	if len(line.busy) > 0 {
		p.Later(wire.TellProgressEvery, p.carryUploads)
	}
}

// carryUpload reports whether the socket has sent all. A node tells of a request that has come only in part.
func (s *socket) carryUpload(bytes int) (done bool) {
	for ; len(s.unsent) > 0; s.unsent = s.unsent[1:] {
		next := s.unsent[0]
		moved := min(bytes, next.left)
		bytes, next.left = bytes-moved, next.left-moved
		s.Uplink.Carried += moved
		if next.left > 0 {
			s.exchange(s.conn.Uploading)
			return false
		}
		next.sent()
	}
	return true
}
