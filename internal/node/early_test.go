package node_test

import (
	"bufio"
	"cmp"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
	"noterelay.example/noterelay/internal/transport"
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

func TestABrowserThatAsksHasItsChallengeBeforeItsHello(t *testing.T) {
	r := newRig(t, oneEach, alone, func(c *node.Config) {
		listen := netip.MustParseAddrPort(c.Listen)
		c.Web = netip.AddrPortFrom(listen.Addr(), listen.Port()+1).String()
	})
	hello := r.hello(r.token(math.MaxUint32), nil)
	var challenges []format.Challenge
	for range 2 {
		conn, ahead, _, err := ws.Dial(t.Context(), "ws://"+r.first(1).Web+transport.RelayPath+"?challenge")
		r.ok(err)
		t.Cleanup(func() { _ = conn.Close() })
		r.ok(conn.SetDeadline(time.Now().Add(rigPatience)))
		stream := bufio.NewReadWriter(cmp.Or(ahead, bufio.NewReader(conn)), bufio.NewWriter(conn))
		next := func() codec.Value {
			var replies wire.Replies
			r.ok(codec.Decode(try.Value(wsutil.ReadServerBinary(stream)), &replies))
			return replies[0].Body
		}
		challenge := as[*format.Challenge](r, next())
		r.ok(wsutil.WriteClientBinary(conn, codec.Encode(&hello)))
		if welcome := as[*wire.Welcome](r, next()); welcome.Challenge != *challenge || challenge.Operator != 1 || slices.Contains(challenges, *challenge) {
			t.Errorf("it sent the challenge %v after %v, and then %v", challenge, challenges, welcome.Challenge)
		}
		challenges = append(challenges, *challenge)
	}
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
