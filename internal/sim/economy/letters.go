package economy

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A letter is a note that was saved, with what it truly says.
type letter struct {
	id       format.NoteID
	from, to *party
	stamp    *format.Stamp
	slip     slip.Slip
	plain    *seal.Content
	by       *party // that signed it, if one of the sender's keys was chosen
	mandate  *slip.Mandate
	forged   bool    // no rule made it
	sent     int     // the moment
	saved    int     // likewise, or 0 while it is on its way to its mailbox
	worth    []worth // that the oracle counts as in flight
}

var longNames = regexp.MustCompile(`([a-z0-9]{8})[a-z0-9]{24,}`)

func (l *letter) String() string {
	var says any = l.slip
	if l.plain != nil {
		says = l.plain
	}
	return longNames.ReplaceAllString(fmt.Sprintf("from %v to %v: %T%+v", l.signer(), l.to, says, says), "$1")
}

// An arrival is a letter in a mailbox, or its bounce.
type arrival struct {
	*letter
	note money.Note
	run  format.Run // that holds only this note, if the protocol brought it
}

// A relay carries letters.
type relay interface {
	// send saves a direct note, and gives it its id.
	send(l *letter)
	// waiting returns some or all of what waits for a party. If all must be there, it first lets them arrive.
	waiting(p *party, all bool) []arrival
	// commit offers rival transitions at once, and returns the one that won. Its letters have their ids.
	commit(p *party, rivals []*transition) *transition
	amend(t *treasury, p *format.Proposal) *format.Account
	close(desk *party)
}

// placeOf returns whose mailbox a letter is in or is on its way to, and its stamp there. It is nil if the letter is lost.
func placeOf(l *letter) (*party, *format.Stamp) {
	if !l.to.closed {
		return l.to, l.stamp
	}
	at, bounce := l.from, &format.Stamp{Account: l.to.treasury.id, Partition: l.to.address}
	for ; l.stamp != nil && at.closed; at, bounce.Index = at.heir, bounce.Index+1 {
		if at.heir == nil || at.heir == at || at.heir == l.from || bounce.Index == format.MaxHeirs {
			return nil, nil
		}
	}
	if l.stamp == nil {
		return nil, nil
	}
	return at, bounce
}

func (e *economy) lettersFor(p *party) []*letter {
	return slices.DeleteFunc(slices.Clone(e.moving), func(l *letter) bool { at, _ := placeOf(l); return at != p })
}

// post sends a direct note, unless operators would refuse it.
func (e *economy) post(l *letter) {
	if !e.lowDisks && !l.to.full && !l.to.closed && l.to.heir == nil && l.from.actsFor == nil {
		e.chooseKey(l)
		e.relay.send(l)
		e.date(l)
		e.moving = append(e.moving, l)
	}
}

// model is the operators as the manual describes them.
type model struct{ *economy }

func (m model) send(l *letter) {
	m.fill(l.id[:])
	dated := format.NewNote(l.to.address, time.UnixMilli(int64(m.timeAt(l.from))), nil)
	copy(l.id[:6], dated.ID[:])
}

func (m model) waiting(p *party, _ bool) (all []arrival) {
	for _, l := range m.lettersFor(p) {
		_, stamp := placeOf(l)
		note := money.Note{ID: l.id, Stamp: stamp, From: l.signer().address, Slip: asRead(l), Plain: l.plain}
		if stamp.IsBounce() {
			note.From, note.Slip, note.ID[0] = stamp.Partition, nil, ^l.id[0]
			note.Bounce = &money.Bounce{Paid: *l.stamp, Open: func(key seal.OutputKey) slip.Slip {
				if key != seal.DeskOutputKey(m.net, l.from.key) {
					return nil
				}
				return asRead(l)
			}}
		}
		all = append(all, arrival{letter: l, note: note})
	}
	return all
}

// asRead returns a letter's slip as its recipient decodes it.
func asRead(l *letter) slip.Slip {
	if l.slip == nil {
		return nil
	}
	var read slip.Any
	if err := codec.Decode(codec.Encode(&slip.Any{Slip: l.signed()}), &read); err != nil ||
		!slip.Fits(read.Slip, l.stamp) {
		if !l.forged {
			fail("malformed output", "%v made %T%+v: %v", l.from, l.slip, l.slip, err)
		}
		return nil
	}
	return read.Slip
}

func (m model) commit(_ *party, rivals []*transition) *transition {
	winner := pick(m.economy, rivals)
	for _, l := range winner.outputs {
		m.send(l)
	}
	return winner
}

func (m model) amend(t *treasury, p *format.Proposal) *format.Account {
	return t.With(p.Roster, format.Stretch{})
}

func (model) close(*party) {}
