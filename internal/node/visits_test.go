package node_test

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/access"
	"noterelay.example/noterelay/internal/testnet/try"
	"noterelay.example/noterelay/internal/transport"
)

// A regular makes sealed visits to one machine by hand, so that it can show its pass where the library would not.
type regular struct {
	*machine
	key   format.Key
	known door.Known
}

// visit returns once it is greeted. Its hello has a login unless it has a pass.
func (w *regular) visit(token *format.Token, wantPass bool) *line {
	r, operator := w.rig, w.rig.net.OperatorOf(w.Key.Address())
	r.Helper()
	raw, holder := try.Value(net.Dial("tcp", w.door())), r.net.Tenure(operator)
	shown := try.Value(transport.AskCard(raw, w.known.Key(holder, time.Now())))
	r.ok(w.known.See(shown, r.net, operator, holder, time.Now()))
	guest, passed, err := w.known.Knock(format.Hash{}, time.Now())
	r.ok(err)
	if passed != wantPass {
		r.Fatalf("it has a pass: %v", passed)
	}
	l := r.lineOver(transport.Knock(raw, guest))
	l.challenge = format.Challenge{Operator: uint8(operator), Nonce: guest.Challenge()}
	hello := door.Hello{Hello: r.hello(token, nil)}
	if !passed {
		hello.Login = l.login(w.key)
	}
	l.write(&hello)
	var greeting door.Greeting
	r.ok(codec.Decode(try.Value(l.conn.Read()), &greeting))
	if greeting.Pass != nil { // it keeps the last one
		w.known.Greeted(&greeting, guest, format.Hash{}, r.net, holder, time.Now())
	}
	return l
}

func (m *machine) newRegular(token func(format.Key) *format.Token) (*regular, *format.Token) {
	w := &regular{machine: m, key: format.GenerateKey()}
	issued := token(w.key)
	as[*wire.Welcome](m.rig, w.visit(issued, false).next())
	return w, issued
}

func unsigned(key format.Key) *format.Credential { return &format.Credential{Address: key.Address()} }

func TestAPassShowsOnlyItsHoldersKeyWithItsToken(t *testing.T) {
	r, other := newRig(t, oneEach, alone), format.GenerateKey()
	signUp := func(key format.Key) *format.Token { return r.signUp(format.GenerateKey(), key) }
	w, token := r.first(1).newRegular(signUp)
	l := w.visit(token, true)
	as[*wire.Welcome](r, l.next())
	as[*wire.Page](r, l.insist(unsigned(w.key), &wire.Fetch{}))
	r.refused(l.insist(unsigned(other), &wire.Fetch{}), wire.Denied, "challenge")
	for range 70 { // more keys than a connection remembers
		as[*wire.Page](r, l.insist(l.login(format.GenerateKey()), &wire.Fetch{}))
	}
	as[*wire.Page](r, l.insist(unsigned(w.key), &wire.Fetch{}))

	forged := *token
	forged.Rate--
	r.refused(w.visit(&forged, true).next(), wire.Denied, "not issued")
	r.refused(w.visit(signUp(other), true).next(), wire.Denied, "another access token")

	thief, _ := r.first(1).newRegular(func(format.Key) *format.Token { return token })
	l = thief.visit(token, true)
	as[*wire.Welcome](r, l.next())
	r.refused(l.call(unsigned(w.key), &wire.Fetch{}), wire.Denied, "only with the key")
}

func TestAPassDoesNotOutlastItsToken(t *testing.T) {
	r, issuer := newRig(t, oneEach, alone), format.GenerateKey()
	w, token := r.first(3).newRegular(func(key format.Key) *format.Token { return r.signUp(issuer, key) })
	l := w.visit(token, true)
	as[*wire.Welcome](r, l.next())
	_, err := r.first(0).admin().Revoke(t.Context(), access.Sign(r.net, r.Keys[0], access.Name{ID: format.IssuerID(issuer.Address())}))
	r.ok(err)
	r.refused(l.next(), wire.Denied, "revoked")
	r.refused(w.visit(token, true).next(), wire.Denied, "revoked")

	expired := r.token(1000)
	expired.Expires = format.ExpiryAt(time.Now().Add(-time.Second))
	expired.Sign(r.net, r.Keys[expired.Operator])
	w = &regular{machine: r.first(3), key: format.GenerateKey()}
	r.refused(w.visit(expired, false).next(), wire.Denied, "expired") // its signature is good, so it gets a pass
	r.refused(w.visit(expired, true).next(), wire.Denied, "expired")

	w, token = r.first(3).newRegular(func(format.Key) *format.Token { return r.token(1) })
	r.await("the token's rate is used up, over visits that each have one request", func() bool {
		l := w.visit(token, true)
		defer func() { _ = l.conn.Close() }()
		_, welcome := l.next().(*wire.Welcome)
		if !welcome { // its last connection is still open
			return false
		}
		problem, declined := l.call(unsigned(w.key), &wire.Fetch{}).(*wire.Problem)
		return declined && problem.Reason == wire.RateLimited
	})
}

func TestVisitsThatSayOnlyHelloCountAsTheirTokensConnections(t *testing.T) {
	r := newRig(t, oneEach, alone)
	w, token := r.first(1).newRegular(func(key format.Key) *format.Token {
		delegation := format.Delegate(r.net, r.Keys[0], key.Address(), 1, inADay)
		return new(delegation.Issue(r.net, key, key.Address(), inADay))
	})
	for range 15 {
		as[*wire.Welcome](r, w.visit(token, true).next())
	}
	r.refused(w.visit(token, true).next(), wire.Overloaded, "16 connections")
}

func TestAPassEndsWithItsIssuersSeat(t *testing.T) {
	r := newRig(t, oneEach, alone, ownNetwork)
	w, token := r.first(0).newRegular(func(format.Key) *format.Token { return new(format.IssueToken(r.net, r.Keys[4], 9)) })
	next := r.successor(4)
	next.Start()
	r.await("operator 0 learns of the handover", func() bool { return r.first(0).Network.Generation() == 1 })
	r.refused(w.visit(token, true).next(), wire.Denied, "has been replaced")
	r.dismiss(4, 1)

	// A wallet whose file is old finds a card that does not hold, and learns why over TLS.
	old := r.net.AsFounded()
	r.ok(old.Readdress(4, format.Operator{Name: "old", Key: r.Keys[4].Address(), Seeds: []string{next.Listen}}))
	c := try.Value(client.New(old, *r.token(1000), client.Options{Holder: &w.key, Via: []int{4}, Timeout: rigPatience}))
	defer c.Close()
	r.expectInbox(c, w.key)
}

// A phone is a wallet of the library. It records how each connection began, after its ask.
type phone struct {
	*rig
	key    format.Key
	token  format.Token
	memory client.Memory
	route  func(operator int, address string) string

	mu    sync.Mutex
	dials []*firstWrite
	spare int // of the last errand's dials, those that ended after their ask
}

type firstWrite struct {
	net.Conn
	once sync.Once
	kind string
}

func (c *firstWrite) Write(p []byte) (int, error) {
	if ask := door.AskFor(door.ID{}); len(p) == len(ask) && p[0] == ask[0] {
		return c.Conn.Write(p)
	}
	c.once.Do(func() {
		switch {
		case !door.Begins(p[0]):
			c.kind = "tls"
		case p[49] == 0:
			c.kind = "login"
		default:
			c.kind = "pass"
		}
	})
	return c.Conn.Write(p)
}

func (r *rig) newPhone() *phone {
	p := &phone{rig: r, key: format.GenerateKey()}
	p.token = *r.signUp(format.GenerateKey(), p.key)
	return p
}

// use returns how the connections of one client began.
func (p *phone) use(options client.Options, errand func(*client.Client)) string {
	options.Holder, options.Timeout = &p.key, rigPatience
	options.Dial = func(ctx context.Context, operator int, address string) (net.Conn, error) {
		if p.route != nil {
			address = p.route(operator, address)
		}
		raw, err := transport.DialTCP(ctx, address)
		if err != nil {
			return nil, err
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.dials = append(p.dials, &firstWrite{Conn: raw})
		return p.dials[len(p.dials)-1], nil
	}
	c := try.Value(client.New(p.net, p.token, options))
	errand(c)
	c.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	var kinds []string
	for _, dial := range p.dials {
		dial.once.Do(func() {})
		if dial.kind != "" { // or a starved machine has given it up after its ask
			kinds = append(kinds, dial.kind)
		}
	}
	p.dials, p.spare = nil, len(p.dials)-len(kinds)
	return strings.Join(kinds, " ")
}

func (p *phone) poll(c *client.Client) { p.expectInbox(c, p.key) }

// expectPass follows a client whose connections began as given.
// If a starved machine made that dial again, the next may have no pass.
func (p *phone) expectPass(earlier, usual string, use func() string) {
	p.Helper()
	p.expect(earlier, usual)
	p.await("a visit is one dial with a pass", func() bool {
		got := use()
		if earlier == usual {
			p.expect(got, "pass")
		}
		earlier = ""
		return got == "pass" && p.spare == 0
	})
}

// expect looks only at the first dials, since a starved test may dial again.
func (p *phone) expect(got, want string) {
	p.Helper()
	if !strings.HasPrefix(got, want) {
		p.Fatalf("its connections began with %q, want %q", got, want)
	}
}

func TestAWalletReturnsWithItsPassAndGetsPastARestart(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p, m := r.newPhone(), r.first(2)
	p.route = func(int, string) string { return m.door() }
	options := client.Options{Via: []int{2}, Memory: &p.memory}
	poll := func() string { return p.use(options, p.poll) }
	p.expectPass(poll(), "login", poll)
	if m.front != nil {
		m.front.stop()
		m.front = m.startGateway(1)
	} else {
		r.Stop(2)
		r.Restart(2)
		r.awaitVoting(2)
	}
	p.expectPass(poll(), "login", poll)

	p.token = *r.signUp(format.GenerateKey(), p.key)
	p.expect(poll(), "login")
	p.expect(p.use(options, func(c *client.Client) { r.ok(c.Connect(t.Context())) }), "tls")
	p.key = p.key.MarkedForDesk()
	p.expect(poll(), "tls")
}

func TestAWritersStateKeepsItsWalletsPasses(t *testing.T) {
	r := newRig(t, oneEach, alone)
	for _, state := range []client.WriterOptions{{Opaque: true, State: t.TempDir()}, {Opaque: true, Memory: new(client.Memory)}} {
		p := r.newPhone()
		receive := func(c *client.Client) {
			writer := try.Value(c.OpenWriter(t.Context(), p.key, state))
			r.ok(errors.Join(writer.Receive(t.Context()), writer.Close()))
		}
		use := func() string { return p.use(client.Options{Via: []int{0}}, receive) }
		p.expectPass(use(), "login", use)
	}
}

func TestAWalletsNextVisitPassesOverAnOperatorThatWasFrozen(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p := r.newPhone()
	var first atomic.Pointer[int]
	p.route = func(operator int, address string) string {
		first.CompareAndSwap(nil, &operator)
		return address
	}
	firstDial := func(memory *client.Memory) int {
		first.Store(nil)
		p.use(client.Options{Memory: memory}, p.poll)
		return *first.Load()
	}
	home := int(binary.LittleEndian.Uint16(new(p.key.Address())[4:])) % len(oneEach)
	r.Freeze(home)
	defer r.Thaw(home)
	r.await("a wallet that remembers nothing begins at its own operator", func() bool { return firstDial(new(client.Memory)) == home })
	r.await("one that remembers passes it over, twice in a row", func() bool {
		return !slices.Contains([]int{firstDial(&p.memory), firstDial(&p.memory)}, home)
	})
}

func TestAGatewayGivesNoSignOfLifeWhileItsNodeIsSilentAndDeclinesWhenItIsDown(t *testing.T) {
	r := newRig(t, oneEach, alone)
	g := r.first(1).startGateway(1, mindsSilence)
	w, token := r.first(1).through(g).newRegular(func(format.Key) *format.Token { return r.token(1000) })
	r.Freeze(1)
	g.awaitNotReady("reaches none")
	raw := try.Value(net.Dial("tcp", g.Listen))
	defer func() { _ = raw.Close() }()
	r.ok(raw.SetReadDeadline(time.Now().Add(200 * time.Millisecond)))
	if shown, _ := transport.AskCard(raw, door.ID{}); shown != nil && !g.lostItsLinks() {
		t.Error("it showed its card")
	}
	r.Thaw(1)
	r.Stop(1)
	r.await("the gateway has lost its links", g.lostItsLinks)
	r.refused(w.visit(token, true).next(), wire.NotReady, "reaches none")
}

func (g *gateway) lostItsLinks() bool {
	err := g.Ready(g.rig.Context())
	return err != nil && strings.Contains(err.Error(), g.rig.first(1).Listen)
}
