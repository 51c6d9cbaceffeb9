package node_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/netip"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/front"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/protocol/access"
	"noterelay.example/noterelay/internal/testnet/try"
	"noterelay.example/noterelay/internal/transport"
)

// A gateway is one that runs in the test's process.
type gateway struct {
	node.GatewayConfig
	admin.Client
	rig  *rig
	stop func()
}

// mindsSilence is for tests of a gateway whose node is silent.
func mindsSilence(c *node.GatewayConfig) { c.SilentAfter = 0 }

// startGateway runs the machine's gateway with this number, from 1, and returns once that is ready.
// It passes each hello on, however late a crowded machine makes the node.
func (m *machine) startGateway(number byte, changes ...func(*node.GatewayConfig)) *gateway {
	r, key, own := m.rig, format.GenerateKey(), netip.MustParseAddrPort(m.Listen)
	host := own.Addr().As4()
	host[3] += 16 + number // no node has this
	port := func(i uint16) string { return netip.AddrPortFrom(netip.AddrFrom4(host), own.Port()+i).String() }
	g := &gateway{rig: r, Client: admin.Client{Address: port(2)}, GatewayConfig: node.GatewayConfig{
		Network: r.net.AsFounded(), Key: key, Appointment: format.Appoint(r.net, m.Key, key.Address()),
		Listen: port(0), Web: port(1), Admin: port(2), MaxConnections: m.MaxConnections, Limits: m.Limits, Log: m.Log,
		SilentAfter: rigPatience,
	}}
	for _, change := range changes {
		change(&g.GatewayConfig)
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- node.RunGateway(ctx, g.GatewayConfig) }()
	g.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			r.Error(err)
		}
	})
	r.Cleanup(g.stop)
	g.awaitReady()
	return g
}

func (g *gateway) awaitReady() {
	g.rig.await("the gateway is ready", func() bool { return g.Ready(g.rig.Context()) == nil })
}

func (g *gateway) awaitNotReady(why string) {
	g.rig.await("the gateway says "+why, func() bool {
		err := g.Ready(g.rig.Context())
		return err != nil && strings.Contains(err.Error(), why)
	})
}

// hearsNoNode reports whether a gateway has turned a hello away, as it does while its node is a little late.
func hearsNoNode(reply codec.Value) bool {
	problem, failed := reply.(*wire.Problem)
	return failed && problem.Reason == wire.NotReady && strings.Contains(problem.Detail, "none of its operator's nodes")
}

// door returns the address at which lines reach the machine.
func (m *machine) door() string {
	if m.front == nil && strings.HasPrefix(m.rig.Name(), "TestThroughAGateway/") {
		m.front = m.startGateway(1)
	}
	if m.front != nil {
		return m.front.Listen
	}
	return m.Listen
}

// through returns the machine as lines reach it through a gateway.
func (m machine) through(g *gateway) *machine {
	m.front = g
	return &m
}

// What a node promises a client, and what it keeps one from doing, holds through a gateway too.
func TestThroughAGateway(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"another's mailbox":  TestAnothersMailbox,
		"one forgery":        TestOneForgeryAmongManyRequestsIsDeclinedAlone,
		"early login":        TestALoginBehindTheHelloWorksOnItsConnectionAlone,
		"turned away":        TestNothingBehindAHelloThatIsTurnedAwayIsTaken,
		"silent visits":      TestVisitsThatSayOnlyHelloCountAsTheirTokensConnections,
		"pass":               TestAPassShowsOnlyItsHoldersKeyWithItsToken,
		"pass and token":     TestAPassDoesNotOutlastItsToken,
		"returning wallet":   TestAWalletReturnsWithItsPassAndGetsPastARestart,
		"bound token":        TestABoundTokenServesOnlyItsHolder,
		"expiry":             TestATokenEndsWithItsExpiry,
		"revoked issuer":     TestAnIssuerIsRevokedAsAWhole,
		"largest transition": TestLargestTransition,
		"frame too large":    TestFrameTooLarge,
		"quota":              TestMailboxQuota,
		"declined bytes":     TestDeclinedBytesAreReadOnlyAtTheirTokensPace,
		"unread replies":     TestClientsThatDoNotReadAreDroppedAndOthersAreNot,
	} {
		t.Run(name, test)
	}
}

func TestMoreGatewaysGiveATokenNoMore(t *testing.T) {
	r, key := newRig(t, oneEach, alone), format.GenerateKey()
	m, token, burst := r.first(0), r.token(1), &wire.Send{}
	ways := []*machine{m.through(m.startGateway(1)), m.through(m.startGateway(2)), m}
	var lines []*line
	for i := range 16 {
		lines = append(lines, ways[i%len(ways)].openWith(token))
	}
	for range 600 { // ten minutes' worth
		burst.Notes = append(burst.Notes, r.note(key, 8))
	}
	burst.Notes[0].ID = format.NoteID{} // so that it has a single answer
	r.refused(lines[0].insist(nil, burst), wire.Invalid, "")
	for i, way := range ways {
		r.refused(way.greet(nil, r.hello(token, nil)).next(), wire.Overloaded, "16 connections")
		r.refused(lines[i].send(r.note(key, 8)), wire.RateLimited, "allows 1 notes")
	}

	_, err := m.admin().Revoke(t.Context(), access.Sign(r.net, r.Keys[0], access.NameOf(token)))
	r.ok(err)
	for i, way := range ways {
		r.refused(lines[i].next(), wire.Denied, "revoked")
		early := way.greet(nil, r.hello(token, nil))
		r.refused(early.call(nil, &wire.Send{Notes: burst.Notes[1:2]}), wire.Denied, "revoked")
	}
	r.expectInbox(r.client, key)
}

func TestAGatewaysKeyIsGoodForNothingElse(t *testing.T) {
	r := newRig(t, oneEach, alone)
	m, operator := r.first(0), r.Keys[0].Address()
	g := m.startGateway(1)
	if _, err := transport.Dial(t.Context(), g.Listen, operator[:], tlsKey(r.Keys[1])); !errors.Is(err, transport.ErrWrongKey) {
		t.Errorf("a node that dialled the gateway got %v", err)
	}
	r.first(1).greet(tlsKey(g.Key), r.hello(nil, &wire.Peer{})).awaitEnd()

	link := func(to *machine, key format.Key, a format.Appointment) codec.Value {
		l := try.Value(to.dial(tlsKey(key)))
		l.write(&front.Hello{Hello: wire.Hello{Version: wire.PeerVersion, Network: r.net.ID}, Gateway: &a})
		return l.next()
	}
	othersWord := format.Appoint(r.net, r.Keys[1], g.Key.Address())
	othersWord.Operator = 0
	r.refused(link(r.first(1), g.Key, g.Appointment), wire.Denied, "this node's operator")
	r.refused(link(m, format.GenerateKey(), g.Appointment), wire.Denied, "must hold the key")
	r.refused(link(m, g.Key, othersWord), wire.Denied, "not appointed")

	l := m.through(g).open()
	_, err := m.admin().Revoke(t.Context(), access.Sign(r.net, r.Keys[0], access.Name{ID: format.GatewayID(g.Key.Address())}))
	r.ok(err)
	l.awaitEnd()
	g.awaitNotReady("is revoked")
}

func TestALostLinkResendsNothing(t *testing.T) {
	r, key := newRig(t, oneEach, alone), format.GenerateKey()
	m := r.first(0)
	g := m.startGateway(1, mindsSilence)
	l := m.through(g).open()
	m.Freeze()
	g.awaitNotReady("none of its operator's nodes")
	l.write(&wire.Requests{l.request(nil, &wire.Send{Notes: []format.Note{r.note(key, 8)}})})
	m.Stop()
	l.awaitEnd()
	g.awaitNotReady("refused")
	if _, err := m.through(g).dial(nil); err == nil {
		t.Error("a client got far enough to send a request, with no node to take it")
	}

	m.Start()
	g.awaitReady()
	later := r.note(key, 8)
	as[*wire.Receipts](r, m.through(g).open().send(later))
	r.expectInbox(r.client, key, later.ID)
}

func TestAGatewayWaitsForASlowNodeToSayWhyAConnectionEnds(t *testing.T) {
	r := newRig(t, oneEach, alone)
	m := r.first(0)
	l := m.through(m.startGateway(1)).open()
	m.Freeze()
	_ = l.conn.Write(make([]byte, wire.MaxFrame+1))             // if it has hung up, the read fails
	time.AfterFunc(1500*time.Millisecond, func() { r.Thaw(0) }) // longer than a client gets to read the reason
	r.refused(l.next(), wire.Invalid, fmt.Sprint(wire.MaxFrame))
	l.awaitEnd()
}

func TestAGatewayThatStopsLeavesNothingUnanswered(t *testing.T) {
	r, key := newRig(t, oneEach, alone), format.GenerateKey()
	m := r.first(0)
	g := m.startGateway(1, func(c *node.GatewayConfig) { c.StopWithin = rigPatience })
	l, other := m.through(g).open(), m.through(g).open()
	r.Freeze(1, 2, 3, 4)
	l.write(&wire.Requests{l.request(nil, &wire.Send{Notes: []format.Note{r.note(key, 8)}}), l.request(nil, &wire.Follow{})})
	as[*format.Handovers](r, l.next())
	go g.stop()
	if reply := l.nextReply(); reply.ID != 1 {
		t.Errorf("the write got %+v", reply)
	}
	other.awaitEnd()
}

func TestOneWhoAsksForTooMuchDoesNotCostTheOthersTheirLink(t *testing.T) {
	r, key := newSoleRig(t, oneEach, alone), format.GenerateKey()
	m := r.first(0).through(r.first(0).startGateway(1))
	var others []*line
	for range 40 { // some share each link
		others = append(others, m.open())
	}
	for range 16 {
		as[*wire.Receipts](r, others[0].send(r.note(key, 250<<10)))
	}
	greedy := m.openNarrow(r.token(50_000))
	login := greedy.login(key)
	r.await("it is dropped", func() bool {
		var fetches wire.Requests
		for range 32 {
			fetches = append(fetches, greedy.request(login, &wire.Fetch{}))
		}
		return greedy.tryWrite(&fetches) != nil
	})
	for _, l := range others {
		as[*wire.Pong](r, l.call(nil, &wire.Ping{}))
	}
}

func TestClientsUseAGatewayAndOutliveIt(t *testing.T) {
	r, key := newRig(t, []int{2, 1, 1, 1, 1}), format.GenerateKey()
	g, listing := r.first(0).startGateway(1), r.net.AsFounded()
	listing.Gateways = map[format.Address][]string{r.Keys[0].Address(): {g.Listen}}
	c := try.Value(client.New(listing, *r.token(math.MaxUint32), client.Options{Via: []int{0}, Timeout: rigPatience}))
	defer c.Close()
	outbox := try.Value(c.OpenOutbox(t.Context(), format.GenerateKey(), ""))
	send := func() format.NoteID {
		return try.Value(outbox.Send(t.Context(), "", client.Payment{To: key.Address()})).NoteID
	}
	first := send()
	metrics := string(try.Value(g.Metrics(t.Context())))
	for _, name := range regexp.MustCompile(`noterelay_(gateway|web)_\w+`).FindAllString(string(try.Value(os.ReadFile("../../deploy/alerts.yml"))), -1) {
		if !strings.Contains(metrics, "\n"+name+" ") {
			t.Errorf("an alert uses %s, which is not served", name)
		}
	}
	if !strings.Contains(metrics, "\nnoterelay_gateway_nodes 2\n") ||
		strings.Contains(metrics, "\nnoterelay_gateway_sessions_total 0\n") {
		t.Errorf("the gateway's metrics are:\n%s", metrics)
	}
	g.stop()
	r.expectInbox(r.client, key, first, send())
}

func TestAGatewayServesBrowsers(t *testing.T) {
	r := newRig(t, oneEach, alone)
	g, token := r.first(1).startGateway(1), r.token(1000)
	answers := func(method, path, bearer string, status int, text string) (header http.Header) {
		t.Helper()
		r.await(path+" has "+text, func() bool {
			request := try.Value(http.NewRequestWithContext(t.Context(), method, "http://"+g.Web+path, nil))
			request.Header.Set("Authorization", "Bearer "+bearer)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return false
			}
			defer func() { _ = response.Body.Close() }()
			header = response.Header
			return response.StatusCode == status && strings.Contains(string(try.Value(io.ReadAll(response.Body))), text)
		})
		return header
	}
	bearer := string(try.Value(token.MarshalText()))
	answers("GET", "/wallet/", "", http.StatusOK, "<script")
	answers("GET", "/directory.json", "", http.StatusNoContent, "")
	answers("GET", "/live.json", "", http.StatusUnauthorized, "")
	answers("GET", "/live.json", bearer, http.StatusOK, "operator 4")
	answers("POST", "/ticket?for=1h", bearer, http.StatusOK, "")

	challenge := func() format.Challenge {
		var replies wire.Replies
		r.await("the gateway hears its node", func() bool {
			conn, _, _, err := ws.Dial(t.Context(), "ws://"+g.Web+transport.RelayPath)
			r.ok(err)
			defer func() { _ = conn.Close() }()
			r.ok(wsutil.WriteClientBinary(conn, codec.Encode(new(r.hello(token, nil)))))
			r.ok(codec.Decode(try.Value(wsutil.ReadServerBinary(conn)), &replies))
			return !hearsNoNode(replies[0].Body)
		})
		return as[*wire.Welcome](r, replies[0].Body).Challenge
	}
	if first, second := challenge(), challenge(); first == second || first.Operator != 1 {
		t.Errorf("two WebSockets got the challenges %v and %v", first, second)
	}

	r.Stop(1)
	answers("GET", "/network.json", "", http.StatusOK, "operator 4")
	if answers("GET", "/live.json", bearer, http.StatusBadGateway, "none of").Get(web.OwnAnswer) != "" {
		t.Error("the page would take the gateway's failure for a node's answer")
	}
}
