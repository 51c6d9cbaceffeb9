package folder

import (
	"cmp"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

func CodeLegs(legs *[]api.Leg) layout.Fields {
	return func(c *codec.Coder) {
		codec.Each(c, legs, format.MaxOutputs, func(c *codec.Coder, leg *api.Leg) {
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
			c.Text(&(*legs)[i].Asset, ledger.MaxAsset)
		}
	}
}

// Only its event says where a payment of an earlier release went. So that is set aside before the event is deleted, and can be traced afterwards.

// Legs returns those of a committed event's payments, by their idempotency keys.
func Legs(e *api.Event) map[string][]api.Leg {
	legs := map[string][]api.Leg{}
	var index uint16
	for _, paid := range e.Paid {
		if len(paid.Parts) == 0 {
			paid.Parts = []api.Part{{Via: cmp.Or(paid.Via, paid.To), Amount: paid.Amount, NoteID: paid.NoteID}}
		}
		for _, part := range paid.Parts {
			legs[paid.ID] = append(legs[paid.ID], api.Leg{Part: part, To: paid.To, Asset: paid.Asset, Ref: paid.Ref, Number: e.Number, Index: index, Saved: true})
			index++
		}
	}
	delete(legs, "")
	return legs
}

// setAside stores what outlasts the events up to a committed transition: crumbs, or else legs.
func (b *Book) setAside(net *format.Network, to uint64) error {
	var edits []statestore.Edit
	for after := b.Trimmed.Load(); after < to; {
		e, err := b.EventAfter(after)
		if errors.Is(err, api.ErrTrimmed) { // by another call, which has kept them
			after = b.Trimmed.Load()
			continue
		} else if err != nil {
			return err
		}
		for id, legs := range Legs(e) {
			if !isForgettable(e, legs[0].Ref) {
				edits = append(edits, layout.Put(layout.LegsPrefix+id, CodeLegs(&legs)))
			}
		}
		if forgotten := forgetIDs(e, net); len(forgotten) > 0 {
			edits = append(edits, forgotten...)
			b.Gap.Opened.Store(true)
		}
		after = e.Number
		if len(edits) >= forgetAtOnce {
			if err := b.Write(edits...); err != nil {
				return err
			}
			edits = nil
		}
	}
	return b.Write(edits...)
}
