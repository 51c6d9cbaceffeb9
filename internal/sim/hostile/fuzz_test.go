package hostile

import (
	"flag"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

var seeds = flag.Uint64("seeds", 20, "how many histories to play")

// FuzzCheckedInput plays an honest history, and then repeats its messages and calls
// with fields changed. Lies may break the promises, but must never crash a node.
func FuzzCheckedInput(f *testing.F) {
	for seed := range *seeds {
		f.Add(seed)
	}
	f.Add(uint64(204)) // a node gives a note another entry
	f.Fuzz(func(t *testing.T, seed uint64) {
		z := record(t, seed)
		for range 1500 {
			if z.rand.IntN(3) == 0 {
				z.call()
			} else {
				z.lie()
			}
			z.step()
		}
	})
}

type request struct {
	writer *sim.Writer
	body   codec.Value
}

// A fuzzer drives the cores itself, since the simulator's oracle would rightly object to lies.
type fuzzer struct {
	*scene.Scene
	rand     *rand.Rand
	packets  map[reflect.Type][]sim.Packet
	kinds    []reflect.Type
	requests []request
	now      time.Duration
}

func record(t *testing.T, seed uint64) *fuzzer {
	s := scene.New(t, sim.Config{Seed: seed, Nodes: 2})
	z := &fuzzer{Scene: s, rand: rand.New(rand.NewPCG(seed, 3)), packets: map[reflect.Type][]sim.Packet{}}
	s.Hold(func(p sim.Packet) bool {
		z.keep(p)
		return false
	})
	desks := s.Desks(3)
	for i := range 12 {
		n, w := s.N[i%4], desks[i%3]
		s.Save(n, w.Address)
		s.Commit(n, w, w.Next(s.Fetch(n, w.Client), desks[0].Address, desks[1].Address))
		s.Root(n, w)
		s.Save(n, w.Address)
	}
	s.N[4].Wipe()
	s.N[4].Start()
	s.Converge()
	for _, w := range desks {
		note := s.NewNote(w.Address, 0)
		for _, body := range []codec.Value{
			&wire.Send{Notes: []format.Note{note}}, &wire.Fetch{}, &wire.Claim{}, &wire.Lookup{Mailbox: w.Address, Note: note.ID},
			&wire.ReadChain{Partition: w.Address, From: 1, Changes: true}, &wire.ReadRoot{Account: *w.Account},
			&wire.Submit{Transition: w.Next(s.Fetch(s.N[0], w.Client), w.Address)}, &wire.Submit{Transition: w.Next(nil, w.Address)},
		} {
			z.requests = append(z.requests, request{w, body})
		}
	}
	for _, n := range s.All() {
		n.Core.OnRewrite(func([]format.Note) {}) // the oracle knows none of the notes that follow
	}
	z.now = s.Now
	return z
}

func (z *fuzzer) keep(p sim.Packet) {
	kind := reflect.TypeOf(p.Body)
	if z.packets[kind] == nil {
		z.kinds = append(z.kinds, kind)
	}
	z.packets[kind] = append(z.packets[kind], p)
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

// recode copies a value through its encoding, as the network does.
func recode(from, to codec.Value) bool { return codec.Decode(codec.Encode(from), to) == nil }

// fields lists the numbers, flags, names and lists in v.
func fields(v reflect.Value) (found []reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if !v.IsNil() {
			found = fields(v.Elem())
		}
	case reflect.Struct:
		for _, field := range v.Fields() {
			found = append(found, fields(field)...)
		}
	case reflect.Slice:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			found = append(found, fields(v.Index(i))...)
		}
		fallthrough
	default:
		if v.CanSet() {
			found = append(found, v)
		}
	}
	return found
}

func (z *fuzzer) spoil(body codec.Value) {
	all := fields(reflect.ValueOf(body))
	for n := z.rand.IntN(3); n > 0 && len(all) > 0; n-- {
		switch v := pick(z.rand, all); {
		case v.CanUint():
			v.SetUint(pick(z.rand, []uint64{0, 1, v.Uint() - 1, v.Uint() + 1, z.rand.Uint64N(16), 1 << 62, math.MaxUint64 - 1, math.MaxUint64}))
		case v.Kind() == reflect.Bool:
			v.SetBool(!v.Bool())
		case v.Kind() == reflect.Slice && z.rand.IntN(2) == 0:
			v.Set(reflect.AppendSlice(v, v))
		case v.Kind() == reflect.Slice:
			v.SetLen(z.rand.IntN(v.Len() + 1))
		default:
			v.SetZero()
		}
	}
}

func (z *fuzzer) call() {
	r := pick(z.rand, z.requests)
	var spoiled, received wire.Request
	recode(&wire.Request{Body: r.body}, &spoiled)
	z.spoil(spoiled.Body)
	if m, ok := spoiled.Body.(*wire.Submit); ok {
		m.Transition.Sign(z.Net, r.writer.Key)
	}
	if recode(&spoiled, &received) && wire.Check(z.Net, received.Body) == nil {
		pick(z.rand, z.All()).Core.Call(&wire.Call{Conn: 1, ID: z.rand.Uint64(), Key: &r.writer.Address, Body: received.Body})
	}
}

func (z *fuzzer) lie() {
	p := pick(z.rand, z.packets[pick(z.rand, z.kinds)])
	var m wire.Message
	if !recode(&p.Message, &m) {
		return
	}
	if s := p.To.Replica(m.Shard); s != nil && len(m.Epochs) > 0 { // or most would be dropped as old
		m.Epochs = slices.Clone(s.Epochs())
	}
	z.spoil(m.Body)
	z.deliver(p.From, p.To, &wire.Envelope{Messages: []wire.Message{m}})
}

func (z *fuzzer) deliver(from, to *sim.Node, e *wire.Envelope) {
	if received := new(wire.Envelope); recode(e, received) && received.Check(z.Net, from.ID.Operator) == nil {
		to.Core.Receive(from.ID, received)
	}
}

func (z *fuzzer) post(from *sim.Node, mail host.Mail) {
	for _, letter := range mail.Peers {
		to := z.Node(int(letter.To.Operator), int(letter.To.Index))
		for _, m := range letter.Envelope.Messages {
			z.keep(sim.Packet{From: from, To: to, Message: m})
		}
		z.deliver(from, to, letter.Envelope)
	}
}

// step gives every node a round.
func (z *fuzzer) step() {
	z.now += 4 * time.Millisecond
	for _, n := range z.All() {
		n.Core.Synced()
		n.Core.Advance(z.now)
		z.post(n, n.Core.Urgent())
		if n.Core.Pending() {
			z.post(n, n.Core.Close().Mail)
		}
	}
}
