package node_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
)

const (
	saysOld      = "older than what this machine saved"
	saysUnproven = "the write counter is gone"
	saysDamaged  = "the data is damaged"
)

// expectNoMajority checks that for some seconds nobody saves a note or serves a mailbox.
func (p *post) expectNoMajority() {
	p.Helper()
	p.expectNoMajorityAt(p.keys[0])
}

// expectNoMajorityAt is expectNoMajority for the shard of one mailbox.
func (p *post) expectNoMajorityAt(key format.Key) {
	p.Helper()
	hasty := p.connect(client.Options{Timeout: time.Second})
	if result := hasty.SendNotes(p.Context(), p.note(p.keyIn(p.net.ShardOf(key.Address())), 8))[0]; result.Outcome == client.Saved {
		p.Fatal("a note was saved")
	}
	for _, err := range hasty.Inbox(p.Context(), key) {
		if err != nil {
			return
		}
	}
	p.Fatal("a mailbox was served")
}

// expectRepaired checks that an operator votes again, and delivers every note.
func (p *post) expectRepaired(operator int) {
	p.Helper()
	p.awaitVoting(operator)
	p.Stop((operator+1)%5, (operator+2)%5) // so that nothing works without its vote
	p.send()
	p.expectAll(operator)
}

func TestFailedSyncStopsTheNode(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p, m := r.newPost(), r.first(2)
	r.Stop(3, 4)
	m.disk.syncFails.Store(true)
	hasty := r.connect(client.Options{Timeout: time.Second})
	r.await("the node stops", func() bool {
		if hasty.SendNotes(t.Context(), r.note(format.GenerateKey(), 8))[0].Outcome == client.Saved {
			t.Fatal("a note was acknowledged that only two operators had synced")
		}
		return !m.Running()
	})
	if !errors.Is(m.Err(), syscall.EIO) {
		t.Fatalf("the node ended with %v", m.Err())
	}
	m.disk.syncFails.Store(false)
	r.Restart(2, 3, 4)
	m.awaitLog(saysUnproven)
	p.expectRepaired(2)
}

func TestFailedSyncAtTheStartCountsAsAPowerCut(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p, m := r.newPost(), r.first(2)
	r.Stop(2, 3, 4)
	m.disk.syncFails.Store(true)
	if err := node.Run(t.Context(), m.Config); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the start ended with %v", err)
	}
	m.disk.syncFails.Store(false)
	r.Restart(2)
	p.expectNoMajorityAt(p.keyOnLoop(0, m.Loops)) // the start opened no other
	r.Restart(3, 4)
	p.expectRepaired(2)
}

func TestAWriteThatFoundNoRoomIsNoPowerCut(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p, m := r.newPost(), r.first(2)
	r.Stop(3, 4)
	m.disk.claimsRoom.Store(true)
	m.disk.free.Store(0)
	hasty := r.connect(client.Options{Timeout: time.Second})
	r.await("the node runs out of room", func() bool {
		hasty.SendNotes(t.Context(), r.note(format.GenerateKey(), 8))
		return m.logged("the disk is full")
	})
	m.disk.free.Store(50 * gib)
	p.send()
	p.expectAll(2)
}

// holding returns where text is, in the stores' files that match.
func (m *machine) holding(pattern string, text []byte) map[string]int {
	found := map[string]int{}
	for _, path := range m.inEveryLoop(filepath.Join("store", pattern)) {
		data, _ := os.ReadFile(path) // a running node may have just removed it
		if at := bytes.Index(data, text); at >= 0 {
			found[path] = at
		}
	}
	return found
}

// flip changes one bit of the stored copy of text, in the files that match.
func (m *machine) flip(pattern string, text []byte) (found bool) {
	for path, at := range m.holding(pattern, text) {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		m.rig.ok(err)
		_, err = file.WriteAt([]byte{text[0] ^ 0x10}, int64(at))
		m.rig.ok(errors.Join(err, file.Close()))
		found = true
	}
	return found
}

func TestFlippedBitIsRepaired(t *testing.T) {
	const log, tables, segments = "*.log", "*/*.sst", "*/*.seg"
	for name, c := range map[string]struct {
		files   string
		running bool
		scrub   time.Duration
	}{
		"in the log, at the start":   {log, false, time.Hour},
		"in the log, by the scrub":   {log, true, 100 * time.Millisecond},
		"in a table, on a read":      {tables, false, time.Hour},
		"in a table, by the scrub":   {tables, true, 100 * time.Millisecond},
		"in a segment, on a read":    {segments, false, time.Hour},
		"in a segment, by the scrub": {segments, true, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneEach, alone, func(config *node.Config) { config.ScrubEvery = c.scrub })
			p, m := r.newPost(), r.first(0)
			l, note := m.open(), r.note(p.keys[0], 16<<10)
			as[*wire.Receipts](r, l.send(note))
			p.waiting[note.To] = append(p.waiting[note.To], note.ID)
			text := note.Sealed[8000:8032]
			if c.files == log { // a later round must follow, or the damage would look like a torn write
				later := r.note(r.keyIn(0), 64)
				r.await("the note is in the log", func() bool { return len(m.holding(log, text)) > 0 })
				as[*wire.Receipts](r, l.send(later)) // which the peers alone may have signed
				r.await("a later note is too", func() bool { return len(m.holding(log, later.Sealed[:32])) > 0 })
			}
			if c.files != log { // blocks are filed in order, so the second later one shows that the first is pointed to
				for range 2 {
					later := r.note(r.keyIn(0), 64)
					as[*wire.Receipts](r, l.send(later))
					r.await("a later note is in a segment", func() bool { return len(m.holding(segments, later.Sealed[:32])) > 0 })
				}
			}
			if c.files == tables { // a start moves the log there, and with it a chain's record, which each start reads
				r.consume(p.keys[1])
				delete(p.waiting, p.keys[1].Address())
				text = new(p.keys[1].Address())[:]
				p.expectAll(0)
				r.Stop(0)
				r.Restart(0)
				r.awaitVoting(0)
				r.await("the record is in the tables", func() bool { return len(m.holding(tables, text)) > 0 })
			}
			if !c.running {
				r.Stop(0)
			}
			if !m.flip(c.files, text) {
				t.Fatal("the note is not in", c.files)
			}
			if !c.running {
				r.Restart(0)
				p.expectAll(0)
			}
			m.awaitLog(saysDamaged)
			p.expectRepaired(0)
			r.await("the damaged copy is deleted", func() bool { return len(m.inEveryLoop("damaged-*")) == 0 })
		})
	}
}

func TestLowSpaceRefusesSendsAndKeepsConsuming(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p := r.newPost()
	setFree := func(bytes uint64, full bool) {
		for operator := range r.machines {
			r.first(operator).disk.free.Store(bytes)
		}
		for operator := range r.machines {
			r.await("the status changes", func() bool { return r.status(operator).Health.DiskFull == full })
		}
	}
	for i, free := range []uint64{gib / 2, 3 * gib / 2} {
		setFree(free, true)
		r.refused(r.first(i).open().send(r.note(p.keys[9], 8)), wire.DiskFull, "disk is full")
		key := p.keys[i]
		if consumed := r.consume(key); consumed != len(p.waiting[key.Address()]) {
			t.Fatalf("consumed %d notes on a full disk", consumed)
		}
		delete(p.waiting, key.Address())
		setFree(3*gib, false)
		p.send()
	}
	p.expectAll(0, 4)
}

func TestNoSpaceAtAll(t *testing.T) {
	for name, full := range map[string][]int{"one operator": {0}, "every operator": {0, 1, 2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneEach, alone)
			p := r.newPost()
			p.during(func() {
				for _, operator := range full {
					r.first(operator).disk.free.Store(0)
				}
				r.first(0).awaitLog("the disk is full")
				for _, operator := range full {
					r.first(operator).disk.free.Store(50 * gib)
				}
				r.awaitVoting(0, 1, 2, 3, 4)
			})
			p.expectRepaired(0)
		})
	}
}

// Operators 0, 1 and 2 alone hold some notes. Then 2 forgets them, and would make a majority with 3 and 4.
func TestDiskThatForgotNeverVotes(t *testing.T) {
	for name, c := range map[string]struct {
		restored, rebooted, statement bool
		says                          string
	}{
		"empty":                        {says: saysOld},
		"empty, whatever is stated":    {rebooted: true, statement: true, says: saysOld},
		"restored":                     {restored: true, says: saysOld},
		"restored, whatever is stated": {restored: true, statement: true, says: saysOld},
		"restored and rebooted":        {restored: true, rebooted: true, says: saysUnproven},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneEach, alone)
			p, m, backup := r.newPost(), r.first(2), t.TempDir()
			r.Stop(2, 3, 4)
			r.ok(os.CopyFS(backup, os.DirFS(m.Data)))
			r.Restart(2)
			p.send()
			r.Stop(0, 1, 2)
			r.ok(os.RemoveAll(m.Data))
			if c.restored {
				r.ok(os.CopyFS(m.Data, os.DirFS(backup)))
			}
			m.DiskIsCurrent = c.statement
			if c.rebooted {
				r.ok(os.RemoveAll(m.Runtime))
			}
			r.Restart(2, 3, 4)
			m.awaitLog(c.says)
			p.expectNoMajority()
			r.Stop(2)
			r.Restart(2) // a second start does not launder it
			p.expectNoMajority()
			r.Restart(0, 1)
			r.awaitVoting(2)
			r.Stop(0, 1)
			p.expectAll(2, 3)
		})
	}
}

// Operator 2 votes under another path, and then returns to the old one with its disk as it was there.
func TestACounterThatWasLeftBehindVouchesForNothing(t *testing.T) {
	for name, path := range map[string]func(*machine) *string{
		"data":    func(m *machine) *string { return &m.Data },
		"runtime": func(m *machine) *string { return &m.Runtime },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, oneEach, alone)
			p, m, backup := r.newPost(), r.first(2), t.TempDir()
			r.Stop(2)
			r.ok(os.CopyFS(backup, os.DirFS(m.Data)))
			old := *path(m)
			*path(m) = old + "-moved"
			r.Restart(2)
			r.awaitVoting(2)
			r.Stop(3, 4)
			p.send()
			r.Stop(0, 1, 2)
			*path(m) = old
			r.ok(errors.Join(os.RemoveAll(m.Data), os.CopyFS(m.Data, os.DirFS(backup))))
			m.ClearLog()
			r.Restart(2, 3, 4)
			m.awaitLog("serving")
			if !m.logged(saysUnproven) {
				t.Fatal("the old disk passed for current")
			}
			p.expectNoMajority()
			r.Restart(0, 1)
			p.expectRepaired(2)
		})
	}
}

func TestAdministratorsStatement(t *testing.T) {
	r := newRig(t, oneEach, alone)
	p, m := r.newPost(), r.first(2)
	r.Stop(2, 3, 4)
	r.ok(os.RemoveAll(m.Runtime))
	r.Restart(2)
	p.expectNoMajority()
	r.Stop(2)
	m.DiskIsCurrent = true
	r.Restart(2)
	p.send()
	p.expectAll(2)
}

func TestAnothersDataIsRefused(t *testing.T) {
	r := newRig(t, oneEach, alone)
	r.Stop(0, 1)
	config := r.first(0).Config
	if node.Init(config, 1) == nil {
		t.Error("a first disk was made twice")
	}
	config.Data = r.first(1).Data
	if err := node.Run(t.Context(), config); err == nil {
		t.Error("a node ran on another operator's data")
	}
	r.Restart(0, 1)
	r.awaitVoting(0, 1)
}
