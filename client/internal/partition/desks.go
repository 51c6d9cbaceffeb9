package partition

import (
	"cmp"
	"context"
	"strconv"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
)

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

// departures is what a writer has found out about desks that have left.
type departures struct {
	closed  sync.Map // their standings
	keyless sync.Map // the closed desks that named this one, and left it no key. Any goroutine may use it.
}

// AnswerAboutDesk answers money.Elder, money.Heirs, money.Removed, money.RowsIn and money.EstateIn. It runs outside the loop.
func (w *Writer) AnswerAboutDesk(ctx context.Context, need money.Need) (answer money.Answer, err error) {
	account := api.AccountID(w.Client.Net, w.Account())
	switch need.Question {
	case money.Elder:
		answer.Yes, err = w.Client.IsElder(ctx, account, need.Desk)
	case money.Heirs:
		answer, err = w.Standings().HeirsOf(ctx, w.Client, need.Desk)
	case money.Remnants:
		answer, err = wallets.FindRemnants(ctx, w.Client, w.Key, need)
	case money.Removed:
		answer.Yes, err = w.wasRemoved(ctx, need.Desk, need.Key)
	case money.RowsIn:
		err = w.checkRowsIn(ctx, need.Desk)
	default:
		err = w.checkEstateIn(ctx, account, need.Desk)
	}
	return answer, err
}

// wasRemoved reports whether a version of the account has removed a desk.
func (w *Writer) wasRemoved(ctx context.Context, desk format.Address, version string) (bool, error) {
	number, _ := strconv.ParseUint(version, 10, 64) // the rules wrote it
	amended, err := w.Client.ReadAccount(ctx, w.Key, w.Account(), number)
	if amended == nil {
		return false, cmp.Or(err, remote.ErrNotYet)
	}
	return amended.HasLeft(desk), err
}

// checkEstateIn returns errNotYet while this desk is another's heir, and has yet to consume its estate. The key that opens that
// one's outputs shows that it has: a bequest is one note, and a desk that hands over leaves only once its heir has all.
func (w *Writer) checkEstateIn(ctx context.Context, account format.Hash, desk format.Address) error {
	if w.ReadRecord(ledger.OutputKeyKey(desk)) != nil {
		return nil
	}
	waits, err := w.Standings().Succeeds(ctx, w.Client, w.Key.Address(), desk)
	if waits {
		waits, err = w.bequestMayCome(ctx, desk, account)
	}
	if waits && err == nil {
		return remote.ErrNotYet
	}
	return err
}

func (w *Writer) Standings() remote.Standings {
	return remote.Standings{Asked: map[format.Address]remote.StandingOrError{}, Closed: &w.departures.closed}
}
