package node_test

import (
	"bytes"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
	"noterelay.example/noterelay/internal/transport"
)

// A posting gathers a visit's bytes for one POST, and then reads the response.
type posting struct {
	net.Conn
	body     bytes.Buffer
	response io.ReadCloser
}

func (p *posting) Write(data []byte) (int, error) { return p.body.Write(data) }
func (p *posting) Read(data []byte) (int, error)  { return p.response.Read(data) }
func (p *posting) Close() error                   { return p.response.Close() }

// A poster is a wallet that reaches operator 1 by HTTP alone.
type poster struct {
	*rig
	url   string
	key   format.Key
	known door.Known
	slow  bool
}

// A trickle is a line of 128 kbit/s.
type trickle struct{ io.Reader }

func (t trickle) Read(p []byte) (int, error) {
	time.Sleep(time.Second / 4)
	return t.Reader.Read(p[:min(len(p), 4<<10)])
}

func (w *poster) post(body []byte, wantStatus int) io.ReadCloser {
	w.Helper()
	var line io.Reader = bytes.NewReader(body)
	if w.slow {
		line = trickle{line}
	}
	response := try.Value(http.Post(w.url, "", line))
	w.Cleanup(func() { _ = response.Body.Close() })
	if response.StatusCode != wantStatus || response.Header.Get("Access-Control-Allow-Origin") != "*" {
		w.Fatalf("the answer is %s, with %v", response.Status, response.Header)
	}
	return response.Body
}

// visit returns once it is greeted, with the bytes that it sent.
func (w *poster) visit(token *format.Token, requests ...wire.Request) (*line, []byte) {
	guest, passed, err := w.known.Knock(format.Hash{}, time.Now())
	w.ok(err)
	p := new(posting)
	l, hello := w.lineOver(transport.Knock(p, guest)), door.Hello{Hello: w.hello(token, nil)}
	if !passed {
		hello.Login = (&format.Challenge{Operator: 1, Nonce: guest.Challenge()}).Answer(w.net, w.key)
	}
	l.write(&hello)
	l.write(new(wire.Requests(requests)))
	l.write(&wire.Requests{})
	p.response = w.post(p.body.Bytes(), http.StatusOK)
	var greeting door.Greeting
	w.ok(codec.Decode(try.Value(l.conn.Read()), &greeting))
	w.known.Greeted(&greeting, guest, format.Hash{}, w.net, w.net.Tenure(1), time.Now())
	return l, p.body.Bytes()
}

func TestAVisitComesByPostThroughAProxy(t *testing.T) {
	r := newRig(t, oneEach, alone, func(c *node.Config) {
		listen := netip.MustParseAddrPort(c.Listen)
		c.Web = netip.AddrPortFrom(listen.Addr(), listen.Port()+1).String()
	})
	for _, address := range []string{r.first(1).Web, r.first(1).startGateway(1).Web} {
		proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address}))
		t.Cleanup(proxy.Close)
		(&poster{rig: r, url: proxy.URL + transport.RelayPath, key: format.GenerateKey()}).makeVisits()
	}
}

func TestALargeNoteOnASlowLineOutlastsTheNodesPatience(t *testing.T) {
	try.Long(t)
	r := newRig(t, oneEach, alone, func(c *node.Config) {
		listen := netip.MustParseAddrPort(c.Listen)
		c.Web = netip.AddrPortFrom(listen.Addr(), listen.Port()+1).String()
	})
	w := &poster{rig: r, url: "http://" + r.first(1).Web + transport.RelayPath, key: format.GenerateKey(), slow: true}
	shown := try.Value(door.ReadShown(try.Value(io.ReadAll(w.post([]byte(door.Ask), http.StatusOK)))))
	w.ok(w.known.See(shown, w.net, 1, w.net.Tenure(1), time.Now()))
	send := wire.Request{ID: 1, Body: &wire.Send{Notes: []format.Note{w.note(w.key, 200<<10)}}}
	l, _ := w.visit(w.token(math.MaxUint32), send)
	as[*wire.Welcome](w.rig, l.next())
	if reply := l.nextReply(); reply.ID != send.ID {
		t.Errorf("the note got no answer, but a %T", reply.Body)
	}
}

func (w *poster) makeVisits() {
	token, readCard := w.token(math.MaxUint32), func(body []byte) *door.Shown {
		return try.Value(door.ReadShown(try.Value(io.ReadAll(w.post(body, http.StatusOK)))))
	}
	w.ok(w.known.See(readCard([]byte(door.Ask)), w.net, 1, w.net.Tenure(1), time.Now()))
	for _, junk := range []string{"", "GET"} {
		w.post([]byte(junk), http.StatusBadRequest)
	}

	var saved []format.NoteID
	for _, size := range []int{8, 200 << 10} {
		note := w.note(w.key, size)
		var sent []byte
		w.await("the note is saved", func() bool { // a slow machine may be busy
			var l *line
			l, sent = w.visit(token, wire.Request{ID: 1, Body: &wire.Send{Notes: []format.Note{note}}}, wire.Request{ID: 2, Body: &wire.Await{Mailbox: w.key.Address()}})
			as[*wire.Welcome](w.rig, l.next())
			replies := map[uint64]codec.Value{}
			for range 2 {
				reply := l.nextReply()
				replies[reply.ID] = reply.Body
			}
			if _, err := l.conn.Read(); err != io.EOF || len(replies) != 2 {
				w.Fatalf("after %d replies it ended with %v", len(replies), err)
			}
			_, receipt := replies[1].(*wire.Receipts)
			return receipt
		})
		saved = append(saved, note.ID)
		if size < transport.StrangerCost && readCard(sent) == nil {
			w.Error("a copy was not rebuffed")
		}
	}
	w.await("the mailbox is read with the pass alone", func() bool {
		l, _ := w.visit(token, wire.Request{ID: 1, Key: unsigned(w.key), Body: &wire.Fetch{}})
		as[*wire.Welcome](w.rig, l.next())
		_, page := l.next().(*wire.Page)
		return page
	})
	w.expectInbox(w.client, w.key, saved...)

	l, _ := w.visit(nil, wire.Request{ID: 1, Body: &wire.Send{Notes: []format.Note{w.note(w.key, 8)}}})
	w.refused(l.next(), wire.Denied, "needs an access token")
	l.awaitEnd()
	w.expectInbox(w.client, w.key, saved...)
}
