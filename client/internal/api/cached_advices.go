package api

import (
	"slices"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A wallet reads an advice when it comes, and again when it clears it. Opening is most of its work, so it keeps what it read.

// A CachedAdvice is the encoded slip of an opened note, with the memo in place of its enclosure.
type CachedAdvice []byte

func codeCachedAdvice(says *slip.Any, memo *[]byte) layout.Fields {
	return func(c *codec.Coder) {
		says.Code(c)
		c.Bytes(memo, movement.MaxMemo)
	}
}

// CacheAdvice returns an empty one unless the note is a teller's word, which the chain can keep whole.
func CacheAdvice(note *Incoming) CachedAdvice {
	says, memo := slip.Any{Slip: note.Advice}, []byte(nil)
	switch s := note.inner.Opened.Slip.(type) {
	case *slip.Denial:
		says.Slip = s
	case *slip.Offers: // whose prices only the call that asked has a use for
		says.Slip = &slip.Offers{Ref: s.Ref}
	case *slip.Advice:
		if note.Advice == nil || len(note.Memo) > movement.MaxMemo {
			return nil
		} else if len(s.Enclosure) > 0 && !note.MemoUnproved {
			memo = note.Memo
		}
	default:
		return nil
	}
	return codec.Encode(codeCachedAdvice(&says, &memo))
}

func IsFromTeller(net *format.Network, n *format.Note) bool {
	return n.Stamp != nil && slices.Contains(net.Tellers[n.Stamp.Account], n.Stamp.Partition)
}

// openUnknown is openAll that takes what it can from the cached advices.
func (o *NoteOpener) openUnknown(notes []*format.Note, givesWay bool) []Incoming {
	if !slices.ContainsFunc(notes, func(n *format.Note) bool { return len(o.known[n.ID.Mark()]) > 0 }) {
		return o.Knowing(nil).openAll(notes, givesWay)
	}
	incoming := make([]Incoming, len(notes))
	var unknown []*format.Note
	var places []int
	for i, n := range notes {
		var says slip.Any
		var memo []byte
		if g := o.known[n.ID.Mark()]; len(g) == 0 || !IsFromTeller(o.net, n) || codec.Decode(g, codeCachedAdvice(&says, &memo)) != nil {
			unknown, places = append(unknown, n), append(places, i)
			continue
		}
		incoming[i] = IncomingOf(o.net, o.key, n, &money.Note{ID: n.ID, Stamp: n.Stamp, From: n.Stamp.Partition, Slip: says.Slip})
		if len(memo) > 0 {
			incoming[i].prove(memo)
		}
	}
	for i, note := range o.Knowing(nil).openAll(unknown, givesWay) {
		incoming[places[i]] = note
	}
	return incoming
}
