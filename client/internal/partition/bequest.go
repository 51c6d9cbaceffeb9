package partition

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/internal/format"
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
func (w *Writer) planBequest(ctx context.Context, named *format.Address) (records []string, heir *format.Address, err error) {
	tables := []string{ledger.OutputKeyPrefix, ledger.PaidOutPrefix}
	handedTo, handedErr := w.lastHandedTo()
	if handedTo == nil {
		tables = append(tables, money.CopiedTables...)
	}
	records, err = w.FirstKeys(slip.MaxEstate, tables...)
	account, accountErr := w.Client.JoinedAccount(ctx, w.Key)
	switch err := errors.Join(err, handedErr, accountErr); {
	case err != nil, len(records) == 0 && (handedTo != nil || account == nil):
		return nil, named, err
	case handedTo != nil || account == nil || len(records) >= slip.MaxEstate-1:
		return nil, nil, members.Stranded(adviceHandOver)
	}
	for _, desk := range account.Desks() {
		if desk == w.Key.Address() || named != nil && desk != *named {
			continue
		}
		if err := checkStays(ctx, w.Client, account, desk); !errors.Is(err, api.ErrInvalid) {
			return append(records, ledger.OutputKeyKey(w.Key.Address())), &desk, err
		}
	}
	if len(records) == 0 {
		return nil, named, nil
	}
	return nil, nil, members.Stranded(adviceHandOver)
}

// bequestMayCome reports whether a closed desk's key is in this one's mailbox, or has just left it. If not, it will never come, as after
// --abandon, and strangers must not fill the mailbox with returns that wait for it.
func (w *Writer) bequestMayCome(ctx context.Context, desk format.Address, account format.Hash) (bool, error) {
	if _, never := w.departures.keyless.Load(desk); never {
		return false, nil
	}
	for note, err := range w.Client.Inbox(ctx, w.Key) {
		if err != nil || note.Debts && note.Stamp.Account == account {
			return true, err
		}
	}
	came := w.ReadRecord(ledger.OutputKeyKey(desk)) != nil
	if !came {
		w.departures.keyless.Store(desk, true)
	}
	return came, nil
}
