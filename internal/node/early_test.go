package node_test

import (
	"math"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestALoginBehindTheHelloWorksOnItsConnectionAlone(t *testing.T) {
	r, owner := newRig(t, oneEach, alone), format.GenerateKey()
	hello := r.hello(r.token(math.MaxUint32), nil)
	l := r.first(0).greet(nil, hello)
	l.challenge.Nonce, _ = l.conn.Binding()
	login := l.login(owner)
	as[*wire.Welcome](r, l.call(login, &wire.Fetch{}))
	if reply := l.next(); !turnedAway(reply) {
		as[*wire.Page](r, reply)
	}
	as[*wire.Page](r, l.insist(login, &wire.Fetch{}))

	another := r.first(0).greet(nil, hello)
	as[*wire.Welcome](r, another.next())
	r.refused(another.insist(login, &wire.Fetch{}), wire.Denied, "challenge")
}

func TestNothingBehindAHelloThatIsTurnedAwayIsTaken(t *testing.T) {
	r, owner := newRig(t, oneEach, alone), format.GenerateKey()
	l := r.first(0).greet(nil, r.hello(nil, nil))
	for range 3 {
		l.write(&wire.Requests{l.request(nil, &wire.Send{Notes: []format.Note{r.note(owner, 8)}})})
	}
	r.refused(l.next(), wire.Denied, "needs an access token")
	l.awaitEnd()
	r.expectInbox(r.client, owner)
}
