package client

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// Each treasury's money is good only where that treasury is trusted. So a wallet
// remembers whose desks pay it, and which payee has turned down whose money.

// A holding is what one treasury's desks owe a wallet.
type holding struct {
	account Hash
	shares  shares
}

func total(all shares) (sum Amount) {
	for _, share := range all {
		sum = sum.AddWrap(share.Amount)
	}
	return sum
}

// meet records the account of a desk that pays this wallet, or that it pays.
func (d *draft) meet(desk Address, account Hash) {
	if d.get(ledger.AccountKey(desk)) == nil {
		d.set(ledger.AccountKey(desk), account[:])
	}
}

// correctAccount records a desk's account as the operators tell it, whatever was on record.
func (d *draft) correctAccount(desk Address, account Hash) {
	if known, recorded := d.accountOf(desk); !recorded || known != account {
		d.set(ledger.AccountKey(desk), account[:])
	}
}

// mayBeMixed reports whether the records leave it possible that these shares are several treasuries'.
func (d *draft) mayBeMixed(backing shares) bool {
	unrecorded := func(s share) bool { return d.get(ledger.AccountKey(s.Desk)) == nil }
	return len(backing) > 1 && (slices.ContainsFunc(backing, unrecorded) || len(d.holdings(backing)) > 1)
}

// accountOf returns a desk's account. One with no record counts as the first trusted one's, until a note or the operators say whose it is.
func (d *draft) accountOf(desk Address) (account Hash, recorded bool) {
	recorded = d.load(ledger.AccountKey(desk), &account)
	if !recorded && len(d.net.Trusted) > 0 {
		account = d.net.Trusted[0]
	}
	return account, recorded
}

// needsAccountOf reports whether the choice of money for a payment depends on whose desk the payee is, and that is not on record.
func (d *draft) needsAccountOf(p Payment) bool {
	return d.account == nil && p.Amount > 0 && len(d.holdings(d.backing(p.Asset))) > 1 && d.get(ledger.AccountKey(p.To)) == nil
}

func (d *draft) refusals(payee Address) (refusals ledger.Refusals) {
	d.load(ledger.RefusalsKey(payee), &refusals)
	return refusals
}

// learnFromReturn remembers a payee that did not trust the desk which passed a payment on.
func (d *draft) learnFromReturn(note *Incoming) {
	memo := string(note.Memo)
	if memo != reasonPayeeSays+reasonUntrusted && memo != reasonPayeeSays+reasonTurnedDown {
		return
	}
	account := note.Stamp.Account
	refusals := slices.DeleteFunc(d.refusals(*note.PassTo), func(id Hash) bool { return id == account })
	refusals = append(refusals, account)
	refusals = refusals[max(len(refusals)-ledger.MaxRefusals, 0):]
	d.set(ledger.RefusalsKey(*note.PassTo), codec.Encode(&refusals))
}

// split chooses the desks that a wallet's payment goes through. If no choice covers it, it returns nil.
// The payment is then one plain note, so that it is credited or returned whole.
func (d *draft) split(p Payment) []Part {
	if d.account != nil || d.opaque || p.Amount == 0 {
		return nil
	}
	for _, choice := range d.choices(p) {
		for _, usable := range []shares{d.withoutOverlaps(choice, p.Asset), choice} {
			if total(usable).Cmp64(p.Amount) >= 0 {
				return takeShares(usable, p)
			}
		}
	}
	return nil
}

// choices lists the sets of shares that the payee may accept, the likeliest first.
func (d *draft) choices(p Payment) (choices []shares) {
	backing := d.backing(p.Asset)
	own, isDesk := d.accountOf(p.To)
	isDesk = isDesk || backing.index(p.To) >= 0
	refusals, holdings := d.refusals(p.To), d.holdings(backing)
	slices.SortStableFunc(holdings, func(a, b holding) int {
		return cmp.Or(
			trueFirst(isDesk && a.account == own, isDesk && b.account == own),
			cmp.Compare(slices.Index(refusals, a.account), slices.Index(refusals, b.account)),
			trueFirst(d.trustsAccount(a.account), d.trustsAccount(b.account)),
			total(b.shares).Cmp(total(a.shares)),
		)
	})
	var mixed shares
	for _, h := range holdings {
		choices = append(choices, h.shares)
		// A desk would return the other treasuries' parts, and be paid in part.
		if !isDesk && !slices.Contains(refusals, h.account) {
			mixed = append(mixed, h.shares...)
		}
	}
	return append(choices, mixed)
}

func (d *draft) holdings(backing shares) (holdings []holding) {
	for _, share := range backing {
		account, _ := d.accountOf(share.Desk)
		i := slices.IndexFunc(holdings, func(h holding) bool { return h.account == account })
		if i < 0 {
			i = len(holdings)
			holdings = append(holdings, holding{account: account})
		}
		holdings[i].shares = append(holdings[i].shares, share)
	}
	return holdings
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// takeShares pays out of shares that cover the payment: through one desk if it can, and else through as few as it can.
// The payee is preferred, and then the smallest share.
func takeShares(all shares, p Payment) (parts []Part) {
	slices.SortStableFunc(all, func(a, b share) int { return a.Amount.Cmp(b.Amount) })
	covers := func(s share) bool { return s.Amount.Cmp64(p.Amount) >= 0 }
	i := all.index(p.To)
	if i < 0 || !covers(all[i]) {
		i = slices.IndexFunc(all, covers)
	}
	if i >= 0 {
		return []Part{{Via: all[i].Desk, Amount: p.Amount}}
	}
	for left := p.Amount; left > 0; all = all[:len(all)-1] {
		largest := all[len(all)-1]
		part := Part{Via: largest.Desk, Amount: largest.upTo(left)}
		parts = append(parts, part)
		left -= part.Amount
	}
	return parts
}
