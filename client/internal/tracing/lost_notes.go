package tracing

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// A recovery can keep a transition, and lose a note that this had delivered. So the chain alone does not show that an
// earlier payment is saved. One whose note is gone is in doubt for good: its debit stands, and some old disk may have it.

var ErrLostNote = errors.New(`the operators have lost its note, and the chain still has its debit: see "Too many old disks" in docs/runbook.md`)

// A Delivery is a payment's note, and the mailboxes that it may have gone to, the likelier first.
type Delivery struct {
	Note      format.NoteID
	Mailboxes []format.Address
}

// DeliveriesOf returns the last of these payments to each mailbox. Old disks lack the end of a mailbox, so that one vouches for the rest.
func DeliveriesOf(account *format.Account, paid []api.Outgoing) (all []Delivery) {
	taken := map[format.Address]bool{}
	for _, p := range slices.Backward(paid) {
		if api.StandsIn(p.NoteID) { // it was rebooked from its payee's chain
			continue
		}
		mailboxes := []format.Address{cmp.Or(p.Via, p.To)}
		if p.Via == (format.Address{}) && account != nil && len(account.Tellers.Addresses) > 0 {
			mailboxes = append(mailboxes, slip.WalletOf(p.To).Home(account.Tellers.Addresses))
			if account.Index(p.To) < 0 && !account.IsBank(p.To) {
				slices.Reverse(mailboxes)
			}
		}
		if !taken[mailboxes[0]] {
			all, taken[mailboxes[0]] = append(all, Delivery{p.NoteID, mailboxes}), true
		}
	}
	return all
}

// findDelivery returns errLostNote unless the operators have the note, or its recipient has consumed it.
func findDelivery(ctx context.Context, c *remote.Conn, from api.Payer, d Delivery) (api.Fate, error) {
	for _, mailbox := range d.Mailboxes {
		if fate, err := c.Search(ctx, mailbox, d.Note, from); fate != api.Unknown || err != nil {
			return fate, err
		}
	}
	return api.Unknown, ErrLostNote
}

// RecordedPayments returns those that a transition made under an id. An earlier release recorded no payees, so it has none.
func RecordedPayments(ctx context.Context, c *remote.Conn, key format.Key, id string, number uint64) (paid []api.Outgoing, _ error) {
	movements, err := paidUnder(ctx, c, key, id, number)
	for _, m := range movements {
		paid = append(paid, api.Outgoing{NoteID: m.Note, Via: m.Via, Payment: api.Payment{To: m.Party}})
	}
	return paid, err
}

// UnlessLost puts what an id's record or key's chain calls saved in doubt, unless the operators have its notes too.
func UnlessLost(ctx context.Context, c *remote.Conn, key format.Key, sent api.Sent) (api.Sent, error) {
	var err error
	switch leg := sent.Leg(); {
	case !leg.Saved:
	case leg.Direct():
		err = Confirm(ctx, c, sent.To, sent.NoteID)
	case sent.Number > 0:
		err = confirmRecorded(ctx, c, key, sent)
	}
	if err != nil {
		sent.Result = Doubted(sent.Result, err)
	}
	if errors.Is(err, ErrLostNote) || errors.Is(err, ErrNotHeld) {
		return sent, nil
	}
	return sent, err
}

func confirmRecorded(ctx context.Context, c *remote.Conn, key format.Key, sent api.Sent) error {
	paid, err := RecordedPayments(ctx, c, key, sent.ID, sent.Number)
	if err != nil {
		return err
	}
	account, err := c.AccountIfAny(ctx, key)
	if err != nil {
		return err
	}
	for _, d := range DeliveriesOf(account, paid) {
		if _, err := findDelivery(ctx, c, api.SourceOf(&sent.Result).Payer, d); err != nil {
			return err
		}
	}
	return nil
}

func Doubted(saved api.Result, cause error) api.Result {
	result := api.DoubtError(saved.NoteID, cause)
	result.Ref, api.SourceOf(&result).Payer = saved.Ref, api.SourceOf(&saved).Payer
	return result
}
