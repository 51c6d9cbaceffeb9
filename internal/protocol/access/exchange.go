package access

import (
	"cmp"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// pageSize bounds the signatures that one message has the loop check.
const pageSize = 256

// A ticket comes back in the answer to its question.
type ticket struct {
	Session uint64        // the asker's
	Poll    uint64        // or 0
	To      wire.NodeID   // which may be a seed, and not the name of the node that answers
	At      time.Duration // by the asker's clock
}

func (t *ticket) Code(c *codec.Coder) {
	codec.Uint(c, &t.Session)
	codec.Uint(c, &t.Poll)
	t.To.Code(c)
	at := uint64(t.At)
	codec.Uint(c, &at)
	t.At = time.Duration(at)
}

// A cursor counts the first entries of one process's list.
type cursor struct{ Session, Count uint64 }

func (k *cursor) Code(c *codec.Coder) {
	codec.Uint(c, &k.Session)
	codec.Uint(c, &k.Count)
}

// A question gives a node some revocations, and asks for those that the asker may lack.
type question struct {
	ticket
	Gives   []Revocation
	Digest  format.Hash // of the asker's list
	Has     cursor
	Mark    wire.RecoveryMark // which an envelope that waits for no disk lacks
	Missed  uint64            // likewise
	AskBack bool              // if the lists differ

	WantsMark uint64 // its administrator agrees to a mark of at least this, if it is not 0
}

func (q *question) Code(c *codec.Coder) {
	q.ticket.Code(c)
	codec.List(c, &q.Gives, pageSize)
	q.Digest.Code(c)
	q.Has.Code(c)
	q.Mark.Code(c)
	codec.Uint(c, &q.Missed)
	c.Bool(&q.AskBack)
	codec.Uint(c, &q.WantsMark)
}

// An answer leaves once all that it tells of is durable.
type answer struct {
	ticket
	Took    bool // all that it was given
	Page    []Revocation
	Through cursor
	Last    bool // the asker now has the whole list
	Digest  format.Hash
	Mark    wire.RecoveryMark
	Votes   []vote // with the last page of a poll
	Accord  accord
}

func (m *answer) Code(c *codec.Coder) {
	m.ticket.Code(c)
	c.Bool(&m.Took)
	codec.List(c, &m.Page, pageSize)
	m.Through.Code(c)
	c.Bool(&m.Last)
	m.Digest.Code(c)
	m.Mark.Code(c)
	codec.List(c, &m.Votes, format.MaxShards)
	m.Accord.Code(c)
}

// A vote says that the sender is current in a shard, and which epochs it knows there.
type vote struct {
	Shard  format.Shard
	Epochs format.Epochs
	Era    uint64
}

func (v *vote) Code(c *codec.Coder) {
	codec.Uint(c, &v.Shard)
	v.Epochs.Code(c)
	codec.Uint(c, &v.Era)
}

// copyOf is how much this process has of another node's list.
type copyOf struct {
	has   cursor
	whole format.Hash // the digest of the last list that it had to its end

	told       format.Hash   // on its last envelope
	differed   time.Duration // since when its envelopes have told of more
	quietUntil time.Duration // while Heed awaits an answer
}

func (a *Access) copyOf(node wire.NodeID) *copyOf {
	if a.copies[node] == nil {
		a.copies[node] = new(copyOf)
	}
	return a.copies[node]
}

// ask vouches for nothing, so a disk that hangs keeps no revocation from spreading.
func (a *Access) ask(to wire.NodeID, q question) {
	q.Session, q.To, q.At, q.Digest, q.Has = a.h.Session, to, a.h.Now, a.h.Revoked, a.copyOf(to).has
	q.Mark, q.Missed = a.h.Mark(), a.h.LastMissed()
	a.h.SendUnsynced(to, &wire.Notice{Topic: wire.TopicAskRevoked, Data: codec.Encode(&q)})
}

// Covers reports whether this node holds all of a peer's list with this digest. If not, it asks for that.
func (a *Access) Covers(peer wire.NodeID, digest format.Hash) bool {
	if a.holds(peer, digest) {
		return true
	}
	a.ask(peer, question{})
	return false
}

func (a *Access) holds(peer wire.NodeID, digest format.Hash) bool {
	return digest == format.Hash{} || digest == a.h.Revoked || digest == a.copyOf(peer).whole
}

// Heed takes the digest on an envelope, before the host hears it. A peer whose list may be longer is asked for it.
func (a *Access) Heed(from wire.NodeID, e *wire.Envelope) {
	if e.Session == 0 { // urgent mail says nothing of its sender
		return
	}
	digest := *cmp.Or(e.Revoked, &format.Hash{})
	theirs, lacks := a.copyOf(from), !a.holds(from, digest)
	if !a.h.KnowsMore(from) {
		theirs.differed = a.h.Now
	}
	theirs.told = digest
	a.h.SetKnowsMore(from, lacks)
	if lacks && a.h.Now >= theirs.quietUntil {
		theirs.quietUntil = a.h.Now + askAgain
		a.ask(from, question{})
	}
}

// OnNotice takes the notices that are about revocations.
func (a *Access) OnNotice(from wire.NodeID, notice *wire.Notice) {
	switch notice.Topic {
	case wire.TopicAskRevoked:
		if q := new(question); codec.Decode(notice.Data, q) == nil {
			a.onQuestion(from, q)
		}
	case wire.TopicRevoked:
		if m := new(answer); codec.Decode(notice.Data, m) == nil && m.Session == a.h.Session {
			a.onAnswer(from, m)
		}
	}
}

func (a *Access) onQuestion(from wire.NodeID, q *question) {
	a.h.HearMark(from, q.Session, q.Mark, q.Missed)
	a.hearConsent(from.Operator, q.WantsMark)
	m := answer{ticket: q.ticket, Took: a.add(q.Gives) == nil, Mark: a.h.Mark(), Accord: a.accord()}
	var rest []Revocation
	if q.Digest != a.h.Revoked {
		rest = a.entries
		if q.Has.Session == a.h.Session {
			rest = rest[min(q.Has.Count, uint64(len(rest))):]
		}
		if q.AskBack {
			a.ask(from, question{})
		}
	}
	m.Page, m.Last, m.Digest = rest[:min(len(rest), pageSize)], len(rest) <= pageSize, a.h.Revoked
	m.Through = cursor{a.h.Session, uint64(len(a.entries) - len(rest) + len(m.Page))}
	if m.Last && q.Poll != 0 {
		for s := range a.h.Shards {
			if s.Current() {
				m.Votes = append(m.Votes, vote{s.ID, s.Epochs(), a.h.Era(s)})
			}
		}
	}
	a.h.SendNode(from, &wire.Notice{Topic: wire.TopicRevoked, Data: codec.Encode(&m)})
}

func (a *Access) onAnswer(from wire.NodeID, m *answer) {
	if errors.Is(a.add(m.Page), errForged) { // one that is past its operator's limit must hold nobody up
		return
	}
	theirs, p := a.copyOf(from), a.poll(m.Poll)
	advanced := m.Through.Session != theirs.has.Session || m.Through.Count > theirs.has.Count
	if advanced {
		theirs.has = m.Through
	}
	switch {
	case m.Last:
		theirs.whole, theirs.quietUntil = m.Digest, 0
		if m.At >= theirs.differed || m.Digest == theirs.told { // the list may grow faster than answers come
			a.h.SetKnowsMore(from, false)
		}
		a.noteAgreement(m.To, holding{m.Digest, m.Mark})
		if p != nil && m.Took {
			p.accord.join(m.Accord)
			a.count(p, from, m.Votes)
		}
	case !advanced: // a repeat, whose first copy has asked on
	case p != nil:
		p.paged = a.h.Now
		a.ask(from, p.question)
	default:
		a.ask(from, question{})
	}
}
