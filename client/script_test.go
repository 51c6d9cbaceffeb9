package client_test

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
	"noterelay.example/noterelay/internal/transport"
)

// A stage is five scripted operators, for answers that real nodes give only by chance, or never.
type stage struct {
	unamended format.Address // the id of an account that has no amendments to read
	tokenRate uint32
	upload    time.Duration // that a long frame takes to come in

	t       *testing.T
	network *format.Network
	keys    []format.Key

	mu     sync.Mutex
	script func(operator int, body codec.Value) codec.Value   // nil for no answer; pings are always answered
	delay  func(operator int, body codec.Value) time.Duration // of each answer, if set
}

func newStage(t *testing.T) *stage {
	return newStageOn(t, func() net.Listener { return try.Value(net.Listen("tcp", "127.0.0.1:0")) })
}

func newStageOn(t *testing.T, listen func() net.Listener) *stage {
	s := &stage{t: t}
	var cards []format.Operator
	var listeners []net.Listener
	for i := range 5 {
		s.keys, listeners = append(s.keys, format.GenerateKey()), append(listeners, listen())
		cards = append(cards, format.Operator{Key: s.keys[i].Address(), Seeds: []string{listeners[i].Addr().String()}})
	}
	s.network = try.Value(format.NewNetwork("stage", 1, cards))
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for i, l := range listeners {
		seed := s.keys[i].Seed()
		serving.Go(func() {
			_ = transport.NodeEntrance().Serve(t.Context(), l, ed25519.NewKeyFromSeed(seed[:]), transport.Room{Clients: 100, Handshakes: 4096}, func(c *transport.Conn) {
				if c.Seat(false) {
					s.serve(i, c)
				}
			})
		})
	}
	return s
}

func (s *stage) play(script func(operator int, body codec.Value) codec.Value) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.script = script
}

func (s *stage) serve(operator int, c *transport.Conn) {
	c.SetReadLimit(wire.MaxFrame)
	requests := wire.Requests{{Body: &wire.Hello{}}}
	for _, err := c.Read(); err == nil; {
		for _, request := range requests {
			body, delay := s.answer(operator, request.Body)
			reply := func() { _ = c.Write(codec.Encode(&wire.Replies{{ID: request.ID, Body: body}})) }
			if body != nil && delay > 0 {
				time.AfterFunc(delay, reply)
			} else if body != nil {
				reply()
			}
		}
		var frame []byte
		frame, err = c.Read()
		for end := time.Now().Add(s.upload); len(frame) > 16<<10 && time.Now().Before(end); time.Sleep(700 * ms) {
			_ = c.Write(codec.Encode(new(wire.Replies)))
		}
		if err == nil {
			err = codec.Decode(frame, &requests)
		}
	}
}

func (s *stage) answer(operator int, body codec.Value) (reply codec.Value, delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.delay != nil {
		delay = s.delay(operator, body)
	}
	switch m := body.(type) {
	case *wire.ReadChain:
		if m.Partition == s.unamended {
			return decline(wire.Denied), delay
		}
	case *wire.Submit:
		if m.Claim == (format.Claim{Counter: 1}) { // an id's record, which always stands
			return s.certify(m.Transition.Partition, m.Transition.Header), delay
		}
	case *wire.Hello:
		return &wire.Welcome{Challenge: format.Challenge{Operator: uint8(operator)}, Time: uint64(time.Now().UnixMilli())}, delay
	case *wire.Follow:
		return nil, 0
	case *wire.Search:
		return &wire.Found{Held: true}, delay
	case *wire.Ping:
		return &wire.Pong{Voting: true, Time: uint64(time.Now().UnixMilli())}, delay
	}
	return s.script(operator, body), delay
}

func (s *stage) connect(options client.Options, via ...int) *client.Client {
	token := format.Token{Rate: s.tokenRate}
	token.Sign(s.network, s.keys[0])
	options.Via = via
	c := try.Value(client.New(s.network, token, options))
	context.AfterFunc(s.t.Context(), c.Close)
	return c
}

func (s *stage) attest(statement format.Hash, signers int) format.Proof {
	proof := make(format.Proof, signers)
	for i := range proof {
		a := &proof[i]
		a.Operator, a.Epochs = uint8(i), make(format.Epochs, 5)
		format.SignRound(s.network, s.keys[i], []format.Hash{a.Leaf(s.network, statement)}, []*format.Attestation{a})
	}
	return proof
}

func (s *stage) receipt(body codec.Value, signers int) codec.Value {
	id := body.(*wire.Send).Notes[0].ID
	tree := format.NewTree([]format.NoteID{id})
	return &wire.Receipts{Proof: s.attest(format.HeldStatement(s.network, tree.Root()), signers), Notes: []wire.Saved{{ID: id, Path: tree.Path(0)}}}
}

// certify returns the certified stretch of a partition's headers, which may be none.
func (s *stage) certify(partition format.Address, headers ...format.Header) *format.Stretch {
	stretch := &format.Stretch{Headers: headers}
	c := &stretch.Certificate
	c.Partition = partition
	if len(headers) > 0 {
		last := headers[len(headers)-1]
		c.Number, c.Hash = last.Number, last.Hash(s.network)
	}
	c.Proof = s.attest(c.Statement(s.network), 3)
	return stretch
}

func (s *stage) root(account *format.Account, leaves ...format.Leaf) *format.Root {
	root := &format.Root{Account: account.ID(s.network), Leaves: leaves}
	root.Proof = s.attest(root.Statement(s.network), 3)
	return root
}

func decline(reason wire.Reason) *wire.Problem { return wire.Problemf(reason, "reason %d", reason) }
