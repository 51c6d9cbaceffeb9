package client

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// A wallet clears only some advices, so its chain's view of an account can overtake one that still waits.
// That advice explains the view's jump, and changes no view when it is consumed. Neither is an adjustment.

// overtaken has, by transition and asset, the seeming adjustments that such advices cause.
type overtaken map[uint64]map[string]*big.Int

func (o overtaken) add(number uint64, sign int, m *Movement) {
	if o[number] == nil {
		o[number] = map[string]*big.Int{}
	}
	addSigned(o[number], m.Asset, sign*m.Kind.Sign(), new(big.Int).SetUint64(m.Amount))
}

func addSigned(sums map[string]*big.Int, asset string, sign int, amount *big.Int) {
	amount.Mul(amount, big.NewInt(int64(sign)))
	sums[asset] = amount.Add(amount, cmp.Or(sums[asset], new(big.Int)))
}

// explain takes them out of a posting.
func (o overtaken) explain(p *Posting) {
	for asset, rest := range p.Adjusted {
		if seeming := o[p.Number][asset]; seeming != nil && rest.Sub(rest, seeming).Sign() == 0 {
			delete(p.Adjusted, asset)
		}
	}
}

func viewIn(edit ledger.Edit) (view money.View, is bool) {
	is = strings.HasPrefix(edit.Key, money.ViewTable) && codec.Decode(edit.Value, &view) == nil
	return view, is
}

// readOvertaken reads a wallet's mailbox and then its chain, since an advice moves from one into the other.
func (c *Client) readOvertaken(ctx context.Context, key Key) (overtaken, error) {
	waiting, err := c.waitingMovements(ctx, key)
	if err != nil {
		return nil, err
	}
	type reached struct{ transition, entry uint64 }
	found, views, r := overtaken{}, map[string][]reached{}, postingReader{entered: map[accountEntry]bool{}}
	note := func(m *Movement) (wasOvertaken bool) {
		passed := views[money.ViewKey(m.Treasury)]
		i, _ := slices.BinarySearchFunc(passed, m.Entry, func(v reached, entry uint64) int { return cmp.Compare(v.entry, entry) })
		if r.isRepeat(*m) || isUnvetted(m) || i == len(passed) {
			return false
		}
		found.add(passed[i].transition, 1, m)
		return true
	}
	for past, err := range c.changes(ctx, key, 1, 0) {
		if err != nil {
			return nil, err
		}
		if record, err := movement.Decode(past.Movements, nil); err == nil {
			for _, m := range withoutForged(c.net, key.Address(), record.Movements) {
				if note(&m) {
					found.add(past.header.Number, -1, &m)
				}
			}
		}
		for _, edit := range past.Edits {
			if view, is := viewIn(edit); is && !view.Stale {
				views[edit.Key] = append(views[edit.Key], reached{past.header.Number, view.Number})
			}
		}
	}
	for i := range waiting {
		note(&waiting[i])
	}
	return found, nil
}

func (c *Client) waitingMovements(ctx context.Context, key Key) (waiting []Movement, _ error) {
	opener := lazyOpener(c.net, key)
	_, err := c.skim(ctx, key, 0, func(page *wire.Page) {
		for _, n := range openAll(opener, notesOf(page, func(n *Note) bool { return isFromTeller(c.net, n) })) {
			if n.Advice != nil && n.movesMoney() {
				waiting = append(waiting, n.advisedMovement())
			}
		}
	})
	return waiting, err
}
