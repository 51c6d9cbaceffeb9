package node_test

import (
	"math"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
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

func TestAWelcomeThatWaitsForTheFirstAnswerStillComesBeforeIt(t *testing.T) {
	r := newRig(t, oneEach, alone)
	hello := r.hello(r.token(math.MaxUint32), nil)
	l := try.Value(r.first(0).dial(nil))
	r.ok(l.conn.Gather(func() error {
		l.write(&hello)
		l.write(&wire.Requests{l.request(nil, &wire.Follow{}), l.request(nil, &wire.Await{Mailbox: format.GenerateKey().Address()})})
		return nil
	}))
	as[*wire.Welcome](r, l.next())
	as[*format.Handovers](r, l.next())
	if reply := l.nextReply(); reply.ID != l.last {
		t.Errorf("the request got no answer, but a %T", reply.Body)
	}
}
