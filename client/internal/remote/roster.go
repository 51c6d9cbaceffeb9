package remote

import (
	"context"
	"errors"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

func Denied(err error) bool {
	problem, _ := errors.AsType[*wire.Problem](err)
	return problem != nil && problem.Reason == wire.Denied
}

// Latest returns an account with all its amendments, verified.
// Operators tell only its members of those, so for any other key it returns account itself.
func (c *Conn) Latest(ctx context.Context, key format.Key, account *format.Account) (*format.Account, error) {
	latest, err := c.ReadAccount(ctx, key, account, 0)
	if Denied(err) {
		return account, nil
	}
	return account.Newer(latest), err
}

// ReadAccount returns a version of an account, or for 0 the latest. It is nil if there is no such amendment.
func (c *Conn) ReadAccount(ctx context.Context, key format.Key, account *format.Account, version uint64) (*format.Account, error) {
	page, err := c.ReadChain(ctx, key, wire.ReadChain{Partition: format.Address(account.ID(c.Net)), From: version, Changes: true}, 0)
	if err != nil || len(page.Stretch.Headers) == 0 {
		return nil, err
	}
	// The certificate vouches for the signatures, which an audit checks again.
	m, err := format.DecodeAmendment(page.Changes[0])
	if err != nil {
		return nil, err
	}
	amended := account.With(m.Roster, page.Stretch)
	if err := amended.Verify(c.Net); err != nil {
		return nil, err
	}
	return amended, nil
}
