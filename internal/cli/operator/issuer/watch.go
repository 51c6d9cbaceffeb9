package issuer

import (
	"context"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/greet"
	"noterelay.example/noterelay/internal/pause"
)

// tryEvery is how often an issuer tries a token of its own, and how long it waits for the answers.
const tryEvery = 2 * time.Second

var (
	errReplaced = errors.New("the key that signed the delegation has been replaced, so no node accepts this issuer's tokens: " +
		"ask an operator for a new delegation, and run 'noterelay network update'")
	errRevoked = errors.New("the operator has revoked this issuer, so no node accepts its tokens")
)

// Try shows the operators one of the issuer's tokens, and fails if those will never work again.
// Silence is no failure, since wallets can be signed up during an outage.
func (i *Issuer) Try(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, tryEvery)
	defer cancel()
	token := i.Delegation.Issue(i.Network, i.Key, i.Key.Address(), i.Delegation.Expires)
	refusals, _ := greet.All(ctx, i.Network, &token)
	if errors.Is(i.Delegation.Verify(i.Network), format.ErrTokenLapsed) {
		return errReplaced
	}
	revokedAt := 0
	for _, refusal := range refusals {
		if refusal.Detail == wire.Revoked {
			revokedAt++
		}
	}
	if revokedAt >= i.Network.Majority() { // one operator's word must not stop another's issuer
		return errRevoked
	}
	return nil
}

// Watch repeats Try until it fails, or ctx ends.
func (i *Issuer) Watch(ctx context.Context) error {
	for pause.For(ctx, tryEvery) {
		if err := i.Try(ctx); err != nil {
			return err
		}
	}
	return nil
}
