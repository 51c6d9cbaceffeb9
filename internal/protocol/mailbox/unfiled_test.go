package mailbox

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/sim/disk"
)

// A model keeps in one list the runs that Boxes keeps in two tiers.
type model struct {
	*testing.T
	*rand.Rand
	image   disk.Disk
	boxes   *Boxes
	runs    []Stored // by arrival
	removed map[uint64]Stored
	arrived uint64
	away    int // in how many of 4 cases nobody attends a mailbox
}

const mailboxes, lanes = 3, 2

func (m *model) open(filed func(*format.Run)) {
	m.boxes = New(host.New(&format.Network{Shards: 1}, format.Key{}, wire.NodeID{}, &m.image, m.Rand), DefaultQuota)
	m.boxes.Attended = func(format.Address) bool { return m.away == 0 || m.IntN(4) >= m.away }
	m.boxes.OnUnfile = func(format.Shard, format.Position) {}
	m.boxes.OnArrival, m.boxes.OnFiled = func(format.Address) {}, filed
	m.boxes.Resume()
}

func (m *model) add() { m.addTo(uint8(m.IntN(lanes)), format.Address{byte(m.IntN(mailboxes))}) }

func (m *model) addTo(lane uint8, to format.Address) {
	r := format.Run{Position: format.Position{Lane: format.Lane{Operator: lane}, Seq: m.arrived + 1}}
	for i := range 1 + m.IntN(3) {
		r.Notes = append(r.Notes, format.Note{ID: format.NoteID{byte(m.arrived), byte(i)}, To: to, Sealed: make([]byte, 1+m.IntN(20))})
	}
	m.boxes.Add(&r)
	m.runs = append(m.runs, Stored{r, m.arrived})
	m.arrived++
}

func (m *model) remove() {
	if len(m.runs) > 0 {
		m.removeAt(max(0, len(m.runs)-1-m.IntN(8)))
	}
}

func (m *model) removeAt(i int) {
	r := m.runs[i]
	m.boxes.Remove(r.Mailbox(), []Ref{r.Ref()}, 0)
	m.runs, m.removed[r.Arrival] = slices.Delete(m.runs, i, i+1), r
}

func (m *model) endRound() {
	m.boxes.Flush()
	m.boxes.h.Advance(m.boxes.h.Now + time.Duration(m.Int64N(int64(fileAfter/2))))
}

// restart may bring back a removed run, but only one that it reports for sweeping.
func (m *model) restart() {
	m.boxes.Flush()
	m.open(func(r *format.Run) {
		if back, found := m.removed[r.Seq-1]; found {
			m.runs = append(m.runs, back)
			delete(m.removed, back.Arrival)
		}
	})
	slices.SortFunc(m.runs, func(a, b Stored) int { return int(a.Arrival) - int(b.Arrival) })
}

func (m *model) compareScan(what string, scan func(visit func(*Stored) bool), belongs func(*Stored) bool) (notes, bytes uint64) {
	var got, want []Stored
	scan(func(r *Stored) bool {
		got = append(got, *r)
		return true
	})
	for _, r := range m.runs {
		if belongs(&r) {
			want, notes, bytes = append(want, r), notes+uint64(len(r.Notes)), bytes+uint64(r.Size())
		}
	}
	if !reflect.DeepEqual(got, want) {
		m.Fatalf("%s holds %v, want %v", what, got, want)
	}
	for _, limit := range []int{1, len(want) / 2, len(want) - 1} {
		visits := 0
		scan(func(*Stored) bool { visits++; return visits < limit })
		if limit > 0 && visits > limit {
			m.Fatalf("the scan of %s went on after it was stopped", what)
		}
	}
	return notes, bytes
}

func (m *model) compare() {
	for i := range byte(mailboxes) {
		name := format.Address{i}
		u := m.boxes.Usage(name)
		notes, bytes := m.compareScan("a mailbox", func(visit func(*Stored) bool) { m.boxes.Scan(name, u.Front, u.End, visit) },
			func(r *Stored) bool { return r.Mailbox() == name })
		if u.Notes != notes || u.Bytes != bytes {
			m.Fatalf("the usage is %+v, want %d notes and %d bytes", u, notes, bytes)
		}
	}
	after := format.Position{Lane: format.Lane{Operator: uint8(m.IntN(lanes))}, Seq: m.Uint64N(m.arrived + 1)}
	m.compareScan("a lane", func(visit func(*Stored) bool) { m.boxes.ScanLane(0, after, visit) },
		func(r *Stored) bool { return r.Lane == after.Lane && r.Seq > after.Seq })
	for _, r := range m.runs {
		if got, found := m.boxes.Find(r.Mailbox(), r.Position); !found || got.Arrival != r.Arrival {
			m.Fatalf("run %d is not at its position", r.Arrival)
		}
	}
	for _, r := range m.removed {
		if _, found := m.boxes.Find(r.Mailbox(), r.Position); found {
			m.Fatalf("run %d is back", r.Arrival)
		}
	}
}

func newModel(t *testing.T, seed uint64, away int) *model {
	m := &model{T: t, Rand: rand.New(rand.NewPCG(seed, 3)), removed: map[uint64]Stored{}, away: away}
	m.open(func(*format.Run) {})
	return m
}

func TestUnfiledAndFiledRunsReadAsOneList(t *testing.T) {
	for seed := range uint64(14) {
		m := newModel(t, seed, max(0, int(seed)/2-2))
		steps := []func(){m.add, m.add, m.add, m.remove, m.remove, m.endRound}
		for range 300 {
			steps[m.IntN(len(steps))]()
			if m.IntN(40) == 0 {
				m.restart()
			}
			m.compare()
		}
		for len(m.runs) > 0 {
			m.remove()
		}
		m.boxes.FileAll()
		m.image.Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
			if host.Table(key[0]) != host.TableArrivals {
				t.Errorf("empty mailboxes leave the key %q", key)
			}
			return true
		})
	}
}

func TestOnlyAnUnattendedMailboxsRunsAreFiledAtOnce(t *testing.T) {
	m := newModel(t, 1, 4)
	var filed, arrived int
	m.boxes.OnFiled, m.boxes.OnArrival = func(*format.Run) { filed++ }, func(format.Address) { arrived++ }
	for i, step := range []struct{ away, filed int }{{4, 1}, {0, 1}, {4, 1}} { // the last may not pass the unfiled one
		m.away = step.away
		m.addTo(0, format.Address{})
		if filed != step.filed || arrived != i+1 {
			t.Fatalf("of %d runs, %d are filed and %d announced", i+1, filed, arrived)
		}
	}
	for range 2 { // the second time, the timer has stopped
		m.boxes.Flush()
		for end := m.boxes.h.Now + 2*fileAfter; m.boxes.h.Now < end; {
			m.boxes.h.Advance(m.boxes.h.Now + fileEvery)
		}
		if filed != arrived || m.boxes.unfiled.ticking {
			t.Fatalf("%d of %d runs are filed after a long wait, or the timer goes on", filed, arrived)
		}
		m.away = 0
		m.add()
	}
}

func TestAConsumedRunComesBackBelowFiledOnes(t *testing.T) {
	m := newModel(t, 1, 0)
	m.addTo(0, format.Address{0})
	m.addTo(0, format.Address{1}) // which keeps the round's record on disk
	m.boxes.Flush()
	m.removeAt(0)
	m.away = 4
	m.addTo(0, format.Address{0})
	m.restart()
	if len(m.runs) != 3 {
		t.Fatalf("%d runs after the restart, want 3", len(m.runs))
	}
	m.compare()
}
