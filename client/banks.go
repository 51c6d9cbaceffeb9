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
// which it fetches no later than the orders that follow, and it reads the roster for that. Until it has, no note from or to a bank is judged.

// isDeposit reports a note by which one of an account's banks brings money in. A bank's own balance
// is what was paid out to it, so a payment from that is none, unless the bank is another treasury's desk.
func (n *Incoming) isDeposit(account *Account) bool {
	return account.IsBank(n.From) && (n.Direct() || n.byDesk())
}

func (n *Incoming) namesBank(account *Account) bool {
	return account.IsBank(n.From) || account.IsBank(n.Payee)
}

// meetBanks reads the roster, if a change of banks could alter the verdict on one of these notes.
// Without an answer, those notes wait. It runs outside the loop.
func (w *Writer) meetBanks(ctx context.Context, notes []Incoming, silent *silences) {
	account := w.account.Load()
	if account == nil || w.options.Opaque {
		return
	}
	unsure := func(n Incoming) bool {
		return n.announces(account) || silent.banksUnknown != nil && n.namesBank(account)
	}
	id := account.ID(w.client.net)
	if !w.isTeller() {
		policy := new(Policy) // a writer that has stopped runs nothing in its loop
		w.inLoop(func() { policy = cmp.Or(w.duties.policy, policy) })
		unsure = func(n Incoming) bool { return w.dependsOnBanks(&n, id, policy) }
	}
	if !slices.ContainsFunc(notes, unsure) {
		return
	}
	silent.banksUnknown = silent.ask(w.client.net.ShardOf(id), func() error {
		_, err := w.refreshAccount(ctx, account)
		return err
	})
	for i := range notes {
		if silent.banksUnknown != nil && unsure(notes[i]) {
			notes[i].postponeOn(silent.banksUnknown)
		}
	}
}

func (d *draft) paysBank(payments []money.Payment) bool {
	return !d.opaque && slices.ContainsFunc(payments, func(p money.Payment) bool { return p.Amount > 0 && d.account.IsBank(p.To) })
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
	case note.Amount > 0 && note.namesBank(w.account.Load()): // also a return, which goes to suspense if that bank was removed
		return true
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
