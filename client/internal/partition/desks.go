package partition

import (
	"cmp"
	"context"
	"strconv"

	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/money"
)

// AnswerAboutDesk answers money.Elder, money.Heirs, money.Removed and money.EstateIn. It runs outside the loop.
func (w *Writer) AnswerAboutDesk(ctx context.Context, need money.Need) (answer money.Answer, err error) {
	account := accountID(w.Client.Net, w.account.Load())
	switch need.Question {
	case money.Elder:
		answer.Yes, err = w.Client.IsElder(ctx, account, need.Desk)
	case money.Heirs:
		answer, err = w.standings().HeirsOf(ctx, w.Client, need.Desk)
	case money.Remnants:
		answer, err = wallets.FindRemnants(ctx, w.Client, w.Key, need)
	case money.Removed:
		answer.Yes, err = w.wasRemoved(ctx, need.Desk, need.Key)
	default:
		err = w.checkEstateIn(ctx, account, need.Desk)
	}
	return answer, err
}

// wasRemoved reports whether a version of the account has removed a desk.
func (w *Writer) wasRemoved(ctx context.Context, desk format.Address, version string) (bool, error) {
	number, _ := strconv.ParseUint(version, 10, 64) // the rules wrote it
	amended, err := w.Client.ReadAccount(ctx, w.Key, w.account.Load(), number)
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
	waits, err := w.standings().Succeeds(ctx, w.Client, w.Key.Address(), desk)
	if waits {
		waits, err = w.bequestMayCome(ctx, desk, account)
	}
	if waits && err == nil {
		return remote.ErrNotYet
	}
	return err
}
