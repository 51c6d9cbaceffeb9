package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/money"
)

// Money enters and leaves a treasury at the banks that its roster names. A desk reads the roster after it has fetched money from
// outside, before it judges that, and before it pays a bank.
// A teller cannot afford to for each order. So whoever changes the banks then sends it a note,
// which it fetches no later than the orders that follow, and it reads the roster for that.

// isDeposit reports a note by which one of an account's banks brings money in. A bank's own balance
// is what was paid out to it, so a payment from that is none, unless the bank is another treasury's desk.
func (n *Incoming) isDeposit(account *Account) bool {
	return account.IsBank(n.From) && (n.Direct() || n.byDesk())
}

// meetBanks reads the roster, if a change of banks could alter the verdict on one of these notes.
// Without an answer, those notes wait. It runs outside the loop.
func (w *Writer) meetBanks(ctx context.Context, notes []Incoming, silent *silences) {
	account := w.account.Load()
	if account == nil || w.options.Opaque {
		return
	}
	policy := new(Policy) // a writer that has stopped runs nothing in its loop
	teller := w.isTeller()
	if teller && !slices.ContainsFunc(notes, func(n Incoming) bool { return n.announces(account) }) {
		return
	}
	w.inLoop(func() { policy = cmp.Or(w.duties.policy, policy) })
	id := account.ID(w.client.net)
	var unsure []*Incoming
	for i := range notes {
		if teller && notes[i].announces(account) || !teller && w.dependsOnBanks(&notes[i], id, policy) {
			unsure = append(unsure, &notes[i])
		}
	}
	if len(unsure) == 0 {
		return
	}
	err := silent.ask(w.client.net.ShardOf(id), func() error {
		_, err := w.refreshAccount(ctx, account)
		return err
	})
	for _, note := range unsure {
		note.postponeOn(err)
	}
}

// lacksRosterFor reports payments to a bank, until the roster has been read for them.
func (d *draft) lacksRosterFor(payments []money.Payment) (money.Need, bool) {
	need := money.Need{Question: money.RosterRead}
	if d.opaque || !slices.ContainsFunc(payments, func(p money.Payment) bool { return p.Amount > 0 && d.account.IsBank(p.To) }) {
		return need, false
	}
	_, read := d.facts.Answers[need]
	return need, !read
}

const banksChanged = "the treasury's banks have changed"

// announces reports that note, or the recall of a desk that may just have left. The note counts whoever sent it,
// since its sender may be too new for the teller's roster. It proves nothing, and costs one read for a whole page.
func (n *Incoming) announces(account *Account) bool {
	return n.Direct() && (n.Kind == KindPlain || n.Kind == KindRecall) &&
		(string(n.Memo) == banksChanged || account.Index(n.From) >= 0 || account.Admits(n.From))
}

// announceBanks sends that note to each teller, if a change of members that is in force has altered the banks.
func (c *Client) announceBanks(ctx context.Context, key Key, before, after *Account) error {
	if !slices.ContainsFunc(after.AllBanks(), func(bank Address) bool { return before.IsBank(bank) != after.IsBank(bank) }) {
		return nil
	}
	var notes []Note
	for _, teller := range before.Tellers.Addresses {
		note, err := Seal(c.net, firstKey(key), Payment{To: teller, Memo: []byte(banksChanged)})
		if err != nil {
			return err
		}
		notes = append(notes, note)
	}
	for _, sent := range c.SendNotes(ctx, notes...) {
		if sent.Err != nil {
			return fmt.Errorf("%w: the change is in force, but a teller may not have heard of it: %s", ErrInDoubt, sent.Err.Error())
		}
	}
	return nil
}

func (w *Writer) dependsOnBanks(note *Incoming, account Hash, policy *Policy) bool {
	switch {
	case note.Kind != KindPlain && note.Kind != KindTransfer:
		return false
	case note.Amount == 0 || note.Returns != nil || !note.Direct() && note.Stamp.Account == account:
		return false
	case note.PassTo != nil, len(w.account.Load().AllBanks()) > 0:
		return true
	}
	return w.options.Accept == nil && !policy.Anyone && !isListed(policy, note.From)
}

// listedSenders returns the keys whose deposits this writer credits by name, in order. It runs outside the loop.
func (w *Writer) listedSenders() (listed []Address) {
	w.inLoop(func() { listed = cmp.Or(w.duties.policy, &Policy{}).Senders })
	return slices.SortedFunc(slices.Values(slices.Concat(listed, w.account.Load().AllBanks())), Address.Compare)
}
