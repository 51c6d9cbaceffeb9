package client

import (
	"context"
	"maps"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Earlier releases recorded no debt to a key that the account lists, even if that never joined. An heir has no tags, and would
// take any debt to that key as proof of such a payment. So a hand-over tells it two things, among the sums of the payouts:
//
//   - From the chain, which transitions left no debt to that key. Their returns never draw on one.
//   - From the folder, each payment of those transitions that has not come back. The heir takes it back once, as the desk would have.
//
// The return of a payment that the folder did not show waits, like that of an unrecorded payout.

// markDebtless adds to some sums the records under a DebtlessKey.
func (w *Writer) markDebtless(ctx context.Context, sums map[string]Amount) error {
	if last, err := w.lastEarlierPayment(ctx); err != nil || last == 0 {
		return err
	}
	payees, err := w.notJoined(ctx)
	if err != nil || len(payees) == 0 {
		return err
	}
	return w.eachChange(ctx, func(h *Header, edits register.Edits) error {
		// The first release wrote no tags, and its debts are carried over later.
		if tags := edits[ledger.TagsKey(h.Number)]; tags == nil || ledger.AddsUp(tags) {
			return nil
		}
		edited := slices.Collect(maps.Keys(edits))
		for _, payee := range payees {
			debts := ledger.OwedKey(payee, "")
			if !slices.ContainsFunc(edited, func(key string) bool { return strings.HasPrefix(key, debts) }) {
				key, bit := ledger.DebtlessKey(w.key.Address(), payee, h.Number)
				sums[key] = sums[key].Or(Amount{Lo: 1}.Lsh(bit))
			}
		}
		return nil
	})
}

// notJoined returns the keys that the desk's account lists, and whose chains are not bound to it.
func (w *Writer) notJoined(ctx context.Context) (keys []Address, _ error) {
	account, err := w.client.joinedAccount(ctx, w.key)
	if err != nil || account == nil {
		return nil, err
	}
	for _, member := range account.Partitions {
		standing, err := w.client.standing(ctx, member, true)
		if err != nil {
			return nil, err
		}
		if standing.Account != account.ID(w.client.net) {
			keys = append(keys, member)
		}
	}
	return keys, nil
}

func hasBit(bits Amount, bit uint) bool { return bits.Rsh(bit).Lo&1 == 1 }

// unowedKey returns the key of the record of the payment that a note returns.
func unowedKey(net *Network, note *Incoming) string {
	route := note.Route
	return ledger.UnowedKey(route.Returns.Partition, net.Digest("unowed payment", func(c *codec.Coder) {
		note.From.Code(c)
		c.Text(&note.Asset, ledger.MaxAsset)
		codec.Uint(c, &note.Amount)
		route.Code(c)
	}))
}

// isUnowed reports a return whose payment is known to be real, and to have left no debt.
func (d *draft) isUnowed(note *Incoming) bool {
	return note.unowed || d.fromOutside(note) && note.Returns.Partition != d.key.Address() && d.get(unowedKey(d.net, note)) != nil
}

// debtCovers reports whether a return may draw its amount from the debt to its sender.
func (d *draft) debtCovers(note *Incoming) bool {
	key, bit := ledger.DebtlessKey(note.Returns.Partition, note.From, note.Returns.Number)
	return d.owesSender(note) && !hasBit(sumIn(d.get(key)), bit)
}
