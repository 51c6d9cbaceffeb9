package client

import (
	"cmp"
	"context"
	"slices"
)

// Money enters and leaves a treasury at the banks that its roster names. A desk reads the roster after it has fetched money from
// outside, and before it judges that.

// isDeposit reports a note by which one of an account's banks brings money in. A bank's own balance
// is what was paid out to it, so a payment from that is none, unless the bank is another treasury's desk.
func (n *Incoming) isDeposit(account *Account) bool {
	return account.IsBank(n.From) && (n.Direct() || n.byDesk())
}

// meetBanks reads the roster, if a change of banks could alter the verdict on one of these notes.
// Without an answer, those notes wait. It runs outside the loop.
func (w *Writer) meetBanks(ctx context.Context, notes []Incoming, silent *silences) {
	account := w.account.Load()
	if account == nil || w.options.Opaque || w.isTeller() {
		return
	}
	policy := new(Policy) // a writer that has stopped runs nothing in its loop
	w.inLoop(func() { policy = cmp.Or(w.duties.policy, policy) })
	id := account.ID(w.client.net)
	var unsure []*Incoming
	for i := range notes {
		if w.dependsOnBanks(&notes[i], id, policy) {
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
