package client

import (
	"cmp"
	"context"
	"errors"
	"strconv"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/money"
)

// errNotYet says that a fact does not hold yet, so the note that needs it must be offered again later.
var errNotYet = errors.New("a desk's leaving is not finished yet")

// answerAboutDesk answers money.Elder, money.Heirs, money.Removed and money.EstateIn. It runs outside the loop.
func (w *Writer) answerAboutDesk(ctx context.Context, need money.Need) (answer money.Answer, err error) {
	account := accountID(w.client.net, w.account.Load())
	switch need.Question {
	case money.Elder:
		answer.Yes, err = w.client.isElder(ctx, account, need.Desk)
	case money.Heirs:
		answer, err = w.standings().heirsOf(ctx, w.client, need.Desk)
	case money.Remnants:
		answer, err = w.client.findRemnants(ctx, w.key, need)
	case money.Removed:
		answer.Yes, err = w.wasRemoved(ctx, need.Desk, need.Key)
	default:
		err = w.checkEstateIn(ctx, account, need.Desk)
	}
	return answer, err
}

// isElder reports whether a key joined an account under a release that had no tellers. Those are refused, so the answer holds for ever.
func (c *Client) isElder(ctx context.Context, account Hash, key Address) (bool, error) {
	standing, err := c.standingWithStart(ctx, key)
	return err == nil && standing.Account == account && !standing.Young, err
}

// standingWithStart is a fresh standing that also tells under which kind of release the chain began.
func (c *Client) standingWithStart(ctx context.Context, key Address) (*wire.Standing, error) {
	standing, _, err := link.Do[*wire.Standing](ctx, c.pool, link.Call{Body: &wire.AskStanding{Mailbox: key, Start: true}}, nil)
	return standing, err
}

// wasRemoved reports whether a version of the account has removed a desk.
func (w *Writer) wasRemoved(ctx context.Context, desk Address, version string) (bool, error) {
	number, _ := strconv.ParseUint(version, 10, 64) // the rules wrote it
	amended, err := w.client.readAccount(ctx, w.key, w.account.Load(), number)
	if amended == nil {
		return false, cmp.Or(err, errNotYet)
	}
	return amended.HasLeft(desk), err
}

// checkEstateIn returns errNotYet while this desk is another's heir, and has yet to consume its estate. The key that opens that
// one's outputs shows that it has: a bequest is one note, and a desk that hands over leaves only once its heir has all.
func (w *Writer) checkEstateIn(ctx context.Context, account Hash, desk Address) error {
	if w.readRecord(ledger.OutputKeyKey(desk)) != nil {
		return nil
	}
	waits, err := w.standings().succeeds(ctx, w.client, w.key.Address(), desk)
	if waits {
		waits, err = w.bequestMayCome(ctx, desk, account)
	}
	if waits && err == nil {
		return errNotYet
	}
	return err
}
