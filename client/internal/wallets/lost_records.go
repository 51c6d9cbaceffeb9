package wallets

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/movement"
)

// A recovery can lose an id's record and the advice of its order, and keep the debit. Then only that teller knows the id.

var ErrSeveralMayHavePaid = errors.New("a recovery may have lost this id's record, and several of the wallet's accounts may have paid it: compare with the payee")

// MayHavePaidUnadvised compares an account's history with what its teller states.
// One entry may be missing if the rest add up, since no history has the inquiry that opened the account.
func (w *Wallet) MayHavePaidUnadvised(ctx context.Context, treasury format.Hash, asset string) (bool, error) {
	answer := w.inquire(ctx, treasury, nil)
	if answer == nil || answer.Advice == nil {
		return false, ErrTellerSilent(w.Client.HomeOf(treasury, w.Key.Address()))
	}
	stated := answer.Advice
	if stated.Number < 2 { // a payment follows a credit
		return false, nil
	}
	told, unexplained := map[uint64]bool{}, history.SignedSums{}
	unexplained.AddAll(1, stated.Balances)
	heed := func(m movement.Movement) {
		if m.Treasury == treasury && m.Entry > 0 && m.Entry <= stated.Number && !told[m.Entry] {
			told[m.Entry] = true
			unexplained.TakeOff(&m)
		}
	}
	for note, err := range w.Client.Inbox(ctx, w.Key) { // advices move from there into the chain
		if err != nil {
			return false, err
		} else if note.Advice != nil && !note.Silent() {
			heed(note.Movement())
		}
	}
	for posting, err := range history.Postings(ctx, w.Client, w.Key, 0, 0) {
		if err != nil {
			return false, err
		}
		for _, m := range posting.Movements {
			heed(m)
		}
	}
	return uint64(len(told))+1 < stated.Number || unexplained[asset] != nil, nil
}
