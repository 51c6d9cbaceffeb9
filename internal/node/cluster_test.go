package node_test

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/protocol/placement"
)

func shortGrace(c *node.Config) { c.Grace = time.Second }

// awaitPlacement returns once exactly these nodes hold an operator's shards, each its share.
func (r *rig) awaitPlacement(operator int, indexes ...uint32) {
	r.Helper()
	homes := placement.Spread(rigShards, indexes)
	for _, index := range indexes {
		share := len(slices.DeleteFunc(slices.Clone(homes), func(home uint32) bool { return home != index }))
		r.await("a node holds its share", func() bool {
			control := r.machines[operator][index].admin()
			holding, err := control.Holding(r.Context())
			return err == nil && holding.Shards == share && control.Ready(r.Context()) == nil
		})
	}
	r.awaitVoting(operator)
}

func (m *machine) retire() {
	m.rig.Helper()
	m.rig.await("the node is safe to stop", func() bool {
		holding, err := m.admin().Retire(m.rig.Context())
		return err == nil && holding.SafeToStop
	})
}

// keyOn returns the key of a mailbox that starts out on one of an operator's first nodes.
func (p *post) keyOn(index uint32, nodes int) format.Key {
	return p.keys[slices.Index(placement.First(rigShards, nodes).Homes(), index)]
}

// unusedKeyOn is keyOn for a mailbox that nothing was sent to. In any other, a hedge's late copy could wake a fetch.
func (p *post) unusedKeyOn(index uint32, nodes int) format.Key {
	return p.keyIn(p.net.ShardOf(p.keyOn(index, nodes).Address()))
}

func TestGrowAndShrinkUnderLoad(t *testing.T) {
	r := newRig(t, oneEach)
	p := r.newPost()
	if _, err := r.first(0).admin().Retire(t.Context()); err == nil {
		t.Fatal("an operator's only node retired")
	}
	p.during(func() {
		r.add(0).Start()
		r.add(0).Start()
		r.awaitPlacement(0, 0, 1, 2)
		r.machines[0][1].retire()
		r.machines[0][1].Stop()
		r.ok(os.RemoveAll(r.machines[0][1].Data))
		r.awaitPlacement(0, 0, 2)
	})
	p.expectRepaired(0)
}

// With two operators down there is nobody to catch up from, so only planned moves can work.
func TestABareMajorityRebalancesAtOnce(t *testing.T) {
	r := newRig(t, oneEach)
	p := r.newPost()
	r.Stop(3, 4)
	p.during(func() {
		for operator := range 3 {
			r.add(operator).Start()
		}
		for operator := range 3 {
			r.awaitPlacement(operator, 0, 1)
		}
		for operator := range 3 {
			r.first(operator).retire()
		}
	})
	p.expectAll(0, 1, 2)
}

func TestOperatorsOfUnequalSize(t *testing.T) {
	r := newRig(t, []int{1, 2, 3, 4, 6})
	p := r.newPost()
	p.expectAll(0, 1, 2, 3, 4)
	r.Stop(0, 1)
	p.send()
	for _, key := range p.keys {
		if consumed := r.consume(key); consumed != 2 {
			t.Fatalf("consumed %d notes of 2", consumed)
		}
	}
	r.Restart(0, 1)
	clear(p.waiting)
	p.expectAll(0, 1)
}

func TestLostSeedIsReplaced(t *testing.T) {
	r := newRig(t, []int{3, 1, 1, 1, 1}, shortGrace)
	p := r.newPost()
	p.during(func() {
		r.first(0).Stop()
		r.awaitPlacement(0, 1, 2)
	})
	p.expectRepaired(0)

	// Both were told only of node 0, and a restart forgets all gossip.
	rest := r.machines[0][1:]
	for _, m := range rest {
		m.Stop()
	}
	for _, m := range rest {
		m.Grace = time.Hour
		m.Start()
	}
	r.awaitPlacement(0, 1, 2)
	p.expectAll(0)
}

func TestReplacedNodeComesBack(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1}, shortGrace)
	p, m := r.newPost(), r.machines[0][1]
	p.during(func() {
		m.Stop()
		r.awaitPlacement(0, 0)
		m.Start()
		r.awaitPlacement(0, 0, 1)
	})
	p.expectRepaired(0)
}

func TestStatusKnowsOfAWipedSibling(t *testing.T) {
	r := newRig(t, []int{3, 1, 1, 1, 1})
	p, m := r.newPost(), r.machines[0][2]
	r.Stop(1, 2) // so that it cannot catch up
	m.Stop()
	r.ok(os.RemoveAll(m.Data))
	m.Start()
	m.awaitLog("serving")
	for range 10 {
		if r.status(0).Voting {
			t.Fatal("an operator with an empty node is said to vote")
		}
	}
	r.Restart(1, 2)
	p.expectRepaired(0)
}

// waitFor sends a fetch that the mailbox's node holds open, and returns once it is there.
func (l *line) waitFor(key format.Key) {
	l.Helper()
	page := as[*wire.Page](l.rig, l.insist(l.login(key), &wire.Fetch{}))
	l.write(&wire.Requests{l.request(l.login(key), &wire.Fetch{Cursor: page.Cursor, Wait: true})})
	as[*wire.Fate](l.rig, l.insist(nil, &wire.Lookup{Mailbox: key.Address()}))
}

func TestCallsForADeadSiblingAreDeclined(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1})
	p, l, m := r.newPost(), r.first(0).open(), r.machines[0][1]
	key := p.unusedKeyOn(1, 2)
	l.waitFor(key)
	m.Stop()
	r.refused(l.next(), wire.NotReady, "is down")
	r.refused(l.call(nil, &wire.Lookup{Mailbox: key.Address()}), wire.NotReady, "is down")
	r.await("the operator knows", func() bool { return !r.status(0).Voting })
	r.refused(l.call(nil, &wire.Send{Notes: []format.Note{r.note(key, 8)}}), wire.NotReady, "is down")
	m.Start()
	p.expectAll(0)
}

func TestAWriteThatASiblingTookWithItIsInDoubt(t *testing.T) {
	shareCores(t)
	r := startRig(t, []int{2, 1, 1, 1, 1}, func(c *node.Config) {
		if c.Index == 1 { // so its answers never leave
			c.Dial = func(context.Context, int, string) (net.Conn, error) { return nil, errors.New("cut off") }
		}
	})
	// Operator 0 rightly stops saying that it votes, once a sibling has been silent for a while.
	for _, m := range r.machines[0] {
		m.awaitLog("msg=voting")
	}
	r.awaitVoting(1, 2, 3, 4)
	noteOn := func(index uint32) format.Note {
		return r.note(r.keyIn(format.Shard(slices.Index(placement.First(rigShards, 2).Homes(), index))), 8)
	}
	l, note := r.first(0).open(), noteOn(1)
	var reply codec.Value
	// Node 0 forwards only while it is in touch with a majority, and not just after it dialled node 1 too early.
	// It forwards one call at most, since node 1 is then known to hang.
	r.await("node 0 forwards the note", func() bool {
		as[*wire.Receipts](r, l.send(noteOn(0)))
		reply = l.call(nil, &wire.Send{Notes: []format.Note{note}})
		return as[*wire.Problem](r, reply).Reason != wire.NotReady
	})
	r.refused(reply, wire.InDoubt, "is down")
	if !slices.Equal(as[*wire.Problem](r, reply).Notes, []format.NoteID{note.ID}) {
		t.Fatal("the doubt does not name the note")
	}
}

func TestAWaitingFetchEndsWhenItsShardMoves(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1})
	p, m := r.newPost(), r.machines[0][1]
	l, key := m.open(), p.unusedKeyOn(1, 2)
	_, err := m.admin().Retire(t.Context())
	r.ok(err)
	l.waitFor(key)
	for reply := l.next(); ; reply = l.next() {
		page, timedOut := reply.(*wire.Page)
		if !timedOut {
			r.refused(reply, wire.NotReady, "")
			return
		}
		if holding, _ := m.admin().Holding(t.Context()); holding.SafeToStop {
			t.Fatal("the fetch outlasted the move")
		}
		l.write(&wire.Requests{l.request(l.login(key), &wire.Fetch{Cursor: page.Cursor, Wait: true})})
	}
}

// Operator 1's node 0 is up and votes in its own shards, but operator 0 cannot learn that it is not the home of all.
func TestAPeerCountsOnlyInItsOwnShards(t *testing.T) {
	r := newRig(t, []int{1, 2, 1, 1, 1})
	p := r.newPost()
	r.Stop(0, 1, 3, 4)
	lost := r.first(1)
	r.ok(os.Remove(lost.Data + "/placement")) // nor can anyone tell it where the rest are
	lost.Start()
	r.Restart(0)
	l := r.first(0).open()
	as[*wire.Receipts](r, l.send(r.note(p.keyOn(0, 2), 8)))
	r.refused(l.call(nil, &wire.Send{Notes: []format.Note{r.note(p.keyOn(1, 2), 8)}}), wire.NoMajority, "")
}

func TestASecondNodeWithTheSameNumberWaits(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1})
	p, twin := r.newPost(), r.add(0)
	twin.Index = 1
	twin.Start()
	twin.awaitLog("has the same index")
	p.expectRepaired(0)
	r.Restart(1, 2)
	r.machines[0][1].Stop()
	twin.awaitLog("msg=voting")
	p.expectRepaired(0)
}

func TestStatusDoubtsASiblingThatDroppedItsConnectionAndIsSilent(t *testing.T) {
	r := newRig(t, []int{3, 1, 1, 1, 1})
	for range 30 { // so that it has answered each seed
		r.awaitVoting(0)
	}
	m := r.machines[0][2]
	m.Stop()
	silent, err := net.Listen("tcp", m.Listen) // so that dialling it does not fail
	r.ok(err)
	r.await("the operator is said not to vote", func() bool { return !r.status(0).Voting })
	for range 5 {
		if r.status(0).Voting {
			t.Fatal("an operator with a silent node is said to vote")
		}
	}
	r.ok(silent.Close())
	m.Start()
	r.awaitVoting(0)
}

// A lateConn holds back each write while late is set.
type lateConn struct {
	*net.TCPConn
	late  *atomic.Bool
	since time.Time // when the write that waits was first tried
}

const lateBy = 400 * time.Millisecond // longer than a status waits for a sibling

func (c *lateConn) Write(p []byte) (int, error) {
	if c.late.Load() {
		time.Sleep(lateBy)
	}
	return c.TCPConn.Write(p)
}

// Held implements transport.Faulty.
func (c *lateConn) Held(writing bool) bool {
	if !writing || !c.late.Load() {
		return false
	}
	if c.since.IsZero() {
		c.since = time.Now()
	}
	if time.Since(c.since) < lateBy {
		return true
	}
	c.since = time.Time{}
	return false
}

func TestStatusCountsASiblingWhoseReportsAreAllLate(t *testing.T) {
	var late atomic.Bool
	r := newRig(t, []int{3, 1, 1, 1, 1}, func(c *node.Config) {
		if c.Index == 2 {
			c.Dial = func(ctx context.Context, _ int, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				tcp, _ := conn.(*net.TCPConn)
				return &lateConn{TCPConn: tcp, late: &late}, err
			}
		}
	})
	late.Store(true)
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(50 * time.Millisecond) { // past the limit on silence, at each seed
		r.status(0)
	}
	r.awaitVoting(0)
	late.Store(false)
}
