package money

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// Open opens notes for Book. It reads no register, so it may run on any goroutine, ahead of the draft.
// The bounce of an earlier release's output gets no Plain: only its payer's old records open that.
func Open(net *format.Network, opener *seal.Opener, sealed []*format.Note) []Note {
	notes := make([]Note, len(sealed))
	var slips, plain []*format.Note
	var ofSlips, ofPlain []*Note
	for i, n := range sealed {
		notes[i] = Note{ID: n.ID, Stamp: n.Stamp}
		switch {
		case n.Stamp.IsBounce():
			notes[i].From, notes[i].Bounce = n.Stamp.Partition, bounceOf(net, n)
		case seal.IsSlip(n):
			slips, ofSlips = append(slips, n), append(ofSlips, &notes[i])
		default:
			plain, ofPlain = append(plain, n), append(ofPlain, &notes[i])
		}
	}
	for i, opened := range opener.OpenSlips(slips) {
		ofSlips[i].From, ofSlips[i].Slip = opened.From, opened.Slip
	}
	for i, opened := range opener.Open(plain) {
		if opened.Err == nil {
			ofPlain[i].From, ofPlain[i].Plain = opened.From, &opened.Content
		}
	}
	return notes
}

func bounceOf(net *format.Network, bounce *format.Note) *Bounce {
	paid, salt, err := bounce.Bounced()
	if err != nil || paid.Stamp == nil {
		return nil
	}
	if !seal.IsSlip(paid) {
		return &Bounce{Paid: *paid.Stamp, Open: func(seal.OutputKey) slip.Slip { return nil }, Earlier: paid, Salt: salt}
	}
	return &Bounce{Paid: *paid.Stamp, Open: func(key seal.OutputKey) slip.Slip {
		s, _ := seal.OpenOwnSlip(net, key, paid)
		return s
	}}
}

// unusable returns a reason if no note can be sealed to an address.
func unusable(a format.Address) slip.Reason {
	if seal.CheckAddress(a) != nil {
		return slip.Misrouted
	}
	return slip.None
}
