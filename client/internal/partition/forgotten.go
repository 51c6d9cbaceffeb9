package partition

import (
	"errors"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A recovery forgets whom the desk lists, since a thief may have changed that. A payment to a bank would then be a debt, which the bank
// could spend a second time. Nor can it be a payout on the old list's word. So the desk pays nobody on that list until it has a new one.

var ErrPayeeForgotten = errors.New("the desk listed this address before its key was replaced, so this may be a payout: first state again whom the desk credits")

// recallForgotten reads the last list, if a recovered desk has no other. A teller never has one.
// The first takeover leaves it on a side chain for the later ones. It runs outside the loop.
func (w *Writer) recallForgotten(account *format.Account) error {
	if o := &w.options; !remote.WasRecovered(w.Key) || account.IsTeller(w.Key.Address()) || o.Credit != nil || o.ChoosePolicy != nil || o.Opaque {
		return nil
	}
	if recorded, err := w.Policy(); err != nil || recorded != nil {
		return err
	}
	side, listed := keyed.SideKey(w.Client.Net, w.Key, "forgotten senders"), new(ledger.Policy)
	known, err := w.Client.ReadSide(w.Life, side, listed)
	if err == nil && known.Number == 0 {
		listed.Senders, err = w.lastSenders()
		if err == nil {
			_, _ = w.Client.AppendSide(w.Life, side, known, listed) // or the next takeover reads the chain again
		}
	}
	if err == nil {
		w.InLoop(func() { w.duties.forgotten = listed.Senders })
	}
	return err
}

// lastSenders reads the whole chain for the last list that it stated.
func (w *Writer) lastSenders() (senders []format.Address, _ error) {
	for page, err := range w.Client.Walk(w.Life, w.Key, wire.ReadChain{Partition: w.Key.Address(), From: 1, Changes: true}, 0) {
		if err != nil {
			return nil, err
		}
		for i, sealed := range page.Changes {
			var policy ledger.Policy
			change, _ := ledger.OpenChange(w.Client.Net, w.Key, &page.Stretch.Headers[i], sealed) // a thief's may make no sense
			if stated := api.EditsOf(change)[ledger.PolicyKey]; stated != nil && codec.Decode(stated, &policy) == nil {
				senders = policy.Senders
			}
		}
		w.Post(w.Core.Advanced)
	}
	return senders, nil
}

// PaysForgotten reports a batch with an amount for a sender on that list.
func (w *Writer) PaysForgotten(batch []api.Outgoing) bool {
	return w.duties.policy == nil && slices.ContainsFunc(batch, func(out api.Outgoing) bool {
		return out.Amount > 0 && slices.Contains(w.duties.forgotten, out.To) && !w.Account().EverBank(out.To)
	})
}
