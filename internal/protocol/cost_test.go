package protocol_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/store"
)

// These benchmarks measure the one part of a node that cannot use more cores: its loop.
// Five Cores run on real stores, round by round, and only the time inside them counts.
// Each reports that time for one operation, as the mean of the five.

const (
	roundEvery = 2500 * time.Microsecond
	shards     = 1024
)

type node struct {
	*protocol.Core
	store *store.Store
	id    wire.NodeID
	input []func()
}

type rig struct {
	*testing.B
	world   *sim.World // for its network, keys and notes
	nodes   []*node
	now     time.Duration
	busy    time.Duration
	blind   bool // nothing is read ahead, as on a node with few cores
	calls   uint64
	waiting map[uint64]func(codec.Value)
}

func newRig(b *testing.B) *rig { return newRigOf(b, 5) }

func newRigOf(b *testing.B, operators int) *rig {
	r := &rig{B: b, world: sim.New(sim.Config{Operators: operators, Shards: shards}), waiting: map[uint64]func(codec.Value){}}
	all := make([]format.Shard, shards)
	for i := range all {
		all[i] = format.Shard(i)
	}
	for operator := range r.world.Operators {
		disk, err := store.Open(b.TempDir())
		r.must(err)
		b.Cleanup(func() { r.must(disk.Close()) })
		n := &node{store: disk, id: wire.NodeID{Operator: uint8(operator)}}
		cfg := protocol.Config{
			Network: r.world.Net, Key: r.world.Node(operator, 0).Key(), Self: n.id, Disk: disk, Rand: rand.New(rand.NewPCG(1, uint64(operator))),
		}
		founding, err := protocol.Found(cfg, all)
		r.must(err)
		cfg.WriteCounter = &founding.Stamp
		n.Core, err = protocol.Start(cfg)
		r.must(err)
		r.nodes = append(r.nodes, n)
	}
	return r
}

func (r *rig) must(err error) {
	if err != nil {
		r.Fatal(err)
	}
}

// call has a node take a call in the next round.
func (r *rig) call(n *node, key format.Address, body codec.Value, then func(codec.Value)) {
	r.calls++
	call := &wire.Call{Conn: 1, ID: r.calls, Key: &key, Body: body}
	r.waiting[call.ID] = then
	r.foresee(n, &key, body)
	n.input = append(n.input, func() { n.Call(call) })
}

// foresee does what other goroutines do for the loop.
func (r *rig) foresee(n *node, key *format.Address, body codec.Value) {
	if r.blind {
		return
	}
	n.store.Foresee(func(reader kv.Reader) { n.Foresee(&host.Foresight{Net: r.world.Net, Reader: reader}, key, body) })
}

func (r *rig) anyNode() *node { return r.nodes[r.world.Rand.IntN(len(r.nodes))] }

func (r *rig) round() {
	r.now += roundEvery
	r.world.Now = r.now
	for _, n := range r.nodes {
		began := time.Now()
		round, writes := n.turn(r.now)
		r.busy += time.Since(began)
		r.must(writes.Sync())
		r.post(n, round.Mail)
		r.post(n, n.Urgent())
	}
}

func (n *node) turn(now time.Duration) (host.Round, store.Round) {
	n.Advance(now)
	n.Synced()
	for _, take := range n.input {
		take()
	}
	n.input = nil
	round := n.Close()
	return round, n.store.Seal()
}

func (r *rig) post(from *node, mail host.Mail) {
	for _, letter := range mail.Peers {
		e, to := new(wire.Envelope), r.nodes[letter.To.Operator]
		r.must(codec.Decode(codec.Encode(letter.Envelope), e))
		r.must(e.Check(r.world.Net, from.id.Operator))
		for _, m := range e.Messages {
			r.foresee(to, nil, m.Body)
		}
		to.input = append(to.input, func() { to.Receive(from.id, e) })
	}
	for _, a := range mail.Answers {
		if problem, failed := a.Body.(*wire.Problem); failed {
			r.Fatal(problem)
		}
		then := r.waiting[a.ID]
		delete(r.waiting, a.ID)
		if then != nil {
			then(a.Body)
		}
	}
}

// run starts so many operations in each round, and then lets all that follows from them finish.
func (r *rig) run(perRound int, start func(count int)) {
	for left := r.N; left > 0; left -= perRound {
		start(min(left, perRound))
		r.round()
	}
	for range 3 * time.Second / roundEvery {
		r.round()
	}
	r.ReportMetric(float64(r.busy)/float64(r.N*len(r.nodes)), "ns/op")
}

func (r *rig) anyAddress() (a format.Address) {
	for i := 0; i < len(a); i += 8 {
		binary.BigEndian.PutUint64(a[i:], r.world.Rand.Uint64())
	}
	return a
}

func (r *rig) newWriter() *sim.Writer {
	return &sim.Writer{Client: r.world.NewClient(r.world.NewKey()), NoteSize: 384}
}

func (r *rig) submit(n *node, w *sim.Writer, t *format.Transition) {
	r.call(n, w.Address, &wire.Submit{Claim: w.Claim, Transition: t}, nil)
}

func BenchmarkEmptyPoll(b *testing.B) {
	r := newRig(b)
	r.run(60, func(count int) {
		for range count {
			r.call(r.anyNode(), r.anyAddress(), &wire.Fetch{}, nil)
		}
	})
}

func BenchmarkPaymentToAnAbsentWallet(b *testing.B) {
	r := newRig(b)
	desk := r.newWriter()
	r.run(100, func(count int) {
		wallets := make([]format.Address, count)
		for i := range wallets {
			wallets[i] = r.anyAddress()
		}
		r.submit(r.nodes[0], desk, desk.Next(nil, wallets...))
	})
}

// A wallet gets a note, and then claims its chain, fetches the note and consumes it.
func BenchmarkWalletCollects(b *testing.B) {
	r := newRig(b)
	r.run(10, func(count int) {
		for range count {
			n, w := r.anyNode(), r.newWriter()
			w.Claim.Counter = 1
			consume := func(page codec.Value) { r.submit(n, w, w.Next(page.(*wire.Page).Runs)) }
			fetch := func(codec.Value) { r.call(n, w.Address, &wire.Fetch{}, consume) }
			claim := func(codec.Value) { r.call(n, w.Address, &wire.Claim{Claim: w.Claim}, fetch) }
			r.call(n, w.Address, &wire.Send{Notes: []format.Note{r.world.NewNote(w.Address, 384)}}, claim)
		}
	})
}

// Sixty desks follow their mailboxes, and consume each page as it comes.
func BenchmarkNoteToADesk(b *testing.B) {
	r := newRig(b)
	desks := make([]*sim.Writer, 60)
	for i := range desks {
		desks[i] = r.newWriter()
		r.follow(r.nodes[i%len(r.nodes)], desks[i], wire.Cursor{})
	}
	r.run(100, func(count int) {
		for range count {
			to := desks[r.world.Rand.IntN(len(desks))].Address
			r.call(r.anyNode(), to, &wire.Send{Notes: []format.Note{r.world.NewNote(to, 384)}}, nil)
		}
	})
}

func (r *rig) follow(n *node, desk *sim.Writer, cursor wire.Cursor) {
	r.call(n, desk.Address, &wire.Fetch{Cursor: cursor, Wait: true}, func(reply codec.Value) {
		page := reply.(*wire.Page)
		if len(page.Runs) > 0 {
			r.submit(n, desk, desk.Next(page.Runs))
		}
		r.follow(n, desk, page.Cursor)
	})
}
