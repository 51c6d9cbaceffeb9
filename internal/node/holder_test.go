package node_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/access"
)

var inADay = format.ExpiryAt(time.Now().Add(24 * time.Hour))

// signUp returns the token that an issuer of operator 0 gives a holder.
func (r *rig) signUp(issuer, holder format.Key) *format.Token {
	delegation := format.Delegate(r.net, r.Keys[0], issuer.Address(), 1000, inADay)
	return new(delegation.Issue(r.net, issuer, holder.Address(), inADay))
}

func (m *machine) openAs(token *format.Token, holder format.Key) *line {
	m.rig.Helper()
	l := m.openWith(token)
	as[*wire.Pong](m.rig, l.call(l.login(holder), &wire.Ping{}))
	return l
}

func TestABoundTokenServesOnlyItsHolder(t *testing.T) {
	r, holder, other := newRig(t, oneEach, alone), format.GenerateKey(), format.GenerateKey()
	token, m := r.signUp(format.GenerateKey(), holder), r.first(1)
	earlier := m.openAs(token, holder)
	for _, credential := range []func(*line) *format.Credential{
		func(*line) *format.Credential { return nil },
		func(l *line) *format.Credential { return l.login(other) },
		func(*line) *format.Credential { return earlier.login(holder) },
	} {
		l := m.openWith(token)
		r.refused(l.call(credential(l), &wire.Send{Notes: []format.Note{r.note(other, 8)}}), wire.Denied, "only with the key")
	}
	r.expectInbox(r.client, other)

	// Copies that never show the key take none of the holder's connections.
	for range 40 {
		m.openWith(token)
	}
	l := m.openAs(token, holder)
	as[*wire.Page](r, l.insist(l.login(other), &wire.Fetch{}))

	if _, err := client.New(r.net, *token, client.Options{Holder: &other}); err == nil {
		t.Error("a client took a token for another key")
	}
	c, err := client.New(r.net, *token, client.Options{Holder: &holder, Timeout: rigPatience})
	r.ok(err)
	defer c.Close()
	outbox, err := c.OpenOutbox(t.Context(), holder, "")
	r.ok(err)
	sent, err := outbox.Send(t.Context(), "an id, which needs a side chain", client.Payment{To: other.Address()})
	r.ok(err)
	r.ok(outbox.Close())
	r.expectInbox(r.client, other, sent.NoteID)
}

func TestATokenEndsWithItsExpiry(t *testing.T) {
	r := newRig(t, oneEach, alone)
	m := r.first(2)
	var token *format.Token
	var l *line
	r.await("a connection opens before its token expires", func() bool {
		token = r.token(1000)
		token.Expires = format.ExpiryAt(time.Now().Add(2 * time.Second))
		token.Sign(r.net, r.Keys[token.Operator])
		l = m.greet(nil, r.hello(token, nil))
		_, welcome := l.next().(*wire.Welcome)
		return welcome
	})
	r.refused(l.next(), wire.Denied, "expired")
	l.awaitEnd()
	r.refused(m.greet(nil, r.hello(token, nil)).next(), wire.Denied, "expired")
}

func TestAnIssuerIsRevokedAsAWhole(t *testing.T) {
	r, issuer, spared, holder := newRig(t, oneEach, alone), format.GenerateKey(), format.GenerateKey(), format.GenerateKey()
	m := r.first(3)
	l := m.openAs(r.signUp(issuer, holder), holder)
	_, err := r.first(0).admin().Revoke(t.Context(), access.Sign(r.net, r.Keys[0], access.Name{ID: format.IssuerID(issuer.Address())}))
	r.ok(err)
	r.refused(l.next(), wire.Denied, "revoked")
	r.refused(m.greet(nil, r.hello(r.signUp(issuer, format.GenerateKey()), nil)).next(), wire.Denied, "revoked")
	m.openAs(r.signUp(spared, holder), holder)
}
