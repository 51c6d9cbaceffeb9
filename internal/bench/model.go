package bench

import (
	"context"
	"fmt"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/history"
)

// This file holds all that the benchmark knows of how wallets' money moves. A wallet collects its payouts
// into its own chain, and pays from there through the desks that paid it.

// newPaymentID draws the id of a payment.
func newPaymentID() string { return client.NewPayID() }

// collect is a wallet's collection.
func (s *session) collect(ctx context.Context) error {
	writer, err := s.open(ctx)
	if err != nil {
		return err
	}
	if err := writer.Receive(ctx); err != nil {
		return err
	}
	s.showBalance(writer)
	return nil
}

func (s *session) showBalance(writer *client.Writer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wallet.balance.Store(writer.State().Balances.Of(asset).Lo)
}

// A verdict is how a wallet's call to pay ended.
type verdict struct {
	client.Result
	acked, known history.Time // when the wallet had its receipt, and the outcome
}

// buy pays a shop. One certificate is both the receipt and the verdict.
func (s *session) buy(ctx context.Context, id string, p client.Payment) (v verdict) {
	if w := s.wallet; w.balance.Load() < w.purse.promised.Load() { // a payout cannot be spent until it is collected
		w.run.trouble.warn("collect before a purchase", s.collect(ctx))
	}
	writer, err := s.open(ctx)
	if err == nil {
		v.Result, err = writer.Pay(ctx, id, p)
	}
	v.Err, v.known = err, history.Now()
	v.acked = v.known
	if err == nil {
		s.showBalance(writer)
	}
	return v
}

// isPurchase reports whether a note that a desk receives is a wallet's payment to that desk, or a part of one.
func isPurchase(desk client.Address, n *client.Incoming) bool {
	return n.Returns == nil && (n.For != nil || n.PassTo != nil && *n.PassTo == desk)
}

// deskAccepts takes, of a wallet's payments, only those that a desk's record backs.
func deskAccepts(n *client.Incoming) bool {
	return n.Direct() || n.Stamp.Account != (client.Hash{}) || n.PassTo != nil
}

// hidesMemo reports whether the event of a note's sender lacks the note's memo, as that of a desk which passes it on does.
func hidesMemo(n *client.Incoming) bool { return n.For != nil }

// keepsValue reports whether a note was credited, or else sent back or passed on. The last two count
// as credited and paid, so the checker sees that the two amounts agree.
func keepsValue(n *client.Incoming) bool { return n.Discarded == "" || n.Returned || n.PassedOn() }

// outputsOf returns the notes that a transition makes.
func outputsOf(e *client.Event) []history.Note {
	outputs := make([]history.Note, 0, len(e.Paid)+len(e.Relayed))
	for i := range e.Paid {
		paid := &e.Paid[i]
		if len(paid.Parts) == 0 {
			outputs = append(outputs, noteOf(paid.NoteID, &paid.Payment))
		}
		for _, part := range paid.Parts {
			outputs = append(outputs, noteOf(part.NoteID, &client.Payment{To: part.Via, Asset: paid.Asset, Amount: part.Amount, Memo: paid.Memo}))
		}
	}
	for i := range e.Relayed {
		outputs = append(outputs, noteOf(e.Relayed[i].NoteID, &e.Relayed[i].Payment))
	}
	return outputs
}

// recordBookings says what a transition does to payments, orders and wallets' balances.
// No account is opened and no payout recalled, since a treasury has neither.
func (r *run) recordBookings(e *client.Event) {
	step, byDesk := stepOf(e), r.isDesk[e.Partition]
	for i := range e.Paid {
		paid := &e.Paid[i]
		b := history.Booking{Step: step, Index: uint32(i), Ref: history.RefOf(paid.ID), Amount: paid.Amount}
		if paid.ID != "" {
			b.Entry = history.Debited
			r.record.Bookings.Add(b)
		}
		if byDesk && r.Mix.WalletPays > 0 && !r.isDesk[paid.To] {
			b.Entry, b.Wallet = history.PaidOut, history.PartyOf(paid.To)
			r.record.Bookings.Add(b)
		}
	}
	for i := range e.Received {
		n := &e.Received[i]
		if n.Returned && n.PassTo != nil {
			r.trouble.fail(fmt.Errorf("note %v spent what a desk had paid, and was sent back: %s", n.ID, n.Discarded))
		}
		// Whatever a desk credits from a wallet's chain is a sale, backed or not.
		fromWallet := !n.Direct() && n.Returns == nil && n.Stamp.Account == client.Hash{}
		if byDesk && n.Discarded == "" && (fromWallet || isPurchase(e.Partition, n)) {
			r.record.Bookings.Add(history.Booking{Step: step, Entry: history.Credited, Index: uint32(i), Ref: orderIn(n.Memo), Amount: n.Amount})
		}
	}
}
