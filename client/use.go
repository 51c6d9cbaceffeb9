package client

import (
	"context"
	"sync"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// Any use of a wallet claims its money, also before it is first paid. Keys are free, so that must cost its teller nothing.
// The wallet leaves a sign of use at the operators, where its teller looks when a payer wants a credit back.

// signOfUse returns the side chain whose first value is that sign. Only a wallet and its home can find it, each from the other's address.
func signOfUse(net *Network, key Key, other Address) (Key, error) {
	secret, err := books.PairSecret(net, key, other)
	return keyed.SideKey(net, format.KeyFromSeed(secret), "used"), err
}

// ClaimPayments shows the tellers that a wallet's key is in use, so that no payment to it can be recalled, whether it was made before or after.
// Balance, Inbox, and a Writer's Collect, Receive, Follow and Pay do that by themselves.
func (c *Client) ClaimPayments(ctx context.Context, key Key) error {
	return c.leaveSigns(ctx, key, c.treasuries())
}

// MissedClaim returns why this client's last use of a wallet could not claim its money, as on full disks, or else nil. It asks nobody.
// The use itself goes on regardless, since only consuming makes room.
func (c *Client) MissedClaim(wallet Address) error {
	for _, treasury := range c.treasuries() {
		if _, err := c.signs.last([2]Address{wallet, c.homeOf(treasury, wallet)}); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) leaveSigns(ctx context.Context, key Key, treasuries []Hash) error {
	if len(treasuries) == 0 || wasRecovered(key) {
		return nil
	}
	return forEach(ctx, treasuries, func(ctx context.Context, _ int, treasury Hash) error {
		pair := [2]Address{key.Address(), c.homeOf(treasury, key.Address())}
		if tried, err := c.signs.last(pair); tried && err == nil {
			return nil
		}
		side, err := signOfUse(c.net, key, pair[1])
		if err != nil {
			return err
		}
		t, err := keyed.Next(c.net, side, &Header{}, &treasury)
		if err == nil {
			_, err = c.submit(ctx, link.Call{Key: &side}, &wire.Submit{Claim: sideClaim, Transition: t, Control: true})
		}
		c.signs.add(pair, err)
		return err
	})
}

// showUse is ClaimPayments for the accounts that are not known to be open. It reports a failure, after which the next use tries again.
func (w *wallet) showUse(ctx context.Context) (missed bool) {
	c, self := w.client, w.key.Address()
	var unopened []Hash
	w.mu.Lock()
	d, _ := c.trial(w.key, w.purse.records, nil)
	for _, treasury := range c.treasuries() {
		if w.purse.desk || d.View(treasury).Open {
			c.signs.forgive([2]Address{self, c.homeOf(treasury, self)})
		} else {
			unopened = append(unopened, treasury)
		}
	}
	w.mu.Unlock()
	return c.leaveSigns(ctx, w.key, unopened) != nil
}

// showUseInTime is for a writer that follows its mailbox, and so may have no next use.
func (w *Writer) showUseInTime(ctx context.Context) {
	for w.mayOrder() && w.client.ClaimPayments(ctx, w.key) != nil && pause.For(ctx, inquiryPatience) {
	}
}

// showingUse has a payment that the operators have answered show the wallet's use, before it reports.
func (w *Writer) showingUse(done func(Result)) func(Result) {
	return func(result Result) {
		if w.mayOrder() && (result.Outcome == Saved || result.Outcome == Refused && !passing(result.Err) || !result.Acked.IsZero()) {
			w.wallet.showUse(w.ordering.life)
		}
		done(result)
	}
}

// wasUsedAsWallet answers money.UsedAsWallet for a teller.
func (c *Client) wasUsedAsWallet(ctx context.Context, teller Key, wallet Address) (bool, error) {
	side, err := signOfUse(c.net, teller, wallet)
	if err != nil {
		return false, nil //nolint:nilerr // nobody has such a key
	}
	if sign, err := c.Head(ctx, side, side.Address()); err != nil || sign.Number == 0 {
		return false, err
	}
	standing, err := c.standing(ctx, wallet, true)
	return err == nil && standing.Account == Hash{}, err
}

// signsLeft remembers some of the signs that a client has left or failed to leave, by wallet and home.
type signsLeft struct {
	mu   sync.Mutex
	left map[[2]Address]error
}

const maxSignsRemembered = 4096

func (s *signsLeft) last(pair [2]Address) (tried bool, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	err, tried := s.left[pair]
	return tried, err
}

// forgive drops the failure of a sign that is needed no more.
func (s *signsLeft) forgive(pair [2]Address) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.left[pair] != nil {
		delete(s.left, pair)
	}
}

func (s *signsLeft) add(pair [2]Address, failure error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.left == nil || len(s.left) >= maxSignsRemembered {
		s.left = map[[2]Address]error{}
	}
	if earlier, tried := s.left[pair]; !tried || earlier != nil {
		s.left[pair] = failure
	}
}
