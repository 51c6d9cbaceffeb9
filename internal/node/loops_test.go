package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/disk"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/placement"
)

// loopsBy gives each operator's nodes so many loops.
func loopsBy(counts ...int) func(*node.Config) {
	return func(c *node.Config) { c.Loops = counts[c.Network.OperatorOf(c.Key.Address())] }
}

var mixedLoops = loopsBy(4, 3, 2, 1, 2)

// inEveryLoop returns the files that match a pattern, in the folder of any loop.
func (m *machine) inEveryLoop(pattern string) (paths []string) {
	for k := range wire.MaxLoops {
		more, err := filepath.Glob(filepath.Join(disk.LoopFolder(m.Data, k), pattern))
		m.rig.ok(err)
		paths = append(paths, more...)
	}
	return paths
}

// table returns where a machine has last saved its operator's shards to be.
func (m *machine) table() (table placement.Holdings) {
	if data, err := files.ReadSummed(filepath.Join(m.Data, "placement")); err == nil {
		m.rig.ok(codec.Decode(data, &table))
	}
	return table
}

// awaitLoops returns once an operator's only node has dealt its shards evenly to so many loops, and has no other copy.
func (m *machine) awaitLoops(count int) {
	m.rig.Helper()
	want := placement.First(rigShards, 1)
	want.Split(0, count)
	m.rig.await("each loop holds its share", func() bool {
		table := m.table()
		for shard, held := range table {
			if held.Node != want[shard].Node || !held.Current {
				return false
			}
		}
		holding, err := m.admin().Holding(m.rig.Context())
		return table != nil && err == nil && holding.Shards == rigShards && m.admin().Ready(m.rig.Context()) == nil
	})
}

func TestNodesWithUnequalLoopsOutliveKills(t *testing.T) {
	r := newRig(t, oneEach, alone, mixedLoops)
	p := r.newPost()
	p.during(func() {
		for operator := range 5 {
			r.Stop(operator, (operator+1)%5)
			r.Restart(operator, (operator+1)%5)
			r.awaitVoting(operator, (operator+1)%5)
		}
	})
	p.expectAll(0, 1, 2, 3, 4)
	r.Stop(3, 4)
	for _, key := range p.keys {
		if consumed, want := r.consume(key), len(p.waiting[key.Address()]); consumed != want {
			t.Fatalf("consumed %d notes of %d", consumed, want)
		}
	}
}

// With two operators down there is nobody to catch up from, so the notes can only have come from the node's own disk.
func TestANodeKeepsItsDataWithMoreOrFewerLoops(t *testing.T) {
	r := newRig(t, oneEach, alone, loopsBy(1, 2, 2, 2, 2))
	p, m := r.newPost(), r.first(0)
	r.Stop(3, 4)
	for _, count := range []int{4, 2, 1, 3} {
		m.Stop()
		m.Loops = count
		m.Start()
		p.during(func() { m.awaitLoops(count) })
		p.expectAll(0)
	}
}

func TestAKillAmidTheMovesBetweenLoopsLosesNothing(t *testing.T) {
	r := newRig(t, oneEach, alone, loopsBy(1, 1, 1, 1, 1))
	p, m := r.newPost(), r.first(0)
	r.Stop(3, 4, 0)
	m.Loops = 4
	m.Start()
	r.await("a shard has moved", func() bool {
		return len(placement.Table(m.table()).Holders()) > 1
	})
	m.Stop()
	m.Loops = 3
	m.Start()
	m.awaitLoops(3)
	p.send()
	p.expectAll(0)
}

// Operators 0, 1 and 2 alone hold some notes. Then one loop of 2 forgets them, and would make a majority with 3 and 4.
func TestALoopThatForgotNeverVotes(t *testing.T) {
	for name, c := range map[string]struct {
		restored bool
		loops    int
	}{
		"lost":                   {loops: 3},
		"restored":               {loops: 3, restored: true},
		"lost, with fewer cores": {loops: 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneEach, alone, loopsBy(2, 1, 3, 2, 4))
			p, m, backup := r.newPost(), r.first(2), t.TempDir()
			folder := disk.LoopFolder(m.Data, 2)
			r.Stop(2, 3, 4)
			r.ok(os.CopyFS(backup, os.DirFS(folder)))
			r.Restart(2)
			p.send()
			r.Stop(0, 1, 2)
			r.ok(os.RemoveAll(folder))
			if c.restored {
				r.ok(os.CopyFS(folder, os.DirFS(backup)))
			}
			m.Loops = c.loops
			r.Restart(2, 3, 4)
			m.awaitLog(saysOld)
			p.expectNoMajorityAt(p.keyOnLoop(2, 3))
			r.Restart(0, 1)
			m.awaitLoops(c.loops)
			r.Stop(0, 1)
			p.send()
			p.expectAll(2, 3)
		})
	}
}

// keyOnLoop returns a new key whose mailbox starts out on one of the loops of an operator's only node.
func (r *rig) keyOnLoop(k, loops int) format.Key {
	table := placement.First(rigShards, 1)
	table.Split(0, loops)
	return r.keyIn(format.Shard(slices.Index(table.Homes(), wire.LoopNumber(0, k))))
}

// The peers remember who voted, and an empty node waits for those loops' word.
func TestAWipedNodeComesBackWithFewerLoops(t *testing.T) {
	for name, sizes := range map[string][]int{"alone": oneEach, "beside a sibling": {2, 1, 1, 1, 1}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, sizes, loopsBy(4, 2, 2, 2, 2), func(c *node.Config) {
				if sizes[0] == 1 {
					alone(c)
				}
			})
			p, m := r.newPost(), r.machines[0][sizes[0]-1]
			m.Stop()
			r.ok(os.RemoveAll(m.Data))
			m.Loops = 1
			m.Start()
			r.await("the node is ready", func() bool { return m.admin().Ready(r.Context()) == nil })
			p.expectRepaired(0)
		})
	}
}

func TestThreeDurableCountersResumeEveryLoop(t *testing.T) {
	r := newRig(t, oneEach, alone, mixedLoops, func(c *node.Config) { c.DurableCounter = t.TempDir() })
	p := r.newPost()
	r.Stop(0, 1, 2, 3, 4)
	for operator, count := range []int{2, 3, 4} { // one has fewer cores after the power cut, and one more
		r.ok(os.RemoveAll(r.first(operator).Runtime))
		r.first(operator).Loops = count
	}
	r.Restart(0, 1, 2)
	r.first(0).awaitLog("the durable counter matches after a reboot")
	p.send()
	for operator, count := range []int{2, 3, 4} {
		r.first(operator).awaitLoops(count)
	}
	p.expectAll(0, 1, 2)
}

func TestNodesWithSeveralLoopsJoinAndRetire(t *testing.T) {
	r := newRig(t, []int{2, 1, 1, 1, 1}, mixedLoops, func(c *node.Config) { c.Loops -= int(c.Index) })
	p := r.newPost()
	p.during(func() {
		r.add(0).Start()
		r.awaitPlacement(0, 0, 1, 2)
		r.first(0).retire()
		r.first(0).Stop()
		r.awaitPlacement(0, 1, 2)
	})
	p.expectRepaired(0)
}

func TestOneSendReachesEveryLoop(t *testing.T) {
	r := newRig(t, oneEach, alone, mixedLoops)
	p, l := r.newPost(), r.first(0).open()
	var notes []format.Note
	for _, key := range p.keys {
		notes = append(notes, r.note(key, 8))
		p.waiting[key.Address()] = append(p.waiting[key.Address()], notes[len(notes)-1].ID)
	}
	for len(notes) > 0 { // any that are turned away go again
		l.write(&wire.Requests{l.request(nil, &wire.Send{Notes: notes})})
		for left := len(notes); left > 0; {
			switch reply := l.next().(type) {
			case *wire.Receipts:
				left -= len(reply.Notes)
				notes = slices.DeleteFunc(notes, func(n format.Note) bool {
					return slices.ContainsFunc(reply.Notes, func(saved wire.Saved) bool { return saved.ID == n.ID })
				})
			case *wire.Problem:
				left -= len(reply.Notes)
			}
		}
	}
	p.expectAll(0, 3)
}

func TestALoopsFolderIsNoNode(t *testing.T) {
	r := newRig(t, oneEach, alone, mixedLoops)
	r.Stop(0)
	config := r.first(0).Config
	config.Data = disk.LoopFolder(config.Data, 1)
	if setting, err := config.Check(); setting != "data" || err == nil {
		t.Errorf("the check blames %q: %v", setting, err)
	}
	if err := node.Run(t.Context(), config); !errors.Is(err, host.ErrOthersDisk) || !strings.Contains(err.Error(), "loop 1 of node 0") {
		t.Errorf("the start ended with %v", err)
	}
	config.Data, config.Index = t.TempDir(), wire.LoopNumber(0, 1)
	if setting, err := config.Check(); setting != "index" || err == nil {
		t.Errorf("with the loop's own number, the check blames %q: %v", setting, err)
	}
}

func TestOneLoopsDamagedStoreIsReplacedAndThenDeleted(t *testing.T) {
	r := newRig(t, oneEach, alone, mixedLoops)
	p, m := r.newPost(), r.first(0)
	m.Stop()
	r.ok(os.WriteFile(filepath.Join(disk.LoopFolder(m.Data, 2), "store", "FORMAT"), []byte("garbled"), 0o600))
	m.Start()
	m.awaitLog(saysDamaged)
	p.expectRepaired(0) // which leaves too few others for the shards of the sound loops
	r.await("the damaged copy is deleted", func() bool { return m.damagedStores() == 0 })
	if times := strings.Count(m.Logged(), saysDamaged); times != 1 {
		t.Errorf("%d stores were set aside", times)
	}
}

func TestARestingLoopsDamagedStoreIsDeleted(t *testing.T) {
	r := newRig(t, oneEach, alone, mixedLoops)
	m := r.first(0)
	m.Stop()
	m.Loops = 1
	m.Start()
	m.awaitLoops(1)
	m.Stop()
	r.ok(os.WriteFile(filepath.Join(disk.LoopFolder(m.Data, 2), "store", "FORMAT"), []byte("garbled"), 0o600))
	m.Start()
	m.awaitLog(saysDamaged)
	r.await("the damaged copy is deleted", func() bool { return m.damagedStores() == 0 })
}

func TestShardsMoveToNewLoopsOnlyWhileThatLeavesRoomForNotes(t *testing.T) {
	p, m := newSmallRig(t, loopsBy(1, 1, 1, 1, 1))
	p.sendMiB(smallDiskMiB * 2 / 5)
	m.awaitFiled(smallDiskMiB * 2 / 5)
	m.Stop()
	m.Loops = 4
	m.Start()
	m.awaitLog("the disk has no room for more")
	if holders := placement.Table(m.table()).Holders(); len(holders) != 1 {
		t.Errorf("shards have moved to %v", holders)
	}
	m.disk.small.Store(nil)
	m.awaitLoops(4)
	p.expectRepaired(0)
}

func TestAnAddedLoopRaisesNoAlarmAboutTheDataFolder(t *testing.T) {
	m := newRig(t, oneEach, alone, loopsBy(1, 1, 1, 1, 1)).first(0)
	m.restartWith(func(c *node.Config) { c.Loops = 2 })
	if !m.logged("this loop had no folder") || m.logged("the data folder is empty") {
		t.Errorf("it logs:\n%s", m.Logged())
	}
}

// The peers have written to loops that never return. Those must not count as the slowest of their operator.
func TestLostLoopsHoldUpNoOtherOperator(t *testing.T) {
	r := newRig(t, oneEach, alone, loopsBy(1, 1, 1, 1, 4))
	m, lost := r.first(4), r.keyOnLoop(3, 4)
	via := r.connect(client.Options{Timeout: rigPatience, Via: []int{0}})
	send := func(size int) {
		t.Helper()
		if result := via.SendNotes(t.Context(), r.note(lost, size))[0]; result.Outcome != client.Saved {
			t.Fatalf("a note ended %v: %v", result.Outcome, result.Err)
		}
	}
	send(8)
	m.Stop()
	r.ok(os.RemoveAll(m.Data))
	send(200 << 10) // more than the lost loop's credit
	m.Loops = 1
	m.Start()
	r.await("the node is ready", func() bool {
		send(8)
		return m.admin().Ready(r.Context()) == nil
	})
	r.Stop(2, 3)
	left := 100 // a jammed operator still lets a write through now and then
	r.await("writes flow", func() bool {
		send(8)
		left--
		return left == 0
	})
}

func TestANodeWithFewFilesHasRoomForPeersWithManyLoops(t *testing.T) {
	r := newRig(t, oneEach, alone, loopsBy(1, 8, 8, 8, 8), func(c *node.Config) {
		if c.Loops == 1 {
			c.Files = 256
		}
	})
	p, m := r.newPost(), r.first(0)
	r.Stop(1, 2)
	p.send()
	p.expectAll(0)

	const warning = "too few open files"
	if m.logged(warning) {
		t.Fatal("it shut a peer out")
	}
	more := uint32(0)
	r.await("the node names the limit that turns further nodes away", func() bool {
		more++
		if l, err := m.dial(tlsKey(r.Keys[1])); err == nil {
			l.write(new(r.hello(nil, &wire.Peer{NodeID: wire.NodeID{Operator: 1, Index: more}})))
		}
		return m.logged(warning)
	})
}
