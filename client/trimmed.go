package client

import (
	"cmp"
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

func codeLegs(legs *[]Leg) layout.Fields {
	return func(c *codec.Coder) {
		codec.Each(c, legs, format.MaxOutputs, func(c *codec.Coder, leg *Leg) {
			leg.To.Code(c)
			straight := leg.Via == leg.To && !c.Decoding()
			c.Bool(&straight)
			if straight {
				leg.Via = leg.To
			} else {
				leg.Via.Code(c)
			}
			leg.NoteID.Code(c)
			codec.Uint(c, &leg.Amount)
			codec.Uint(c, &leg.Number)
			codec.Uint(c, &leg.Index)
			leg.Saved = true
		})
		for i := 0; i < len(*legs) && (c.More() || !c.Decoding()); i++ { // an earlier release stored none
			(*legs)[i].Ref.Code(c)
			c.Text(&(*legs)[i].Asset, MaxAsset)
		}
	}
}

// Only its event says where a payment of an earlier release went. So that is set aside before the event is deleted, and can be traced afterwards.

// legs returns those of a committed event's payments, by their idempotency keys.
func (e *Event) legs() map[string][]Leg {
	legs := map[string][]Leg{}
	var index uint16
	for _, paid := range e.Paid {
		if len(paid.Parts) == 0 {
			paid.Parts = []Part{{Via: cmp.Or(paid.Via, paid.To), Amount: paid.Amount, NoteID: paid.NoteID}}
		}
		for _, part := range paid.Parts {
			legs[paid.ID] = append(legs[paid.ID], Leg{Part: part, To: paid.To, Asset: paid.Asset, Ref: paid.Ref, Number: e.Number, Index: index, Saved: true})
			index++
		}
	}
	delete(legs, "")
	return legs
}

// setAside stores what outlasts the events up to a committed transition: crumbs, or else legs.
func (b *book) setAside(net *Network, to uint64) error {
	var edits []statestore.Edit
	for after := b.trimmed.Load(); after < to; {
		e, err := b.eventAfter(after)
		if errors.Is(err, ErrTrimmed) { // by another call, which has kept them
			after = b.trimmed.Load()
			continue
		} else if err != nil {
			return err
		}
		for id, legs := range e.legs() {
			if !e.isForgettable(legs[0].Ref) {
				edits = append(edits, layout.Put(layout.LegsPrefix+id, codeLegs(&legs)))
			}
		}
		if forgotten := e.forgetIDs(net); len(forgotten) > 0 {
			edits = append(edits, forgotten...)
			b.gap.opened.Store(true)
		}
		after = e.Number
		if len(edits) >= forgetAtOnce {
			if err := b.write(edits...); err != nil {
				return err
			}
			edits = nil
		}
	}
	return b.write(edits...)
}

// TrimmedLegs returns what Trace needs of a payment whose event the folder lacks, or nil. It may ask the operators.
func (r *Records) TrimmedLegs(id string) (legs []Leg, err error) {
	if found, err := layout.Get(r.book.store, layout.LegsPrefix+id, codeLegs(&legs)); found || err != nil {
		return legs, err
	}
	return r.chainLegs(context.Background(), id)
}
