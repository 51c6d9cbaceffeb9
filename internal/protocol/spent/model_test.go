package spent

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim/disk"
)

// A model uses a Set as a chain does, beside a map that says the same.
type model struct {
	*testing.T
	*rand.Rand
	set               *Set
	by                map[format.NoteID]uint64
	log               [][]format.NoteID // each transition's ids
	committed, merged uint64
	top               format.NoteID
	clock             uint64
}

// draw returns an id of any age, or one of the newest.
func (m *model) draw(old bool) (id format.NoteID) {
	m.clock += 64
	at := m.clock - m.Uint64N(min(m.clock, 4096))
	if old {
		at = 1 + m.Uint64N(m.clock)
	}
	binary.BigEndian.PutUint64(id[:], at)
	return id
}

func (m *model) spend() {
	var ids, want []format.NoteID
	old, careless := m.IntN(3) == 0, m.IntN(5) == 0
	number, seen := uint64(len(m.log)+1), map[format.NoteID]bool{}
	for range m.IntN(1500) {
		id := m.draw(old)
		clashes := m.by[id] != 0 || seen[id]
		if clashes && !careless {
			continue
		} else if clashes {
			want = append(want, id)
		}
		ids, seen[id] = append(ids, id), true
	}
	if got := m.set.Spend(ids, number); !slices.Equal(got, sorted(want)) {
		m.Fatalf("%d ids clash, want %d", len(got), len(want))
	}
	if want == nil {
		m.log = append(m.log, ids)
		for _, id := range ids {
			m.by[id] = number
		}
	}
}

func (m *model) truncate() {
	keep := m.committed + m.Uint64N(uint64(len(m.log))-m.committed+1)
	m.set.Unspend(keep)
	for _, id := range slices.Concat(m.log[keep:]...) {
		delete(m.by, id)
	}
	m.log = m.log[:keep]
}

func (m *model) merge() {
	var more bool
	m.top, more = m.set.Merge(m.committed)
	if !more {
		m.merged = m.committed
	}
}

func (m *model) restart() {
	m.set = Open(m.set.disk, m.set.prefix, m.top)
	for i, ids := range m.log[m.merged:] {
		m.set.Restore(ids, m.merged+uint64(i)+1)
	}
}

func (m *model) compare(id format.NoteID) {
	for _, number := range []uint64{m.committed, uint64(len(m.log))} {
		if by := m.by[id]; m.set.Has(id, number) != (by != 0 && by <= number) {
			m.Fatalf("wrong at transition %d about an id that %d spent", number, by)
		}
	}
}

func TestASetAgreesWithAMapThroughMergesAndRestarts(t *testing.T) {
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 2))
		d := host.New(&format.Network{}, format.Key{}, wire.NodeID{}, new(disk.Disk), random).Disk
		m := &model{T: t, Rand: random, set: Open(d, host.TableSpent.Key(0), format.NoteID{}), by: map[format.NoteID]uint64{}}
		commit := func() { m.committed += m.Uint64N(uint64(len(m.log)) - m.committed + 1) }
		steps := []func(){m.spend, m.spend, m.spend, commit, commit, m.truncate, m.merge, m.restart}
		for range 400 {
			steps[m.IntN(len(steps))]()
			for _, ids := range m.log {
				if len(ids) > 0 {
					m.compare(ids[m.IntN(len(ids))])
					m.compare(m.draw(true))
				}
			}
		}
		for id := range m.by {
			m.compare(id)
		}
	}
}
