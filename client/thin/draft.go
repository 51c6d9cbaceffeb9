package thin

import (
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
)

// A draft is a transition that is not signed yet.
type draft struct {
	host
	*format.Transition
	consumed []*format.Note
	bytes    int // of the outputs
}

// tip returns the newest transition, committed or not. It is nil before the first.
func (w host) tip() *writer.Transition {
	if pipeline := w.core.Pipeline(); len(pipeline) > 0 {
		return pipeline[len(pipeline)-1]
	}
	return w.chain.head
}

func (w host) mustBind() bool { return w.chain.member && w.tip() == nil }

func (w host) takesNotes() bool { return len(w.intake.queue) > 0 && !w.core.Closing() }

func (w host) Due() time.Duration {
	in := &w.intake
	switch {
	case w.mustBind():
		return 0
	case !w.takesNotes():
		return writer.Never
	case w.chain.teller, w.lastMade.IsZero():
		return 0
	case len(in.queue) >= w.chain.treasury.maxNotes(), in.weight >= booking.IntakeWeight:
		return 0
	}
	return partition.ConsumeEvery(w.core) - w.core.Now.Sub(w.lastMade)
}

func (w host) Draft() writer.Draft {
	d, in := &draft{host: w, Transition: new(format.Transition)}, &w.intake
	d.Partition, d.Number, d.Checkpoint = w.chain.key.Address(), 1, 1
	if tip := w.tip(); tip != nil {
		d.Number, d.Previous, d.Account, d.Marks = tip.Signed.Number+1, tip.Hash, tip.Signed.Account, tip.Signed.Marks
	} else if w.chain.member {
		d.Binding = w.chain.treasury.Account
		d.Account = d.Binding.ID(w.pool.Network)
	}
	most, room := w.chain.treasury.maxNotes(), w.core.HostRoom()
	for w.takesNotes() && len(d.Consumed) < most && d.Bytes() < room && d.consume(in.queue[0]) {
		in.weight -= in.queue[0].Size()
		in.queue = in.queue[1:]
	}
	if len(in.queue) == 0 {
		in.queue = nil // or it would keep their pages
	}
	return d
}

// consume takes a note, and pays what a real member would for it. It reports false if that does not fit.
func (d *draft) consume(a arrival) bool {
	if d.chain.member && !d.passOn(GistOf(a.Note)) {
		return false
	}
	if last := len(d.Sources) - 1; last < 0 || d.Sources[last].Position != a.Position {
		d.Sources = append(d.Sources, format.Source{Position: a.Position})
	}
	d.Sources[len(d.Sources)-1].Count++
	d.Consumed, d.consumed = append(d.Consumed, a.ID), append(d.consumed, a.Note)
	return true
}

func (d *draft) passOn(g Gist) (fits bool) {
	if !d.hasRoom(2, g.as(sale)) {
		return false
	}
	switch g.kind {
	case order:
		d.output(g.shop, g.as(sale))
		d.output(g.wallet, g.as(verdict))
	case payout:
		d.output(g.wallet, g.as(credit))
	case unbacked:
		d.output(g.wallet, g.as(refund))
	default: // it ends here
	}
	return true
}

func (d *draft) hasRoom(outputs int, like Gist) bool {
	return len(d.Outputs)+outputs <= format.MaxOutputs && d.bytes+outputs*like.size() <= format.MaxOutputBytes
}

func (d *draft) output(to format.Address, g Gist) {
	d.Outputs = append(d.Outputs, g.note(d.pool.Network, to, d.core.Now, d.Stamp(len(d.Outputs))))
	d.bytes += g.size()
}

func (d *draft) Bytes() int {
	return d.bytes + len(d.Consumed)*(d.changeSize().consumed+len(format.NoteID{}))
}

func (d *draft) changeSize() changeSize {
	switch {
	case d.chain.teller:
		return tellerChange
	case d.chain.member:
		return deskChange
	}
	return walletChange
}

func (d *draft) Pay(p *writer.Payment) (fits bool, _ error) {
	g := *p.Content.(*Gist)
	if !d.hasRoom(1, g) {
		return false, nil
	}
	d.output(p.To, g)
	p.NoteID = d.Outputs[len(d.Outputs)-1].ID
	return true, nil
}

func (d *draft) Refuse(*writer.Payment) writer.Place { return writer.Nowhere }

func (d *draft) End() (*writer.Transition, error) {
	if len(d.Consumed)+len(d.Outputs) == 0 && !d.mustBind() {
		return nil, nil
	}
	size := d.changeSize()
	if d.chain.member {
		stamps := make([]*format.Stamp, len(d.consumed))
		for i, n := range d.consumed {
			stamps[i] = n.Stamp
		}
		d.Marks = d.chain.treasury.Account.NextMarks(d.Account, d.Marks, stamps)
	} else {
		d.Checkpoint = d.Number
		for _, n := range d.consumed {
			size.fixed += GistOf(n).memo
		}
	}
	d.Change = noise(min(size.fixed+size.consumed*len(d.Consumed)+size.paid*len(d.Outputs), format.MaxChange))
	if c := d.chain; c.member && !c.teller && d.core.Now.Sub(c.marked) >= time.Second { // as a desk's software does
		handled := c.number.Load()
		c.public.Keep, c.marked = &format.Keep{After: handled, Bookmark: handled, Recent: true}, d.core.Now
	}
	if public := d.chain.public.Bytes(); public != nil {
		d.Change = slices.Concat(public, d.Change)
	}
	d.lastMade = d.core.Now
	return &writer.Transition{Content: d.consumed, Signed: d.Transition}, nil
}

// Store only signs, since the Chain is in memory.
func (w host) Store(t *writer.Transition, _ []*writer.Payment) {
	w.signed = true
	if t != nil {
		t.Signed.Sign(w.pool.Network, w.chain.key)
		w.chain.treasury.OnSign(t.Signed, t.Content.([]*format.Note))
		t.Content, t.Hash = nil, t.Signed.Hash(w.pool.Network)
	}
}
