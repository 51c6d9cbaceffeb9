package loop

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A disk that a recovery did not merge may hold notes whose debits are gone, and the peers would fetch those like any others.
// Two signs show such a disk: a peer has the mark of a recovery that the disk lacked at its start, and another disk has
// taken over one of its replicas. A node that was merely down shows only the first, and an ordinary backup only the second.

// ErrGivenUp ends a start on such a disk, once the other operators can do without it.
var ErrGivenUp = errors.New("the data is from before the last recovery, and another disk has taken its place")

// The states of a lookout, which only rise.
const (
	unwarned  = iota
	markIsNew // the first sign has shown
	suspected // both have, so the node tells its peers nothing
	cleared   // for the rest of this start
)

// A lookout watches the mail of all a node's loops for those signs.
type lookout struct {
	net   *format.Network
	log   *slog.Logger
	mark  uint64 // that the disk had at the start
	held  map[*Loop]wire.ShardSet
	state atomic.Int32

	mu      sync.Mutex
	unready map[wire.NodeID]wire.ShardSet // of the other operators' nodes
}

// LookOutForRecovery has the loops end with ErrGivenUp on a disk that a recovery gave up. Call it before they take any input.
func (h House) LookOutForRecovery(net *format.Network, log *slog.Logger) {
	o := &lookout{net: net, log: log, held: map[*Loop]wire.ShardSet{}, unready: map[wire.NodeID]wire.ShardSet{}}
	for _, l := range h {
		var held wire.ShardSet
		for s := range l.core.Shards {
			if !s.Erased() && s.Last() != 0 && s.Heir() == 0 {
				held.Add(s.ID)
			}
		}
		o.held[l], o.mark, l.lookout = held, max(o.mark, l.core.Mark().Last), o
	}
}

// hear looks at an envelope that a loop's protocol has just taken, before any answer to it can leave.
func (o *lookout) hear(l *Loop, from wire.NodeID, e *wire.Envelope) {
	if o == nil || o.state.Load() == cleared || e.Session == 0 || from.Operator == l.Self.Operator {
		return
	}
	if e.Mark.Last > o.mark {
		o.state.CompareAndSwap(unwarned, markIsNew)
	}
	o.mu.Lock()
	o.unready[from] = slices.Clone(e.Unready)
	o.mu.Unlock()
	for _, m := range e.Messages {
		if len(m.Epochs) == 0 {
			continue
		}
		switch s := l.core.Shard(m.Shard); {
		case s == nil:
		case o.held[l].Has(s.ID) && s.Superseded() && o.state.CompareAndSwap(markIsNew, suspected):
			o.log.Warn(ErrGivenUp.Error() + `; telling the others nothing until three of them vote, or 'noterelay node recover' runs here. In docs/runbook.md, see "Too many old disks"`)
		case s.Current() && m.Epochs[l.Self.Operator] == s.Mine() && !e.Unready.Has(s.ID): // a voter knows of no later disk
			o.state.CompareAndSwap(unwarned, cleared)
			o.state.CompareAndSwap(markIsNew, cleared)
		}
	}
}

func (o *lookout) suspects() bool { return o != nil && o.state.Load() == suspected }

// judge returns ErrGivenUp once a suspected disk can be spared. Until then a recovery may be waiting for it, so the administrator can have it merged.
func (o *lookout) judge(l *Loop) error {
	switch {
	case o == nil || o.state.Load() == cleared:
	case o.suspects() && o.heldElsewhere():
		return ErrGivenUp
	case l.core.Recovery() != nil:
		o.state.Store(cleared)
	}
	return nil
}

// heldElsewhere reports whether enough other operators vote in each of the disk's shards for an empty one to catch up.
func (o *lookout) heldElsewhere() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	var held wire.ShardSet
	for _, more := range o.held {
		held = held.Union(more)
	}
	for shard := range format.Shard(o.net.Shards) {
		var voters wire.OperatorSet
		for node, unready := range o.unready {
			if !unready.Has(shard) {
				voters = voters.With(node.Operator)
			}
		}
		if held.Has(shard) && voters.Len() <= len(o.net.Operators)-o.net.Majority() {
			return false
		}
	}
	return true
}

// withhold empties the envelopes of a suspected disk. They still draw the answers that say who votes.
func (o *lookout) withhold(mail host.Mail) host.Mail {
	if o.suspects() {
		for _, letter := range mail.Peers {
			letter.Envelope.Probe = letter.Envelope.Probe || len(letter.Envelope.Messages) > 0
			letter.Envelope.Messages = nil
		}
	}
	return mail
}
