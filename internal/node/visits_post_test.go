package node_test

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"os"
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
	piece int // of a trickle, if its line is one
}

// A trickle is a line that carries four pieces a second.
type trickle struct {
	io.Reader
	piece int
}

func (t trickle) Read(p []byte) (int, error) {
	time.Sleep(time.Second / 4)
	return t.Reader.Read(p[:min(len(p), t.piece)])
}

func (w *poster) post(body []byte, wantStatus int) io.ReadCloser {
	w.Helper()
	var line io.Reader = bytes.NewReader(body)
	if w.piece > 0 {
		line = trickle{line, w.piece}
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
		toNode := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			// Or an early answer closes the body before the proxy has looked for its end, and it hangs up on the node.
			r.ok(http.NewResponseController(w).EnableFullDuplex())
			toNode.ServeHTTP(w, request)
		}))
		t.Cleanup(proxy.Close)
		(&poster{rig: r, url: proxy.URL + transport.RelayPath, key: format.GenerateKey()}).makeVisits()
	}
}

// newPoster returns one that has the card of a new node.
func newPoster(t *testing.T) *poster {
	try.Long(t)
	r := newRig(t, oneEach, alone, func(c *node.Config) {
		listen := netip.MustParseAddrPort(c.Listen)
		c.Web = netip.AddrPortFrom(listen.Addr(), listen.Port()+1).String()
	})
	w := &poster{rig: r, url: "http://" + r.first(1).Web + transport.RelayPath, key: format.GenerateKey()}
	shown := try.Value(door.ReadShown(try.Value(io.ReadAll(w.post([]byte(door.Ask), http.StatusOK)))))
	w.ok(w.known.See(shown, w.net, 1, w.net.Tenure(1), time.Now()))
	return w
}

func (w *poster) largeNotes(count int) (notes []format.Note) {
	for range count {
		notes = append(notes, w.note(w.key, 200<<10))
	}
	return notes
}

func TestALargeNoteOnASlowLineOutlastsTheNodesPatience(t *testing.T) {
	w := newPoster(t)
	w.piece = 4 << 10
	send := wire.Request{ID: 1, Body: &wire.Send{Notes: w.largeNotes(1)}}
	l, _ := w.visit(w.token(math.MaxUint32), send)
	as[*wire.Welcome](w.rig, l.next())
	if frame := try.Value(l.conn.Read()); !bytes.Equal(frame, codec.Encode(new(wire.Replies))) {
		t.Error("the node did not say that the note is coming in")
	}
	if reply := l.nextReply(); reply.ID != send.ID {
		t.Errorf("the note got no answer, but a %T", reply.Body)
	}
}

// At this rate the frame would hold its room for over half an hour.
func TestATrickleLosesTheRoomForItsFrame(t *testing.T) {
	w := newPoster(t)
	guest, _, err := w.known.Knock(format.Hash{}, time.Now())
	w.ok(err)
	p := &posting{response: http.NoBody}
	l, challenge := w.lineOver(transport.Knock(p, guest)), format.Challenge{Operator: 1, Nonce: guest.Challenge()}
	l.write(&door.Hello{Hello: w.hello(w.token(math.MaxUint32), nil), Login: challenge.Answer(w.net, w.key)})
	l.write(&wire.Requests{{ID: 1, Body: &wire.Send{Notes: w.largeNotes(20)}}})
	socket := try.Value(net.Dial("tcp", w.first(1).door()))
	defer func() { _ = socket.Close() }()
	w.ok(socket.SetDeadline(time.Now().Add(rigPatience)))
	head := try.Value(io.CopyN(socket, &p.body, 64<<10)) // which has the hello, and the frame's length
	rest, err := io.Copy(socket, trickle{&p.body, 512})
	if err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the node still reads after %d bytes: %v", head+rest, err)
	}
}

func TestAPostsAnswersWaitForASlowReader(t *testing.T) {
	w := newPoster(t)
	sender := w.first(1).open()
	for range 4 {
		as[*wire.Receipts](w.rig, sender.send(w.largeNotes(5)...))
	}
	var fetches []wire.Request // more than the system's buffers hold
	for id := range uint64(3) {
		key := &format.Credential{Address: w.key.Address()}
		fetches = append(fetches, wire.Request{ID: 1 + id, Key: key, Body: new(wire.Fetch)})
	}
	w.await("all fetches have pages", func() bool { // a slow machine may be busy
		l, _ := w.visit(w.token(math.MaxUint32), fetches...)
		as[*wire.Welcome](w.rig, l.next())
		time.Sleep(2 * time.Second) // which is longer than a connection's last words have
		pages := 0
		for range fetches {
			if _, isPage := l.next().(*wire.Page); isPage {
				pages++
			}
		}
		if _, err := l.conn.Read(); err != io.EOF {
			t.Errorf("it ended with %v", err)
		}
		return pages == len(fetches)
	})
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
