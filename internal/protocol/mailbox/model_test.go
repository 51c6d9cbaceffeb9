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
	"noterelay.example/noterelay/internal/protocol/kv"
	"noterelay.example/noterelay/internal/sim/disk"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A model keeps in one list the runs that Boxes keeps in its index, in sheets, under keys, and in blocks.
type model struct {
	*testing.T
	*rand.Rand
	limits Limits
	image  disk.Disk
	boxes  *Boxes
	filed  []format.Position
	bound  bool
	away   bool // nobody attends a mailbox
	state
	durable state
}

type state struct {
	runs    []Stored // by arrival
	removed []Stored
	added   uint64
}

func (s state) clone() state { return state{slices.Clone(s.runs), slices.Clone(s.removed), s.added} }

const mailboxes, lanes = 5, 2

func newModel(t *testing.T, seed uint64, indexRuns int) *model {
	m := &model{T: t, Rand: rand.New(rand.NewPCG(seed, 3)), limits: LimitsFor(0), away: true}
	m.limits.IndexRuns, m.limits.ShelvedBytes = indexRuns, shelfBytes
	m.open()
	return m
}

func (m *model) open() {
	m.image.BindWhile(func() bool { return m.bound })
	m.openOn(&m.image)
}

func (m *model) openOn(image kv.Map) {
	m.boxes = New(host.New(&format.Network{Shards: 1}, format.Key{}, wire.NodeID{}, image, m.Rand), m.limits, [16]byte{byte(m.Uint32())})
	m.boxes.Attended = func(format.Address) bool { return !m.away }
	m.boxes.OnUnfile = func(format.Shard, format.Position) {}
	m.boxes.OnArrival = func(*format.Run) {}
	m.boxes.OnFiled = func(r *format.Run) { m.filed = append(m.filed, r.Position) }
	m.boxes.Resume()
}

func (m *model) newRun(lane uint8, to format.Address) format.Run {
	m.added++
	r := format.Run{Position: format.Position{Lane: format.Lane{Operator: lane}, Seq: m.added}}
	for i := range 1 + m.IntN(3) {
		r.Notes = append(r.Notes, format.Note{ID: format.NoteID{byte(m.added), byte(i)}, To: to, Sealed: make([]byte, 1+m.IntN(20))})
	}
	return r
}

func (m *model) add() { m.addTo(uint8(m.IntN(lanes)), format.Address{byte(m.IntN(mailboxes))}) }

func (m *model) addTo(lane uint8, to format.Address) {
	r := m.newRun(lane, to)
	m.boxes.Add(&r)
	m.runs = append(m.runs, Stored{r, m.boxes.Arrived() - 1})
}

func (m *model) remove() {
	if len(m.runs) > 0 {
		m.removeAt(m.IntN(len(m.runs)))
	}
}

func (m *model) removeAt(i int) {
	r := m.runs[i]
	m.boxes.Remove(r.Mailbox(), []Ref{r.Ref()}, 0)
	m.runs, m.removed = slices.Delete(m.runs, i, i+1), append(m.removed, r)
}

func (m *model) endRound() {
	m.boxes.Flush()
	m.boxes.h.Close()
	m.image.Close()
	m.image.Sync()
	m.durable = m.clone()
	m.boxes.h.Synced()
}

func (m *model) tick() {
	m.boxes.h.Advance(m.boxes.h.Now + tickEvery + time.Duration(m.Int64N(int64(fileAfter))))
}

func (m *model) settle() {
	for m.endRound(); m.boxes.busy(); m.endRound() {
		m.tick()
	}
}

// crash loses the open round, and the writes to segments that are not finished.
func (m *model) crash() {
	m.image.Reset(&m.image.Durable)
	m.state = m.durable.clone()
	m.open()
}

func (m *model) keys(table host.Table) (count int) {
	m.boxes.h.Disk.ScanAll(table.Key(0), func(_, _ []byte) { count++ })
	return count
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
	after := format.Position{Lane: format.Lane{Operator: uint8(m.IntN(lanes))}, Seq: m.Uint64N(m.added + 1)}
	m.compareScan("a lane", func(visit func(*Stored) bool) { m.boxes.ScanLane(0, after, visit) },
		func(r *Stored) bool { return r.Lane == after.Lane && r.Seq > after.Seq })
	if m.boxes.Drained(0, after.Lane) == slices.ContainsFunc(m.runs, func(r Stored) bool { return r.Lane == after.Lane }) {
		m.Fatalf("lane %v is wrongly taken for drained, or for not", after.Lane)
	}
	for _, r := range m.runs {
		if got, found := m.boxes.Find(r.Mailbox(), r.Position); !found || !reflect.DeepEqual(got, r) {
			m.Fatalf("run %d is not at its position", r.Arrival)
		}
		notes, ref, _ := m.boxes.FindIDs(r.Mailbox(), r.Position)
		if ref != r.Ref() || !slices.EqualFunc(notes, r.Notes, func(a, b format.Note) bool { return a.ID == b.ID }) {
			m.Fatalf("run %d has other ids, or the Ref %+v", r.Arrival, ref)
		}
		if ref, found := m.boxes.FindWhole(r.Mailbox(), r.Position, idsOf(r)); found && ref != r.Ref() {
			m.Fatalf("run %d has the Ref %+v in its sheet", r.Arrival, ref)
		}
		if m.findsAnyhow(format.Address{(r.Mailbox()[0] + 1) % mailboxes}, r) {
			m.Fatalf("run %d is in another mailbox too", r.Arrival)
		}
	}
	for _, r := range m.removed {
		if m.findsAnyhow(r.Mailbox(), r) {
			m.Fatalf("run %d is back", r.Arrival)
		}
	}
}

func idsOf(r Stored) (ids []format.NoteID) {
	for i := range r.Notes {
		ids = append(ids, r.Notes[i].ID)
	}
	return ids
}

func (m *model) findsAnyhow(mailbox format.Address, r Stored) bool {
	_, found := m.boxes.Find(mailbox, r.Position)
	_, _, foundIDs := m.boxes.FindIDs(mailbox, r.Position)
	_, foundWhole := m.boxes.FindWhole(mailbox, r.Position, idsOf(r))
	return found || foundIDs || foundWhole
}

func (m *model) wantNothingLeft() {
	m.bound = false
	m.settle()
	m.image.Scan([]byte{'B'}, []byte{0xff}, func(key, _ []byte) bool {
		if table := host.Table(key[0]); table != host.TableArrivals && table != host.TableSpilled && !slices.Equal(key, new(catalogKey()).Bytes()) {
			m.Errorf("empty mailboxes leave the key %q", key)
		}
		return true
	})
	if b := m.boxes; len(b.segments.all) > 0 || b.freshBytes != 0 || b.catalog.listed.bytes != 0 {
		m.Errorf("empty mailboxes leave %d segments, %d fresh bytes and %d listed", len(b.segments.all), b.freshBytes, b.catalog.listed.bytes)
	}
}

func TestRunsReadAsOneListWhereverTheyAre(t *testing.T) {
	try.Long(t)
	for seed := range uint64(48) {
		m := newModel(t, seed, []int{1 << 20, 12, 1}[seed%3])
		steps := []func(){m.add, m.add, m.add, m.add, m.remove, m.remove, m.endRound, m.tick}
		for range 300 {
			m.away, m.bound = m.IntN(2) == 0, seed >= 24 && m.IntN(3) > 0
			steps[m.IntN(len(steps))]()
			if m.IntN(40) == 0 {
				m.crash()
			}
			m.compare()
		}
		for len(m.runs) > 0 {
			m.remove()
		}
		m.wantNothingLeft()
	}
}

func TestAnErasedShardLeavesNoBlocks(t *testing.T) {
	m := newModel(t, 1, evictStep)
	for range 4 {
		m.settle()
		for range evictStep {
			m.add()
		}
	}
	if m.boxes.catalog.sheets[0].live <= evictStep || m.boxes.shards[0].runs == 0 {
		t.Fatal("the runs should be both in the index and in sheets")
	}
	m.boxes.evict(0)
	m.endRound()
	m.crash()
	for !m.boxes.evict(0) {
		m.endRound()
	}
	m.settle()
	if left := m.keys(host.TableBlock) + m.keys(host.TableSegment) + m.keys(host.TableSheet) + m.keys(host.TableTally); left > 0 {
		t.Errorf("%d records are left", left)
	}
}

func TestConsumedRunsGiveTheirSpaceBack(t *testing.T) {
	m := newModel(t, 1, 1<<20)
	for range 20 {
		for range 20 {
			m.add()
		}
		m.settle()
	}
	for range 360 {
		m.remove()
	}
	m.settle()
	var written, live uint64
	for _, s := range m.boxes.segments.all {
		written += s.written
	}
	for _, r := range m.runs {
		live += uint64(r.Size())
	}
	if 2*written > 3*live {
		t.Errorf("the segments hold %d bytes for %d that wait", written, live)
	}
	m.crash()
	m.compare()
}

func TestTheIndexKeepsToItsLimitWhateverTheAddresses(t *testing.T) {
	m := newModel(t, 1, 500)
	for i := range 4000 {
		m.addTo(0, format.Address{1, 1, 1, 1, byte(i), byte(i >> 8)})
		if i%100 == 0 {
			m.settle()
		}
		if held := cap(m.boxes.shards[0].entries); held > 2*m.limits.IndexRuns {
			t.Fatalf("after %d runs the index has room for %d", i, held)
		}
	}
	m.endRound()
	m.crash()
	for _, r := range m.runs {
		if u := m.boxes.Usage(r.Mailbox()); u.Notes != uint64(len(r.Notes)) {
			t.Fatalf("a mailbox has the usage %+v, and %d notes", u, len(r.Notes))
		}
	}
}

func TestALateOwnersRunsAreNotWrittenTwice(t *testing.T) {
	for away, within := range map[bool]time.Duration{true: fileAfter, false: awaitFor} {
		m := newModel(t, 1, 1<<20)
		m.away = away
		m.add()
		for m.endRound(); len(m.filed) == 0; m.endRound() {
			m.boxes.h.Advance(m.boxes.h.Now + tickEvery)
		}
		if took := m.boxes.h.Now; took < within || took > within+3*tickEvery || m.boxes.busy() {
			t.Errorf("a run was filed after %v, want %v, or the timer goes on", took, within)
		}
	}
}

func TestTheRunsOfEarlierFormatsStayBesideNewOnes(t *testing.T) {
	m := newModel(t, 1, 1)
	for arrival := range uint64(3) {
		m.runs = append(m.runs, Stored{m.newRun(0, format.Address{}), arrival})
	}
	d, filed := m.boxes.h.Disk, m.runs[1]
	m.boxes.giveKeys(format.Address{}, filed.Ref(), &filed.Run)
	d.Insert(host.TableUnfiled.Key(0).Uint(0), &arrivals{m.runs[0].Run, filed.Run, m.runs[2].Run, {}})
	d.Save(host.TableArrivals.Key(0), new(host.Count(4)))
	m.endRound()
	m.crash()
	m.crash() // in the middle of the migration
	m.addTo(0, format.Address{})
	if m.runs[3].Arrival != kv.BlockSlots || len(m.filed) != 4 {
		t.Errorf("the first new run has the arrival %d, and %d were reported for sweeping", m.runs[3].Arrival, len(m.filed))
	}
	m.settle()
	m.crash()
	m.compare()
	for len(m.runs) > 0 {
		m.remove()
	}
	m.wantNothingLeft()
}
