package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// Doors is what a wallet keeps from one Process to the next, by operator.
type Doors map[int]door.Known

// A doorway is the real door of a node's process, or of the gateway before it.
type doorway struct {
	door.Door
	built time.Duration
}

// RestartGateway gives the node another door while its protocol runs on. The visits under way are reset.
func (n *Node) RestartGateway() { n.doorway = nil }

// door returns the node's door and its time.
func (n *Node) door() (*doorway, door.Time) {
	if n.doorway == nil {
		n.doorway = &doorway{built: n.w.Now}
	}
	now := door.TimeAfter(n.w.Now - n.doorway.built)
	if public, waits := n.doorway.Tend(now); waits {
		n.doorway.Show(door.SignCard(n.net, n.key, public, n.w.wallClock()))
	}
	return n.doorway, now
}

// A Visit is a sealed one, as an eavesdropper has recorded it. Each chunk seals only the number of a request.
type Visit struct {
	socket *socket
	known  door.Known
	guest  *door.Guest
	sent   [][]byte
	bodies map[uint64]codec.Value
	taken  map[uint64]bool
	own    arrival
}

// An arrival is one stream of a visit's bytes at a door.
type arrival struct {
	doorway *doorway
	host    *door.Host
	ended   bool
}

// knock opens a socket whose machine has accepted it.
func (s *socket) knock() {
	known, operator := s.Doors[s.conn.Operator], s.conn.Operator
	s.exchange(func() {
		way, now := s.node.door()
		answer, _ := way.AppendCardOf(nil, known.Key(s.w.Net.Tenure(operator), s.Clock()), now)
		shown, _ := door.ReadShown(answer)
		if err := known.See(shown, s.w.Net, operator, s.w.Net.Tenure(operator), s.Clock()); err != nil {
			s.welcome() // as over TLS
		} else {
			s.begin(known)
		}
	})
}

func (s *socket) begin(known door.Known) {
	v := &Visit{socket: s, known: known, bodies: map[uint64]codec.Value{}, taken: map[uint64]bool{}}
	v.guest, _, _ = v.known.Knock(format.Hash{}, s.Clock().Add(s.Misdates)) // it fails only for a key that no door makes
	s.Doors[s.conn.Operator], s.visit = known, v
	v.send(0, nil)
	s.open = s.conn.OpenEarly()
	if s.w.Eavesdrop != nil {
		s.w.Eavesdrop(v)
	}
}

// send carries a request, or with the number 0 the hello.
func (v *Visit) send(id uint64, body codec.Value) {
	s, packet := v.socket, v.guest.Seal(nil, binary.BigEndian.AppendUint64(nil, id))
	v.sent, v.bodies[id] = append(v.sent, packet), body
	if !s.carries() {
		return
	}
	s.w.carry(&s.client.out[s.node.place], false, func() {
		s.node.arrive(func() {
			if s.node.life != s.life || !v.arrive(&v.own, s.node, packet) {
				s.closeAfter(s.w.Weather.Link.draw(s.w), errReset) // a rebuff says no more
			}
		})
	})
}

// Replay has all that the wallet has sent so far arrive at a node again, now. The answers go to nobody.
func (v *Visit) Replay(n *Node) {
	n.arrive(func() { v.arrive(new(arrival), n, bytes.Join(v.sent, nil)) })
}

// Node returns the one that the wallet dialled.
func (v *Visit) Node() *Node { return v.socket.node }

// arrive reports whether the stream goes on.
func (v *Visit) arrive(a *arrival, n *Node, data []byte) bool {
	way, now := n.door()
	if a.host == nil {
		a.doorway, a.host = way, way.Host()
	}
	a.ended = a.ended || a.doorway != way
	for data = bytes.Clone(data); len(data) > 0 && !a.ended; {
		plain, used, err := a.host.Open(data, now)
		if errors.Is(err, door.ErrRebuffed) {
			n.w.Counts["visit rebuffed"]++
		}
		data, a.ended = data[used:], err != nil
		if plain != nil {
			v.take(a, n, binary.BigEndian.Uint64(plain), now)
		}
	}
	return !a.ended
}

func (v *Visit) take(a *arrival, n *Node, id uint64, now door.Time) {
	s := v.socket
	if v.taken[id] {
		oracle.Fail("taken twice", "node %v has taken request %d of a visit, which had arrived before", n, id)
	}
	v.taken[id] = true
	switch {
	case a != &v.own && id == 0:
		n.w.Counts["copy of a visit let in"]++
	case a != &v.own:
		s.w.NewClient(s.Key).Call(n, v.bodies[id])
	case id != 0:
		s.request(id, v.bodies[id])
	default:
		greeting := a.host.Greet(new(door.Checked), now)
		s.w.carry(&s.client.in[n.place], false, func() { s.tell(func() { v.greeted(greeting) }) })
	}
}

func (v *Visit) greeted(greeting *door.Greeting) {
	s := v.socket
	v.known.Greeted(greeting, v.guest, format.Hash{}, s.w.Net, s.w.Net.Tenure(s.conn.Operator), s.Clock())
	s.Doors[s.conn.Operator] = v.known
	if s.open {
		s.conn.Heard(wire.Reply{Body: &wire.Welcome{}}, nil)
	} else {
		s.open = true
		s.conn.Opened()
	}
}
