package leaving

import (
	"context"
	"errors"
	"math"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/partition"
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
func planBequest(ctx context.Context, w *partition.Writer, named *format.Address) (records []string, heir *format.Address, err error) {
	tables := []string{ledger.OutputKeyPrefix, ledger.PaidOutPrefix}
	handedTo, handedErr := w.LastHandedTo()
	if handedTo == nil {
		tables = append(append(tables, money.CameBackTable), money.CopiedTables...)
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

// InheritedFrom returns the desks whose heir this one is. Their references are their own, so only their keys answer for their sales.
func InheritedFrom(w *partition.Writer) (desks []format.Address, _ error) {
	keys, err := w.FirstKeys(math.MaxInt, ledger.OutputKeyPrefix)
	own := ledger.OutputKeyKey(w.Key.Address())
	for _, key := range keys {
		if len(key) == len(own) && key != own {
			desks = append(desks, format.Address([]byte(key[len(ledger.OutputKeyPrefix):])))
		}
	}
	return desks, err
}
