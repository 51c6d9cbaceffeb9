package node_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
)

const (
	smallDiskMiB = 96
	saysFull     = "the disk is full"
)

// newSmallRig gives operator 0 a disk of smallDiskMiB.
func newSmallRig(t *testing.T, changes ...func(*node.Config)) (*post, *machine) {
	r := newSoleRig(t, oneEach, append(changes, alone)...)
	m := r.first(0)
	r.Stop(0)
	m.disk.small.Store(&smallDisk{m.Data, smallDiskMiB << 20})
	r.Restart(0)
	r.awaitVoting(0)
	return r.newPost(), m
}

// sendMiB saves so much, spread over the post's mailboxes.
func (p *post) sendMiB(count int) {
	for range count {
		var notes []format.Note
		for _, key := range p.keys {
			note := p.note(key, 1<<20/len(p.keys))
			notes, p.waiting[note.To] = append(notes, note), append(p.waiting[note.To], note.ID)
		}
		for _, result := range p.client.SendNotes(p.Context(), notes...) {
			p.ok(result.Err)
		}
	}
}

func (m *machine) awaitFiled(mib uint64) {
	m.rig.await("the notes are in segments", func() bool {
		left := mib << 20
		for _, segments := range m.inEveryLoop(filepath.Join("store", "segments")) {
			left = (&smallDisk{segments, left}).free()
		}
		return left == 0
	})
}

func (m *machine) damagedStores() int {
	return len(m.inEveryLoop("damaged-*"))
}

func TestNotesStopAtTheFloorAndConsumingFreesTheDisk(t *testing.T) {
	p, m := newSmallRig(t)
	m.Stop() // so that they all come at once
	p.sendMiB(smallDiskMiB * 5 / 4)
	m.Start()
	m.awaitLog(`"free space changed" takes_new_notes=false`)
	for _, key := range p.keys {
		p.consume(key)
	}
	clear(p.waiting)
	p.await("the room is back", func() bool { return m.disk.small.Load().free() > smallDiskMiB<<20/2 })
	p.expectRepaired(0)
	if m.logged(saysFull) {
		t.Error("the node ran out of room")
	}
}

func TestACatchUpFitsTheDiskThatHeldItsData(t *testing.T) {
	p, m := newSmallRig(t)
	m.Stop()
	p.ok(os.RemoveAll(m.Data))
	p.sendMiB(smallDiskMiB * 2 / 3)
	m.Start()
	p.expectRepaired(0)
	if m.logged(saysFull) {
		t.Error("the node ran out of room")
	}
}

func TestADamagedStoreMakesWayOnlyForACopyThatCanBeWhole(t *testing.T) {
	p, m := newSmallRig(t)
	p.sendMiB(smallDiskMiB * 3 / 5)
	m.awaitFiled(smallDiskMiB * 3 / 5)
	p.Stop(0, 3, 4)
	for _, path := range m.inEveryLoop(filepath.Join("store", "FORMAT")) {
		p.ok(os.WriteFile(path, []byte("garbled"), 0o600))
	}
	other, free := filepath.Join(m.Data, "other"), m.disk.small.Load().free()
	p.ok(os.WriteFile(other, make([]byte, free-min(free, smallDiskMiB<<20/6)), 0o600)) // the disk is low from the start
	m.Start()
	m.awaitLog(saysDamaged)
	p.expectNoMajority()
	if m.damagedStores() != m.Loops {
		t.Fatal("the damaged store was deleted while only two others voted")
	}
	p.ok(os.Remove(other))
	p.Restart(3, 4)
	p.expectRepaired(0)
}

func TestANodeThatRanOutOfRoomStartsAgainBelowItsFloor(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p, m := r.newPost(), r.first(0)
	p.during(func() {
		m.disk.free.Store(0)
		m.awaitLog(saysFull)
	})
	m.ClearLog()
	m.disk.free.Store(gib / 2)
	m.awaitLog("serving")
	r.Stop(1, 2)
	for _, key := range p.keys {
		if consumed := r.consume(key); consumed != len(p.waiting[key.Address()]) {
			t.Fatalf("consumed %d notes of %d", consumed, len(p.waiting[key.Address()]))
		}
	}
}

func TestAnUnreadableBlockIsDamage(t *testing.T) {
	for _, suffix := range []string{".seg", ".sst", ".log"} {
		t.Run(suffix, func(t *testing.T) {
			r := newRig(t, oneEach, alone, func(config *node.Config) { config.ScrubEvery = 100 * time.Millisecond })
			p, m := r.newPost(), r.first(0)
			p.during(func() {
				m.Stop() // or a checkpoint could delete the file before it is read again
				m.disk.unreadable.Store(&badBlocks{suffix: suffix, last: func() bool { return !m.logged(saysDamaged) }})
				m.Start()
				r.await("the node meets the block", func() bool { return m.logged(saysDamaged) || !m.Running() })
			})
			if !m.Running() {
				t.Fatal("the node ended with", m.Err())
			}
			p.expectRepaired(0)
		})
	}
}

// Its folders can still be listed, as they can from the kernel's cache.
func TestADiskThatFailsAsAWholeGivesUpNoData(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p, m := r.newPost(), r.first(0)
	m.Stop()
	m.disk.unreadable.Store(&badBlocks{last: func() bool { return !m.logged(saysDamaged) }})
	m.Start()
	r.await("the node meets the failure", func() bool { return m.logged(saysDamaged) || !m.Running() })
	if m.logged(saysDamaged) {
		t.Fatal("the store was set aside")
	}
	m.disk.unreadable.Store(nil)
	m.Start()
	p.expectRepaired(0)
}

func TestAReadThatFailsOnceGivesUpNoData(t *testing.T) {
	r := newRig(t, oneEach, alone, func(config *node.Config) { config.ScrubEvery = 100 * time.Millisecond })
	p, m := r.newPost(), r.first(0)
	var failed atomic.Bool
	m.disk.unreadable.Store(&badBlocks{suffix: ".seg", last: func() bool { return !failed.Swap(true) }})
	r.await("the node ends", func() bool { return !m.Running() })
	if m.damagedStores() > 0 {
		t.Error("the store was set aside")
	}
	m.Start()
	p.expectRepaired(0)
}
