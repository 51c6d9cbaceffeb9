package history

import (
	"cmp"
	"context"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A wallet's chain takes in advices in any order, some twice, and some late or never. Its view of an account can be ahead of them.
// So no transition says by itself what is new in it. Only the teller's numbers do, over the whole chain and the mailbox.

// SignedSums has an amount for each asset, and none that is 0.
type SignedSums map[string]*big.Int

func (s SignedSums) add(asset string, sign int, amount *big.Int) {
	sum := new(big.Int).Mul(amount, big.NewInt(int64(sign)))
	s[asset] = sum.Add(sum, cmp.Or(s[asset], new(big.Int)))
	if sum.Sign() == 0 {
		delete(s, asset)
	}
}

func (s SignedSums) AddAll(sign int, balances ledger.Balances) {
	for _, b := range balances {
		s.add(b.Asset, sign, b.Amount.Big())
	}
}

// TakeOff takes off what a movement explains.
func (s SignedSums) TakeOff(m *movement.Movement) {
	s.add(m.Asset, -m.Kind.Sign(), new(big.Int).SetUint64(m.Amount))
}

// An accountEntry names one change to a wallet's account. A repeated order is advised of it again.
type accountEntry struct {
	view   string // the key of the account's record
	number uint64
	ref    slip.Ref // since a teller uses numbers again that a recovery has lost
}

func entryOf(m *movement.Movement) accountEntry {
	return accountEntry{money.ViewKey(m.Treasury), m.Entry, m.Ref}
}

// A toldEntry is the first word of such a change. Its transition is 0 while the advice waits.
type toldEntry struct {
	movement.Movement
	transition uint64
}

type recordedView struct {
	money.View
	transition uint64
}

// An accountPast is what is known of the changes to a wallet's accounts.
type accountPast struct {
	entries  map[accountEntry]toldEntry
	views    map[string][]recordedView // those that are not stale, by their records' keys
	adjusted map[uint64]SignedSums     // by transition, what its views show and no advice tells of

	recovered slip.Time // the operators' last recovery
}

func isView(edit ledger.Edit) bool { return strings.HasPrefix(edit.Key, money.ViewTable) }

// readAccountPast looks into the mailbox only if the chain leaves something unexplained.
func readAccountPast(ctx context.Context, c *remote.Conn, key format.Key) (*accountPast, error) {
	p := &accountPast{entries: map[accountEntry]toldEntry{}, views: map[string][]recordedView{}}
	earlier, err := UnderEarlierKeys(ctx, c, key)
	if err != nil {
		return nil, err
	}
	for _, m := range earlier {
		p.hear(m.Movement, math.MaxUint64) // which is no transition of this chain
	}
	head, err := p.readChain(ctx, c, key, 0)
	if err == nil {
		p.recovered, err = c.LastRecovery(ctx, key.Address())
	}
	if err != nil || len(p.adjusted) == 0 {
		return p, err
	}
	for note, err := range c.Inbox(ctx, key) {
		if err != nil {
			return nil, err
		} else if note.Advice != nil && api.MovesMoney(&note) {
			for _, m := range api.AppendLegs(nil, api.AdvisedMovement(&note)) {
				p.hear(m, 0)
			}
		}
	}
	_, err = p.readChain(ctx, c, key, head) // an advice may have moved there meanwhile
	return p, err
}

func (p *accountPast) readChain(ctx context.Context, c *remote.Conn, key format.Key, after uint64) (head uint64, _ error) {
	for past, err := range Changes(ctx, c, key, after+1, 0) {
		if err != nil {
			return 0, err
		}
		head = past.Header.Number
		if record, err := movement.Decode(past.Movements, nil); err == nil {
			for _, m := range api.WithoutForged(c.Net, key.Wallet(), record.Movements) {
				p.hear(m, head)
			}
		}
		for _, edit := range past.Edits {
			if view := (money.View{}); isView(edit) && codec.Decode(edit.Value, &view) == nil && !view.Stale {
				p.views[edit.Key] = append(p.views[edit.Key], recordedView{view, head})
			}
		}
	}
	p.reconcile()
	return head, nil
}

func (p *accountPast) hear(m movement.Movement, transition uint64) {
	if m.Treasury != (format.Hash{}) && p.entries[entryOf(&m)].transition == 0 {
		m.Memo = ""
		p.entries[entryOf(&m)] = toldEntry{m, transition}
	}
}

// reconcile compares each view with the one before it, and the entries between them.
func (p *accountPast) reconcile() {
	p.adjusted = map[uint64]SignedSums{}
	for _, views := range p.views {
		var before ledger.Balances
		for _, view := range views {
			if p.adjusted[view.transition] == nil {
				p.adjusted[view.transition] = SignedSums{}
			}
			p.adjusted[view.transition].AddAll(-1, before)
			p.adjusted[view.transition].AddAll(1, view.Balances)
			before = view.Balances
		}
	}
	for name, entry := range p.entries {
		views := p.views[name.view]
		if i, _ := slices.BinarySearchFunc(views, name.number, func(v recordedView, n uint64) int { return cmp.Compare(v.Number, n) }); i < len(views) {
			p.adjusted[views[i].transition].TakeOff(&entry.Movement)
		}
	}
	maps.DeleteFunc(p.adjusted, func(_ uint64, sums SignedSums) bool { return len(sums) == 0 })
}

// withoutRepeats drops those of a transition's movements that tell of a change again.
func (p *accountPast) withoutRepeats(transition uint64, movements []movement.Movement) []movement.Movement {
	listed := map[accountEntry]bool{}
	return slices.DeleteFunc(movements, func(m movement.Movement) bool {
		name := entryOf(&m)
		repeat := m.Treasury != format.Hash{} && (listed[name] || p.entries[name].transition != transition)
		listed[name] = true
		return repeat
	})
}
