package link

import (
	"sync"
	"sync/atomic"

	"noterelay.example/noterelay/internal/files"
)

// reserved is the part of a process's open files that its clients leave for all else, such as desks' state folders.
const reserved = 1.0 / 32

var (
	// holders counts the pools of this process that hold a socket.
	holders atomic.Int64

	processSockets = sync.OnceValue(func() int64 { return int64(float64(files.OpenLimit()) * (1 - reserved)) })
)

// A share is one pool's equal part of the sockets that its process may open.
type share struct{ held bool }

func (*share) sockets() int { return int(max(processSockets()/max(holders.Load(), 1), 1)) }

func (s *share) hold(held bool) {
	switch {
	case held && !s.held:
		holders.Add(1)
	case s.held && !held:
		holders.Add(-1)
	}
	s.held = held
}
