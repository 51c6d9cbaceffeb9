// Package wire defines the messages between clients and nodes, and between
// nodes, with the checks that need no state.
//
// A connection opens with a Hello. A node answers a client's with a Replies
// frame holding a Welcome or a Problem. The client sends Requests frames, for which
// it need not wait, and the node sends Replies frames. One with no replies says that a long frame of
// the client's is still coming in, since a ping would wait behind that. A peer sends only Envelopes,
// and is answered only with heartbeats, of one byte: how many loops the node runs.
package wire

import (
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Limits of a client's connection.
const (
	MaxFrame     = 8 << 20 // bytes, either way
	MaxPerFrame  = 4096    // requests or replies
	MaxSendNotes = 4096    // notes in one Send
	MaxPageBytes = 4 << 20 // of the notes or history in one reply
	MaxOpen      = 1024    // requests other than Send that await their reply
)

// A NodeID names a node, or one of its loops. Quorums count its operator only.
type NodeID struct {
	Operator uint8
	Index    uint32
}

// Code implements codec.Value.
func (n *NodeID) Code(c *codec.Coder) {
	codec.Uint(c, &n.Operator)
	codec.Uint(c, &n.Index)
}

// MaxAddress bounds a host:port.
const MaxAddress = 300

// A Peer is a node, and where to dial it. An operator's only node may leave that to the network file.
type Peer struct {
	NodeID
	Address string
}

// Code implements codec.Value.
func (p *Peer) Code(c *codec.Coder) {
	p.NodeID.Code(c)
	c.Text(&p.Address, MaxAddress)
}

// Hello is the first frame of every connection.
type Hello struct {
	Version uint8 // ClientVersion or PeerVersion
	Network format.Hash
	Token   *format.Token // from a client
	Peer    *Peer         // from a node, which TLS has shown to hold that operator's key

	Handover *format.Handover // from a node that is no founder: the one that gave its key the seat
}

// Code implements codec.Value.
func (m *Hello) Code(c *codec.Coder) {
	codec.Uint(c, &m.Version)
	m.Network.Code(c)
	codec.Option(c, &m.Token)
	codec.Option(c, &m.Peer)
	if m.Peer != nil {
		codec.Option(c, &m.Handover)
	}
}

// Welcome accepts a client, and comes before the node takes any of its requests. The client must check that the challenge names the operator it dialled.
type Welcome struct {
	Challenge format.Challenge
	Time      uint64 // as in a Pong
}

// Code implements codec.Value.
func (m *Welcome) Code(c *codec.Coder) {
	m.Challenge.Code(c)
	codec.Uint(c, &m.Time)
}

// Clock tells the time, as in a Pong, ahead of a reply on a connection that has not been told it lately.
type Clock struct{ Time uint64 }

// Code implements codec.Value.
func (m *Clock) Code(c *codec.Coder) { codec.Uint(c, &m.Time) }

// TimeIn returns the network's time if a reply tells it, or else 0.
func TimeIn(reply codec.Value) uint64 {
	switch m := reply.(type) {
	case *Welcome:
		return m.Time
	case *Pong:
		return m.Time
	case *Clock:
		return m.Time
	}
	return 0
}

// Follow asks for news of the network, which comes with ID 0: Clocks, and handovers. All the format.Handovers come at once,
// and again after a new one, ahead of any reply that the new key has signed. With the id FollowGrants, Grants come too.
type Follow struct {
	Redirects bool // the client can dial an operator's other nodes, and takes Redirects too
}

// Code implements codec.Value.
func (m *Follow) Code(c *codec.Coder) { c.Bool(&m.Redirects) }

// Redirect names a node of the same operator that would serve the connection better.
// It is advice: this node goes on serving every request.
type Redirect struct{ Address string }

// Code implements codec.Value.
func (m *Redirect) Code(c *codec.Coder) { c.Text(&m.Address, MaxAddress) }

// A Request is one call. Each gets one Reply, except for Follow, and except that
// a Send's notes may be answered in several, each note once.
type Request struct {
	ID   uint64             // chosen by the client, from 1
	Key  *format.Credential // for the calls that need a key
	Body codec.Value
}

var requestBodies = codec.NewUnion(map[uint8]codec.Value{
	1: &Ping{}, 2: &Send{}, 3: &Fetch{}, 4: &Claim{}, 5: &Submit{},
	6: &ReadChain{}, 7: &ReadRoot{}, 8: &Lookup{}, 9: &Status{}, 10: &ReadKept{}, 11: &Follow{}, 12: &AskStanding{},
	13: &Search{}, 14: &Await{}, 15: &AskStamp{}, 20: &Close{},
})

// Code implements codec.Value.
func (r *Request) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	r.codeKey(c)
	requestBodies.Code(c, &r.Body)
}

// The kinds of a request's key.
const (
	noKey uint8 = iota
	plainKey
	replacementKey
)

func (r *Request) codeKey(c *codec.Coder) {
	kind := noKey
	switch {
	case r.Key == nil:
	case r.Key.Custody.Generation == 0:
		kind = plainKey
	default:
		kind = replacementKey
	}
	codec.Uint(c, &kind)
	switch {
	case kind > replacementKey:
		c.Fail(errors.New("a request has an unknown kind of key"))
	case kind != noKey:
		codec.Ref(c, &r.Key)
	case c.Decoding():
		r.Key = nil
	}
	if kind == replacementKey {
		r.Key.Custody.Code(c)
		if r.Key.Custody.Generation == 0 {
			c.Fail(errors.New("a replacement key has generation 0"))
		}
	}
}

// Requests is a frame from a client. A node takes them in order.
type Requests []Request

// Code implements codec.Value.
func (f *Requests) Code(c *codec.Coder) { codec.List(c, (*[]Request)(f), MaxPerFrame) }

// A Reply answers the Request with its ID. With ID 0 it is about the connection:
// a Welcome, what Follow asks for, or a Problem just before the node closes it. A Problem
// with ID 0 and the code Invalid means that nothing in the last frame read was admitted.
type Reply struct {
	ID   uint64
	Body codec.Value
}

var replyBodies = codec.NewUnion(map[uint8]codec.Value{
	1: &Welcome{}, 2: &Problem{}, 3: &Pong{}, 4: &Receipts{}, 5: &Page{}, 6: &Claimed{},
	7: &format.Stretch{}, 8: &History{}, 9: &format.Root{}, 10: &Fate{}, 11: &Health{}, 12: &Redirect{},
	13: &KeptPage{}, 14: &format.Handovers{}, 15: &Standing{}, 16: &Grant{}, 17: &Found{},
	19: &Stamped{}, 20: &Clock{},
})

// Code implements codec.Value.
func (r *Reply) Code(c *codec.Coder) {
	codec.Uint(c, &r.ID)
	replyBodies.Code(c, &r.Body)
}

// TellProgressEvery is how often a node sends a frame with no replies, while more of a long frame comes.
// It is well within the least that a client waits for a sign of life.
const TellProgressEvery = 20 * time.Millisecond

// Replies is a frame from a node.
type Replies []Reply

// Code implements codec.Value.
func (f *Replies) Code(c *codec.Coder) { codec.List(c, (*[]Reply)(f), MaxPerFrame) }
