package client

import (
	"context"
	"errors"

	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A desk that holds nothing and owes nobody may still get a payment or a return back. So it names an heir by itself as it
// leaves, and sends it the keys and the sums that it takes to credit those: its bequest. That is one note, and holds no money.
// So the desk need not wait until the heir has consumed it. The heir lets such a desk's returns wait for it instead.
//
// The removal may yet lose, so the desk keeps the records, and the heir adopts them only once the desk has left.

const adviceHandOver = "payments may yet come back to this desk, or to one that it took over from. Hand over to a desk that stays"

// planBequest returns the records that a desk must leave to an heir, and that heir, or ErrStranded if it takes a hand-over.
func (w *Writer) planBequest(ctx context.Context, named *Address) (records []string, heir *Address, err error) {
	tables := []string{ledger.OutputKeyPrefix, ledger.PaidOutPrefix}
	handedTo, handedErr := w.lastHandedTo()
	if handedTo == nil {
		tables = append(tables, money.CopiedTables...)
	}
	records, err = w.firstKeys(slip.MaxEstate, tables...)
	account, accountErr := w.client.joinedAccount(ctx, w.key)
	switch err := errors.Join(err, handedErr, accountErr); {
	case err != nil, len(records) == 0 && (handedTo != nil || account == nil):
		return nil, named, err
	case handedTo != nil || account == nil || len(records) >= slip.MaxEstate-1:
		return nil, nil, stranded(adviceHandOver)
	}
	for _, desk := range account.Desks() {
		if desk == w.key.Address() || named != nil && desk != *named {
			continue
		}
		if err := w.client.checkStays(ctx, account, desk); !errors.Is(err, ErrInvalid) {
			return append(records, ledger.OutputKeyKey(w.key.Address())), &desk, err
		}
	}
	if len(records) == 0 {
		return nil, named, nil
	}
	return nil, nil, stranded(adviceHandOver)
}

// bequestMayCome reports whether a closed desk's key is in this one's mailbox, or has just left it. If not, it will never come, as after
// --abandon, and strangers must not fill the mailbox with returns that wait for it.
func (w *Writer) bequestMayCome(ctx context.Context, desk Address, account Hash) (bool, error) {
	if _, never := w.departures.keyless.Load(desk); never {
		return false, nil
	}
	for note, err := range w.client.Inbox(ctx, w.key) {
		if err != nil || note.Debts && note.Stamp.Account == account {
			return true, err
		}
	}
	came := w.readRecord(ledger.OutputKeyKey(desk)) != nil
	if !came {
		w.departures.keyless.Store(desk, true)
	}
	return came, nil
}
