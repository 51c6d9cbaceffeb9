package client

import (
	"context"
	"errors"
	"slices"
)

// A recovery can lose an id's record and the advice of its order, and keep the debit. Then only that teller knows the id.

var errSeveralMayHavePaid = errors.New("a recovery may have lost this id's record, and several of the wallet's accounts may have paid it: compare with the payee")

// unlessUnadvised returns the chosen source of an id with no record, unless another account may have paid it unadvised.
// The id then goes there, since that teller pays it only once.
func (w *Writer) unlessUnadvised(ctx context.Context, id string, p *Payment, chosen Hash) (Hash, error) {
	w.wallet.reading.Lock()
	_, err := w.readRegister(ctx) // another device may have paid it from the key's own balance
	w.wallet.reading.Unlock()
	if err != nil {
		return chosen, err
	}
	if paid, err := w.chainKnows(ctx, id); paid || err != nil {
		return Hash{}, err
	}
	usable := w.client.treasuries()
	if len(usable) > 1 {
		if payees, err := w.client.treasuriesOf(ctx, w.key.Address(), p.To); err != nil {
			return chosen, err
		} else if payees != nil {
			usable = payees
		}
	}
	var suspects []Hash
	for _, treasury := range slices.DeleteFunc(usable, func(treasury Hash) bool { return treasury == chosen }) {
		if may, err := w.wallet.mayHavePaidUnadvised(ctx, treasury, p.Asset); err != nil {
			return chosen, err
		} else if may {
			suspects = append(suspects, treasury)
		}
	}
	if len(suspects) == 0 {
		return chosen, nil
	}
	several := len(suspects) > 1
	if !several && chosen != (Hash{}) {
		several, err = w.wallet.mayHavePaidUnadvised(ctx, chosen, p.Asset)
	}
	if several {
		return chosen, errSeveralMayHavePaid
	}
	return suspects[0], err
}

// mayHavePaidUnadvised compares an account's history with what its teller states.
// One entry may be missing if the rest add up, since no history has the inquiry that opened the account.
func (w *wallet) mayHavePaidUnadvised(ctx context.Context, treasury Hash, asset string) (bool, error) {
	answer := w.inquire(ctx, treasury, nil)
	if answer == nil || answer.Advice == nil {
		return false, errTellerSilent(w.client.homeOf(treasury, w.key.Address()))
	}
	stated := answer.Advice
	if stated.Number < 2 { // a payment follows a credit
		return false, nil
	}
	told, unexplained := map[uint64]bool{}, signedSums{}
	unexplained.addAll(1, stated.Balances)
	heed := func(m Movement) {
		if m.Treasury == treasury && m.Entry > 0 && m.Entry <= stated.Number && !told[m.Entry] {
			told[m.Entry] = true
			unexplained.takeOff(&m)
		}
	}
	for note, err := range w.client.Inbox(ctx, w.key) { // advices move from there into the chain
		if err != nil {
			return false, err
		} else if note.Advice != nil && !note.Silent() {
			heed(note.Movement())
		}
	}
	for posting, err := range w.client.Postings(ctx, w.key, 0, 0) {
		if err != nil {
			return false, err
		}
		for _, m := range posting.Movements {
			heed(m)
		}
	}
	return uint64(len(told))+1 < stated.Number || unexplained[asset] != nil, nil
}
