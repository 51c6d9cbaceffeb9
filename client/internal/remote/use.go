package remote

import (
	"context"
	"errors"
	"slices"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/wire"
)

// Any use of a wallet claims its money, also before it is first paid. Keys are free, so that must cost its teller nothing.
// When a payer wants a credit back, the teller asks the operators whether the wallet's chain has begun, or it has left a sign of use.

// signOfUse returns the side chain whose first transition is that sign. Only a wallet and its home can find it, each from the other's address.
func signOfUse(net *format.Network, key format.Key, other format.Address) (format.Key, error) {
	secret, err := books.PairSecret(net, key, other)
	return keyed.SideKey(net, format.KeyFromSeed(secret), "used"), err
}

// ClaimPayments shows the tellers that a wallet's key is in use, so that no payment to it can be recalled, whether it was made before or after.
// Balance, Inbox, and a Writer's Collect, Receive, Follow and Pay do that by themselves.
func (c *Conn) ClaimPayments(ctx context.Context, key format.Key) error {
	return c.LeaveSigns(ctx, key, c.Treasuries())
}

// MissedClaim returns why this client's last use of a wallet could not claim its money, as on full disks, or else nil. It asks nobody.
// The use itself goes on regardless, since only consuming makes room.
func (c *Conn) MissedClaim(wallet format.Address) error {
	for _, treasury := range c.Treasuries() {
		if _, err := c.Signs.last([2]format.Address{wallet, c.HomeOf(treasury, wallet)}); err != nil {
			return err
		}
	}
	return nil
}

func (c *Conn) LeaveSigns(ctx context.Context, key format.Key, treasuries []format.Hash) error {
	if len(treasuries) == 0 || WasRecovered(key) || key.IsRecoveredWallet() {
		return nil
	}
	return api.ForEach(ctx, treasuries, func(ctx context.Context, _ int, treasury format.Hash) error {
		pair := [2]format.Address{key.Address(), c.HomeOf(treasury, key.Address())}
		if tried, err := c.Signs.last(pair); tried && err == nil {
			return nil
		}
		err := c.leaveSign(ctx, key, pair[1])
		if c.needsNoSign(ctx, key.Address(), err) {
			err = nil
		}
		c.Signs.add(pair, err)
		return err
	})
}

// leaveSign writes the sign unless an operator has it. No device remembers that, since a recovery can lose the sign.
func (c *Conn) leaveSign(ctx context.Context, key format.Key, home format.Address) error {
	side, err := signOfUse(c.Net, key, home)
	if err != nil {
		return err
	}
	standing, err := c.Standing(ctx, side.Address(), false)
	if err == nil && standing.Begun || err != nil && !wasDeclined(err) {
		return err
	}
	t := &format.Transition{Header: format.Header{Partition: side.Address(), Number: 1}} // nobody reads a value
	t.Sign(c.Net, side)
	_, err = c.submit(ctx, link.Call{Key: &side}, &wire.Submit{Claim: sideClaim, Transition: t, Control: true})
	return err
}

// ShowUse is ClaimPayments for a caller that has just read whether the key's chain has begun, which shows use too.
func (c *Conn) ShowUse(ctx context.Context, key format.Key, begun bool) error {
	if !begun {
		return c.ClaimPayments(ctx, key)
	}
	for _, treasury := range c.Treasuries() {
		c.Signs.Forgive([2]format.Address{key.Address(), c.HomeOf(treasury, key.Address())})
	}
	return nil
}

func wasDeclined(failure error) bool {
	_, declined := errors.AsType[*wire.Problem](failure)
	return declined
}

// needsNoSign reports that the operators have turned a sign down, and that the wallet's chain shows its use all the same.
func (c *Conn) needsNoSign(ctx context.Context, wallet format.Address, failure error) bool {
	if !wasDeclined(failure) {
		return false
	}
	standing, err := c.Standing(ctx, wallet, true)
	return err == nil && standing.Begun
}

// WasUsedAsWallet answers money.UsedAsWallet for a teller.
func (c *Conn) WasUsedAsWallet(ctx context.Context, teller format.Key, wallet format.Address) (bool, error) {
	side, err := signOfUse(c.Net, teller, wallet)
	if err != nil {
		return false, nil //nolint:nilerr // nobody has such a key
	}
	standing, err := c.Standing(ctx, wallet, true)
	if err != nil || standing.Begun {
		return err == nil && standing.Account == format.Hash{}, err
	}
	sign, err := c.Head(ctx, side, side.Address())
	return err == nil && sign.Number > 0, err
}

// WhenSignWasTurnedDown answers money.SignTurnedDown for a teller.
// An operator that was down knows nothing, so it asks each.
func (c *Conn) WhenSignWasTurnedDown(ctx context.Context, teller format.Key, wallet format.Address) (slip.Time, error) {
	side, err := signOfUse(c.Net, teller, wallet)
	if err != nil {
		return 0, nil //nolint:nilerr // nobody has such a key
	}
	times := make([]uint64, len(c.Pool.Operators))
	err = api.ForEach(ctx, c.Pool.Operators, func(ctx context.Context, i, operator int) error {
		call := link.Call{Body: &wire.AskStanding{Mailbox: side.Address(), Room: true}, Prefer: &operator}
		standing, _, err := link.Do[*wire.Standing](ctx, c.Pool, call, nil)
		if err == nil {
			times[i] = standing.TurnedDown
		}
		return err
	})
	return slip.Time(slices.Max(times)), err
}

// signsLeft remembers some of the signs that a client has left or failed to leave, by wallet and home.
type signsLeft struct {
	mu   sync.Mutex
	left map[[2]format.Address]error
}

const maxSignsRemembered = 4096

func (s *signsLeft) last(pair [2]format.Address) (tried bool, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	err, tried := s.left[pair]
	return tried, err
}

// Forgive drops the failure of a sign that is needed no more.
func (s *signsLeft) Forgive(pair [2]format.Address) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.left[pair] != nil {
		delete(s.left, pair)
	}
}

func (s *signsLeft) add(pair [2]format.Address, failure error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.left == nil || len(s.left) >= maxSignsRemembered {
		s.left = map[[2]format.Address]error{}
	}
	if earlier, tried := s.left[pair]; !tried || earlier != nil {
		s.left[pair] = failure
	}
}
