package partition

import (
	"cmp"
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Holder is a key that has, or may have, notes of a payer's lost transitions.
type Holder struct {
	Address format.Address `json:"address"`
	// Number is the last such transition. It is 0 for a payee outside the treasury, whose chain does not show what it has consumed.
	Number uint64 `json:"number,omitempty"`
	// Partial says that it has listed what it can, and has other money of those transitions too.
	Partial bool `json:"partial,omitempty"`
	// Payer says that it has made payouts to this lone key, and may have the return of one.
	Payer bool `json:"payer,omitempty"`
}

// BeforeReplacements steps back from a chain's head over the transitions that replaced its key. No recovery stops those,
// since a thief must be shut out at once. So they may have taken the numbers of lost transitions.
func (w *Writer) BeforeReplacements(ctx context.Context, number uint64) (uint64, error) {
	if !remote.WasRecovered(w.Key) {
		return number, nil
	}
	for ; number > 1; number-- {
		after, err := w.generationAt(ctx, number)
		if err != nil {
			return 0, err
		}
		if before, err := w.generationAt(ctx, number-1); err != nil || before == after {
			return number, err
		}
	}
	return number, nil
}

func (w *Writer) generationAt(ctx context.Context, number uint64) (uint16, error) {
	read := wire.ReadChain{Partition: w.Key.Address(), From: number, Changes: true}
	page, err := w.Client.ReadChain(ctx, w.Key, read, number)
	if err != nil {
		return 0, err
	}
	public, _, err := format.SplitChange(page.Changes[0])
	return public.Custody.Generation, err
}

// payees are the keys that a chain's notes may have gone to.
type payees struct {
	Account   *format.Account
	Outsiders []format.Address // for a lone key, all that it is known to have paid
	LastPaid  uint64           // a lone key's last transition that paid, if only a message
	// made has the transitions of a lone key that made any note. No recovery stops its returns, so they may be past lastPaid.
	made map[wire.PaidBy]bool
}

// ReadPayees needs the register as the chain leaves it.
func (w *Writer) ReadPayees(ctx context.Context, joining *format.Account) (p payees, err error) {
	p.Account, err = w.Client.JoinedAccount(ctx, w.Key)
	if err == nil && p.Account == nil && joining != nil {
		p.Account, err = w.Client.Latest(ctx, w.Key, joining)
	}
	if err != nil {
		return p, err
	}
	if p.Account != nil {
		policy, err := w.Policy()
		p.Outsiders = slices.Concat(p.Account.AllBanks(), cmp.Or(policy, new(ledger.Policy)).Senders)
		p.Outsiders = slices.DeleteFunc(sortedOnce(p.Outsiders), func(a format.Address) bool { return p.Account.Index(a) >= 0 })
		return p, err
	}
	p.made = map[wire.PaidBy]bool{}
	for posting, err := range history.Postings(ctx, w.Client, w.Key, 0, 0) {
		if err != nil {
			return p, err
		}
		if posting.Sends {
			p.made[wire.PaidBy{Number: posting.Number, Time: uint64(posting.Time.UnixMilli())}] = true
		}
		if posting.Incomplete {
			p.LastPaid = posting.Number
		}
		for _, m := range posting.Movements {
			if m.Kind != movement.Paid || m.Treasury != (format.Hash{}) {
				continue
			}
			p.LastPaid = posting.Number
			if m.Amount > 0 {
				p.Outsiders = append(p.Outsiders, m.Party)
			}
		}
	}
	p.Outsiders = sortedOnce(p.Outsiders)
	return p, nil
}

// Begun returns those of some keys whose chains have a transition. Only they can have consumed a note.
func (w *Writer) Begun(ctx context.Context, keys []format.Address) ([]format.Address, error) {
	begun := make([]format.Address, len(keys))
	err := api.ForEach(ctx, keys, func(ctx context.Context, i int, key format.Address) error {
		standing, err := w.Client.Standing(ctx, key, true)
		if err == nil && standing.Begun {
			begun[i] = key
		}
		return err
	})
	return slices.DeleteFunc(begun, func(key format.Address) bool { return key == format.Address{} }), err
}

func sortedOnce(all []format.Address) []format.Address {
	slices.SortFunc(all, format.Address.Compare)
	return slices.Compact(all)
}

// FindHolders returns the keys that have any note of this one's, each with the last transition that paid one.
// A note that waits shows that by its stamp, and one that a colleague has consumed by the marks of its chain.
func (w *Writer) FindHolders(ctx context.Context, p payees) ([]Holder, error) {
	account, mailboxes := p.Account, p.Outsiders
	if account != nil {
		mailboxes = slices.Concat(account.Partitions, mailboxes)
	}
	c, holders := w.Client, make([]Holder, len(mailboxes))
	err := api.ForEach(ctx, mailboxes, func(ctx context.Context, i int, mailbox format.Address) error {
		waiting, err := c.WaitingStamp(ctx, w.Key, mailbox, p.made)
		holders[i] = Holder{Address: mailbox, Number: waiting}
		if err != nil || account.Index(mailbox) < 0 {
			return err
		}
		if standing, err := c.Standing(ctx, mailbox, true); err != nil || standing.Account != account.ID(c.Net) {
			return err
		}
		head, err := c.Head(ctx, w.Key, mailbox)
		holders[i].Number = max(waiting, head.MarkOf(account.Index(w.Key.Address())))
		return err
	})
	return slices.DeleteFunc(holders, func(h Holder) bool { return h.Number == 0 }), err
}
