package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/node/parcel"
)

const (
	beatEvery = 25 * time.Millisecond
	// silentAfter is how long a beat may go unanswered before its link gets no new sessions. A busy node's pauses stay under it.
	silentAfter = 100 * time.Millisecond
)

// A link is one connection to a node. It is a transport.Handler.
type link struct {
	*parcel.Line
	*route

	clients   atomic.Int64
	asked     atomic.Pointer[time.Time] // when the beat left that has yet to be answered
	welcoming atomic.Bool
	settled   atomic.Bool

	// Only its worker touches the rest.
	last     uint64
	sessions map[uint64]*session
	pages    map[uint64]chan<- []byte
	cause    error // why this end closed it, if it did
}

func (l *link) silence() time.Duration {
	if asked := l.asked.Load(); asked != nil {
		return time.Since(*asked)
	}
	return 0
}

func (l *link) answers() bool { return l.silence() < cmp.Or(l.gateway.SilentAfter, silentAfter) }

// burden is least for the link that suits a new session best.
func (l *link) burden() int64 {
	if l.welcoming.Load() {
		return l.clients.Load()
	}
	return 1<<32 + l.clients.Load()
}

// Begin implements transport.Handler.
func (l *link) Begin() {
	l.link.Store(l)
	l.beat()
}

// End implements transport.Handler. Its clients lose their connections, and so treat what is unanswered as in doubt.
func (l *link) End() {
	l.link.Store(nil)
	l.cause = l.Err()
	l.Fail(net.ErrClosed)
	for _, s := range l.sessions {
		s.conn.Close()
	}
	for _, page := range l.pages {
		close(page)
	}
}

// Drained implements transport.Handler. The clients that wait for room ask again by themselves.
func (*link) Drained() {}

func (l *link) beat() {
	if l.silence() > parcel.DeadAfter {
		l.Fail(errors.New("the node has stopped answering"))
	} else if l.asked.CompareAndSwap(nil, new(time.Now())) {
		if l.gateway.stopping.Load() {
			l.Put(parcel.Leave, 0, nil)
		}
		var doorKey []byte
		if public, waits := l.gateway.Door.Tend(l.gateway.Door.Now()); waits {
			doorKey = public[:]
		}
		l.Put(parcel.Beat, 0, doorKey)
	}
}

func (l *link) take(p parcel.Parcel) error {
	switch s := l.sessions[p.Session]; {
	case p.Session == 0:
		return l.takeNews(p.Kind, slices.Clone(p.Data))
	case p.Kind == parcel.Page:
		l.takePage(p)
	case s == nil: // its client has gone
	case p.Kind == parcel.Frame:
		s.conn.Write(p.Data)
	case p.Kind == parcel.Finish:
		s.conn.Finish()
	case p.Kind == parcel.End:
		s.conn.Close()
	default:
		return fmt.Errorf("a parcel of kind %d is not for a session", p.Kind)
	}
	return nil
}

func (l *link) takeNews(kind parcel.Kind, data []byte) error {
	switch kind {
	case parcel.Pulse:
		var state parcel.State
		err := codec.Decode(data, &state)
		l.welcoming.Store(state.Welcoming)
		l.settled.Store(state.Settled)
		l.asked.Store(nil)
		return err
	case parcel.Certificate:
		return l.gateway.Deputy.Renew(data)
	case parcel.Card:
		var card door.Card
		if err := codec.Decode(data, &card); err != nil {
			return err
		}
		l.gateway.Door.Show(card)
		return nil
	case parcel.Handovers:
		var handovers format.Handovers
		if err := codec.Decode(data, &handovers); err != nil {
			return err
		}
		return l.gateway.Network.Adopt(handovers...)
	default:
		return fmt.Errorf("a parcel of kind %d is not for a link", kind)
	}
}
