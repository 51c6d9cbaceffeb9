package sim

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// A Client is a process that holds a key and a token, with a connection to every node.
type Client struct {
	Key     format.Key
	Address format.Address
	Token   format.TokenID

	w       *World
	conn    uint64
	out, in []link
	gone    bool        // it has closed its connection
	tabs    []admit.Tab // at each node
	session oracle.Session
}

// NewClient returns a client. Two with one key are twins.
func (w *World) NewClient(key format.Key) *Client {
	w.serial++
	address := key.Address()
	return &Client{
		Key: key, Address: address, Token: format.TokenID(address[:]), w: w, conn: w.serial,
		out: make([]link, len(w.nodes)), in: make([]link, len(w.nodes)), tabs: make([]admit.Tab, len(w.nodes)),
	}
}

// A Call is one request, sent once.
type Call struct {
	Node    *Node
	Replies []codec.Value     // so far; only a Send gets more than one, unless the network repeats them
	OnReply func(codec.Value) // optional

	client  *Client
	hear    func(*wire.Grant, codec.Value) // of a socket, in place of Replies and OnReply. The grant may be nil.
	watched *oracle.Call
}

// Call sends a request, such as a *wire.Send, with the client's key. Replies come as the world runs.
func (c *Client) Call(n *Node, body codec.Value) *Call {
	w, call := c.w, &Call{Node: n, client: c}
	w.calls = append(w.calls, call)
	request := &wire.Request{ID: uint64(len(w.calls)), Body: body}
	frame := codec.Encode(request)
	if !w.Hushed {
		w.carryFar(&c.out[n.place], n.resending(), false, func() { n.arrive(func() { n.serve(call, frame) }) })
	}
	return call
}

func (n *Node) serve(call *Call, frame []byte) {
	r := &request{call: call}
	if err := codec.Decode(frame, &r.Request); err != nil {
		n.deliver(call, wire.Reply{ID: r.ID, Body: wire.Refusal(err)})
	} else if n.machine != nil {
		n.machine.offer(r)
	} else if checked, ok := n.check(r); ok {
		n.Core.Call(&checked)
	}
}

// A request is a call as a node has read it.
type request struct {
	call *Call
	wire.Request
}

// check refuses a request that is not well formed. The oracle sees any other.
func (n *Node) check(r *request) (checked wire.Call, ok bool) {
	c := r.call.client
	n.w.noteCall(c, n, &r.Request)
	if err := wire.Check(n.net, r.Body); err != nil {
		n.deliver(r.call, wire.Reply{ID: r.ID, Body: wire.Refusal(err)})
		return checked, false
	}
	r.call.watched = n.w.Oracle.Arrived(&c.session, c.Key, r.Body)
	n.stir()
	custody := c.Key.Custody()
	return wire.Call{Conn: c.conn, ID: r.ID, Sender: c.Token, Key: &c.Address, Custody: &custody, Body: r.Body}, true
}

func (n *Node) reply(a *wire.Answer) {
	call := n.w.calls[a.ID-1]
	n.deliver(call, a.Reply)
	// A forwarder's doubt says no more than a lost connection does. What the holder says is seen as it leaves the holder.
	p, failed := a.Body.(*wire.Problem)
	doubt := failed && p.Reason == wire.InDoubt && p.Detail == protocol.SiblingDown
	call.watched.Told(a.Body, doubt)
	if !doubt {
		call.watched.Answered(n.Durable, a.Body)
	}
}

func (n *Node) deliver(call *Call, reply wire.Reply) {
	n.w.noteReply(n, call.client, &reply)
	var received wire.Reply
	if err := codec.Decode(codec.Encode(&reply), &received); err != nil {
		oracle.Fail("bad message", "a reply of node %v: %v", n, err)
	}
	var grant *wire.Grant
	if n.machine != nil {
		grant = n.machine.grant(call.client)
	}
	n.w.carryFar(&call.client.in[n.place], n.resending(), false, func() {
		if call.hear != nil {
			call.hear(grant, received.Body)
			return
		}
		call.Replies = append(call.Replies, received.Body)
		if call.OnReply != nil {
			call.OnReply(received.Body)
		}
	})
}

// NewNote returns a direct note, unlike any other, with about size sealed bytes.
func (w *World) NewNote(to format.Address, size int) format.Note { return w.newNote(to, size, nil) }

func (w *World) newNote(to format.Address, size int, stamp *format.Stamp) format.Note {
	w.serial++
	// Senders' clocks differ, so ids come only roughly in order.
	n := format.NewNote(to, dawn.Add(w.Now+w.Within(time.Second)), stamp)
	n.Sealed = binary.BigEndian.AppendUint64(make([]byte, max(size-8, 0)), w.serial)
	n.Identify(w.Net)
	return n
}

// A Writer builds the transitions of one chain. A copy builds a rival branch.
type Writer struct {
	*Client
	Account  *format.Account // that the next transition follows; nil for a lone partition
	Claim    format.Claim
	NoteSize int                // of its outputs
	Last     format.Header      // that the next transition extends; zero at first
	Roster   format.RosterPlace // that Last states
	Keep     *format.Keep       // that the next transition asks for, or nil
	Heir     *format.Address    // that the next transition names, for a desk that is leaving
	Final    bool               // the next transition says that the chain stands still
	Recovery format.Address     // that the next transition names, unless the key came from a recovery
}

// Next signs the transition after Last, and makes that Last. It consumes all
// the notes in runs, and pays one output to each address.
func (wr *Writer) Next(runs []format.Run, pay ...format.Address) *format.Transition {
	w := wr.w
	w.serial++
	public := format.Public{Keep: wr.Keep, Final: wr.Final, Custody: cmp.Or(wr.Key.Custody(), format.Custody{Recovery: wr.Recovery})}
	if wr.Heir != nil {
		public.Leaving = &format.Leaving{Heir: wr.Heir}
	}
	if wr.Account != nil && len(pay) > 0 {
		binary.BigEndian.PutUint64(public.Salt[:], w.serial)
	}
	var carries bool
	public.Roster, carries = wr.Roster.Next(wr.Last.Number+1, wr.Account)
	wr.Roster = public.Roster
	t := &format.Transition{Change: binary.BigEndian.AppendUint64(public.Bytes(), w.serial)}
	t.Partition, t.Number, t.SubRoot = wr.Address, wr.Last.Number+1, format.ChangeHash(w.Net, t.Change)
	if t.Number > 1 {
		t.Previous, t.Account = wr.Last.Hash(w.Net), wr.Last.Account
	}
	if carries {
		t.Binding, t.Account = wr.Account, wr.Account.ID(w.Net)
	}
	var stamps []*format.Stamp
	for _, run := range runs {
		t.Sources = append(t.Sources, format.Source{Position: run.Position, Count: uint16(len(run.Notes))})
		for _, n := range run.Notes {
			t.Consumed, stamps = append(t.Consumed, n.ID), append(stamps, n.Stamp)
		}
	}
	t.Marks = wr.Account.NextMarks(t.Account, wr.Last.Marks, stamps)
	for i, to := range pay {
		t.Outputs = append(t.Outputs, w.newNote(to, wr.NoteSize, t.Stamp(i)))
	}
	t.Sign(w.Net, wr.Key)
	wr.Last = t.Header
	wr.Last.Marks = slices.Clone(t.Marks)
	return t
}

// Submit sends a transition under the writer's claim.
func (wr *Writer) Submit(n *Node, t *format.Transition) *Call {
	return wr.Call(n, &wire.Submit{Claim: wr.Claim, Transition: t})
}
