package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format/slip"
)

// A recovery can keep a transition, and lose a note that this had delivered. So the chain alone does not show that an
// earlier payment is saved. One whose note is gone is in doubt for good: its debit stands, and some old disk may have it.

var errLostNote = errors.New(`the operators have lost its note, and the chain still has its debit: see "Too many old disks" in docs/runbook.md`)

// A delivery is a payment's note, and the mailboxes that it may have gone to, the likelier first.
type delivery struct {
	note      NoteID
	mailboxes []Address
}

// deliveriesOf returns the last of these payments to each mailbox. Old disks lack the end of a mailbox, so that one vouches for the rest.
func deliveriesOf(account *Account, paid []Outgoing) (all []delivery) {
	taken := map[Address]bool{}
	for _, p := range slices.Backward(paid) {
		mailboxes := []Address{cmp.Or(p.Via, p.To)}
		if p.Via == (Address{}) && account != nil && len(account.Tellers.Addresses) > 0 {
			mailboxes = append(mailboxes, slip.WalletOf(p.To).Home(account.Tellers.Addresses))
			if account.Index(p.To) < 0 && !account.IsBank(p.To) {
				slices.Reverse(mailboxes)
			}
		}
		if !taken[mailboxes[0]] {
			all, taken[mailboxes[0]] = append(all, delivery{p.NoteID, mailboxes}), true
		}
	}
	return all
}

// findDelivery returns errLostNote unless the operators have the note, or its recipient has consumed it.
func (c *Client) findDelivery(ctx context.Context, from payer, d delivery) (Fate, error) {
	for _, mailbox := range d.mailboxes {
		if fate, err := c.search(ctx, mailbox, d.note, from); fate != Unknown || err != nil {
			return fate, err
		}
	}
	return Unknown, errLostNote
}

// recordedPayments returns those that a transition made under an id. An earlier release recorded no payees, so it has none.
func (c *Client) recordedPayments(ctx context.Context, key Key, id string, number uint64) (paid []Outgoing, _ error) {
	movements, err := c.paidUnder(ctx, key, id, number)
	for _, m := range movements {
		paid = append(paid, Outgoing{NoteID: m.Note, Payment: Payment{To: m.Party}})
	}
	return paid, err
}

// unlessLost puts what an id's record or key's chain calls saved in doubt, unless the operators have its notes too.
func (c *Client) unlessLost(ctx context.Context, key Key, sent Sent) (Sent, error) {
	var err error
	switch leg := sent.Leg(); {
	case !leg.Saved:
	case leg.Direct():
		err = c.confirm(ctx, sent.To, sent.NoteID)
	case sent.Number > 0:
		err = c.confirmRecorded(ctx, key, sent)
	}
	if err != nil {
		sent.Result = doubted(sent.Result, err)
	}
	if errors.Is(err, errLostNote) || errors.Is(err, errNotHeld) {
		return sent, nil
	}
	return sent, err
}

func (c *Client) confirmRecorded(ctx context.Context, key Key, sent Sent) error {
	paid, err := c.recordedPayments(ctx, key, sent.ID, sent.Number)
	if err != nil {
		return err
	}
	account, err := c.accountOf(ctx, key)
	if err != nil {
		return err
	}
	for _, d := range deliveriesOf(account, paid) {
		if _, err := c.findDelivery(ctx, sent.payer, d); err != nil {
			return err
		}
	}
	return nil
}

func doubted(saved Result, cause error) Result {
	result := inDoubt(saved.NoteID, cause)
	result.Ref, result.payer = saved.Ref, saved.payer
	return result
}

// tellUnlessLost passes on the result of a batch that was saved before this call asked for it.
func (w *Writer) tellUnlessLost(batch []Outgoing, saved Result, tell func(Result)) {
	w.repeats.searching.Add(1)
	go func() {
		id, s := batch[0].ID, Settlement{saved, []NoteID{saved.NoteID}}
		if len(batch) > 1 {
			s = w.withForgottenNotes(w.client.pool.Life(), id, w.withNotes(id, saved))
		}
		tell(w.settleUnlessLost(id, s, batch).Result)
		w.repeats.searching.Add(-1)
		w.post(nil)
	}()
}

// settleUnlessLost is unlessLost for what the writer knows of an id. The batch is nil unless the caller has named the payees again.
func (w *Writer) settleUnlessLost(id string, s Settlement, batch []Outgoing) Settlement {
	if s.Outcome != Saved || s.Number == 0 {
		return s
	}
	if err := w.confirmPaid(w.client.pool.Life(), id, s, batch); err != nil { // a writer that has stopped answers repeats too
		return Settlement{Result: doubted(s.Result, err)}
	}
	return s
}

func (w *Writer) confirmPaid(ctx context.Context, id string, s Settlement, batch []Outgoing) error {
	c, account, asked := w.client, w.account.Load(), time.Now()
	paid, err := w.paymentsOf(ctx, id, s, batch)
	if err != nil {
		return err
	}
	if head, _ := w.book.head(); account == nil && (head.Number == 0 || head.Account != Hash{}) { // it has not claimed the chain
		account, err = c.accountOf(ctx, w.key)
		if err != nil {
			return err
		}
	}
	var lost error
	for _, d := range deliveriesOf(account, paid) {
		lost = w.repeats.searches.confirm(ctx, c, s.payer, d, asked)
		if lost != nil {
			break
		}
	}
	if errors.Is(lost, errLostNote) && account == nil {
		// Under an earlier release a wallet paid through desks, and did not record which.
		if past, err := c.changeAt(ctx, w.key, s.Number); err != nil || len(past.Movements) == 0 {
			return err
		}
	}
	return lost
}

// paymentsOf returns the notes and the payees of a saved id, from the cheapest source that has them.
func (w *Writer) paymentsOf(ctx context.Context, id string, s Settlement, batch []Outgoing) (paid []Outgoing, _ error) {
	if len(batch) == len(s.NoteIDs) {
		for i, note := range s.NoteIDs {
			paid = append(paid, Outgoing{NoteID: note, Payment: Payment{To: batch[i].To}})
		}
		return paid, nil
	}
	event := new(Event)
	if _, err := layout.Get(w.book.store, layout.Numbered(layout.EventPrefix, s.Number), event.code); err != nil {
		return nil, err
	}
	paid = slices.DeleteFunc(event.Paid, func(p Outgoing) bool { return p.ID != id })
	if len(paid) > 0 {
		return paid, nil
	}
	return w.client.recordedPayments(ctx, w.key, id, s.Number)
}
