package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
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

var rosterRead = money.Need{Question: money.RosterRead}

func paysBank(account *Account, batch []Outgoing) bool {
	return slices.ContainsFunc(batch, func(out Outgoing) bool { return out.Amount > 0 && account.IsBank(out.To) })
}

// informQueued begins a read of the roster for the payments to banks that have none. An earlier read may be
// too old for them, and they must not wait for its end, so reads overlap. It runs in the loop.
func (w *Writer) informQueued(account *Account) {
	if w.core.Now.Before(w.asking.rosterDue) {
		return
	}
	var asked []*writer.Payment
	for _, p := range w.core.Queued() {
		if r := &p.Roster; !r.Read && !r.Reading && paysBank(account, p.Content.([]Outgoing)) {
			r.Since, r.Reading, asked = cmp.Or(r.Since, w.core.Now), true, append(asked, p)
		}
	}
	if len(asked) == 0 {
		return
	}
	due := w.core.Now.Add(askAgainAfter)
	w.asking.rosterDue = due
	go func() {
		_, err := w.refreshAccount(w.life, account)
		if err != nil { // an outage is for whoever waits to report
			pause.For(w.life, askAgainAfter)
		}
		w.post(func() {
			for _, p := range asked {
				p.Roster.Reading, p.Roster.Read = false, err == nil
			}
			if w.asking.rosterDue.Equal(due) {
				w.asking.rosterDue = time.Time{}
			}
			if err == nil {
				w.resumePassed(rosterRead)
				w.core.Unblocked()
			}
		})
	}()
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
