package bench

import (
	"context"
	"errors"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
)

const (
	// walletRate is the requests a second that a wallet's token allows. Even the busiest wallet stays below it.
	walletRate = 1000
	// delegatedFor outlasts the longest history.
	delegatedFor = 200 * 365 * 24 * time.Hour
)

// An Issuer makes tokens for wallets, as a sign-up service does.
type Issuer struct {
	Key        client.Key
	Delegation format.Delegation
}

func newIssuer(network *client.Network, operator, key client.Key) *Issuer {
	expires := format.ExpiryAt(time.Now().Add(delegatedFor))
	return &Issuer{key, format.Delegate(network, operator, key.Address(), walletRate, expires)}
}

// Check returns why a network would take none of the issuer's tokens, or nil.
func (i *Issuer) Check(network *client.Network) error {
	switch {
	case i.Delegation.Issuer != i.Key.Address():
		return errors.New("the delegation is for another issuer's key")
	case i.Delegation.Expires.Passed(time.Now()):
		return errors.New("the delegation has expired")
	}
	return i.Delegation.Verify(network)
}

// ownTokens reports whether each wallet has a token of its own. Wallets that share a connection must share its token.
func (r *run) ownTokens() bool { return r.Visits != nil && r.Issuer != nil }

// issueTokens signs the tokens of this process's wallets before the clock starts. A real wallet has its token already.
func (r *run) issueTokens(ctx context.Context) error {
	if !r.ownTokens() {
		return nil
	}
	var holders []client.Address
	for i := range r.ownBelow(len(r.walletKeys)) {
		holders = append(holders, r.walletKeys[r.own(i)].Address())
	}
	signatures := make([]format.Signature, len(holders))
	err := each(ctx, (len(holders)+keysPerJob-1)/keysPerJob, func(_ context.Context, job int) error {
		for i := job * keysPerJob; i < min((job+1)*keysPerJob, len(holders)); i++ {
			signatures[i] = r.issue(holders[i]).Signature
		}
		return nil
	})
	r.issued = make(map[client.Address]format.Signature, len(holders))
	for i, holder := range holders {
		r.issued[holder] = signatures[i]
	}
	return err
}

func (r *run) issue(holder client.Address) client.Token {
	d := &r.Issuer.Delegation
	return d.Issue(r.Network, r.Issuer.Key, holder, d.Expires)
}

// token returns the token that a wallet shows on a visit. One that was not issued ahead is signed at its first.
func (w *wallet) token() client.Token {
	r, holder := w.run, w.key.Address()
	if !r.ownTokens() {
		return r.Token
	}
	w.signOnce.Do(func() {
		signature, issued := r.issued[holder]
		if !issued {
			signature = r.issue(holder).Signature
		}
		w.signature = signature
	})
	d := r.Issuer.Delegation // millions of wallets keep only what differs between their tokens
	return client.Token{
		Operator: d.Operator, ID: format.DelegatedID(r.Network, d.Issuer, holder), Rate: d.Rate,
		Expires: d.Expires, Holder: holder, Delegation: d, Signature: w.signature,
	}
}
