package mailbox

import (
	"math/bits"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// A watchedDisk counts the reads of its segments that might have waited.
type watchedDisk struct {
	kv.Map
	reads int
}

type watchedFiles struct {
	kv.Segments
	reads *int
}

func (d *watchedDisk) Segments() kv.Segments { return watchedFiles{d.Map.Segments(), &d.reads} }

func (f watchedFiles) Read(block kv.Place, slot int, last kv.Part) kv.Record {
	*f.reads++
	return f.Segments.Read(block, slot, last)
}

func (m *model) restartWatched() *watchedDisk {
	m.settle()
	m.image.Reset(&m.image.Durable)
	d := &watchedDisk{Map: &m.image}
	m.openOn(d)
	return d
}

const indexRuns = 512 // the least that gives pages their real size

func wallet(n int) format.Address { return format.Address{0xff, byte(n), byte(n >> 8)} }

// fill adds as many runs as so many flushes take.
func (m *model) fill(flushes int, to func(run int) format.Address) {
	for range flushes {
		for range m.limits.IndexRuns {
			m.addTo(uint8(m.IntN(lanes)), to(len(m.runs)))
		}
		m.settle()
	}
}

func TestAStartAndAReadCostNoMoreWithMoreWaiting(t *testing.T) {
	const flushes, each = 63, 4
	m := newModel(t, 1, indexRuns)
	m.fill(flushes, func(run int) format.Address { return wallet(run % (flushes * indexRuns / each)) })
	d := m.restartWatched()
	segments, sheets := len(m.boxes.segments.all), len(m.boxes.catalog.sheets)
	if d.reads > 0 || m.image.Read > 16*segments+512*sheets || sheets > bits.Len(flushes) {
		t.Errorf("a start read %d records and %d bytes, for %d segments and %d sheets", d.reads, m.image.Read, segments, sheets)
	}
	runs := 0
	m.boxes.Scan(wallet(7), 0, m.boxes.Arrived(), func(*Stored) bool { runs++; return true })
	if runs != each || d.reads > each+3*sheets {
		t.Errorf("a mailbox gave %d runs for %d reads", runs, d.reads)
	}
}

func TestAWriteReadsNoSheet(t *testing.T) {
	m := newModel(t, 1, indexRuns)
	m.fill(3, wallet)
	d := m.restartWatched()
	for n := range indexRuns - 1 {
		if m.boxes.Room(wallet(n), format.TokenID{}, new(uint64), 100) {
			m.addTo(0, wallet(n))
		}
	}
	m.settle()
	if d.reads > 0 || len(m.runs) != 4*indexRuns-1 {
		t.Errorf("%d runs took %d reads", len(m.runs), d.reads)
	}
}

func TestAReaderNeedNotWaitForAColdDisk(t *testing.T) {
	m := newModel(t, 1, indexRuns)
	m.fill(7, func(run int) format.Address { return wallet(run % indexRuns) })
	d, runs := m.restartWatched(), 0
	var read func()
	read = func() {
		runs = 0
		if stop, cold := m.boxes.ScanWarm(wallet(7), 0, m.boxes.Usage(wallet(7)).End, nil, func(*Stored) bool { runs++; return true }); cold {
			m.boxes.WhenWarm(wallet(7), stop, read)
		}
	}
	m.boxes.WhenFound(wallet(7), read)
	if runs > 0 {
		t.Fatal("the disk is not cold")
	}
	for range 4 {
		m.tick()
	}
	if runs != 7 || d.reads > 0 {
		t.Errorf("the reader got %d runs, and the loop waited %d times", runs, d.reads)
	}
}

func TestAWalletsRunsAreCheckedWithoutReadingThem(t *testing.T) {
	m := newModel(t, 1, indexRuns)
	m.fill(16, func(run int) format.Address { return wallet(run % indexRuns) })
	d := m.restartWatched()
	m.boxes.Usage(wallet(7))
	d.reads = 0
	for i := 7; i < len(m.runs); i += indexRuns {
		r := m.runs[i]
		if ref, _ := m.boxes.FindWhole(wallet(7), r.Position, idsOf(r)); ref != r.Ref() || d.reads > 0 {
			t.Fatalf("run %d has the Ref %+v, after %d reads", r.Arrival, ref, d.reads)
		}
		other := idsOf(r)
		other[0][31]++
		_, otherID := m.boxes.FindWhole(wallet(7), r.Position, other)
		_, fewer := m.boxes.FindWhole(wallet(7), r.Position, idsOf(r)[1:])
		_, elsewhere := m.boxes.FindWhole(wallet(7), m.runs[i-1].Position, idsOf(r))
		if otherID || fewer || elsewhere {
			t.Fatalf("found with another id: %v; with fewer: %v; at another position: %v", otherID, fewer, elsewhere)
		}
	}
}

func TestAWalletsFiledRunIsCheckedFromTheIndex(t *testing.T) {
	m := newModel(t, 1, indexRuns)
	m.addTo(0, wallet(7))
	d, r := m.restartWatched(), m.runs[0]
	d.reads = 0
	if ref, _ := m.boxes.FindWhole(wallet(7), r.Position, idsOf(r)); ref != r.Ref() || d.reads > 0 {
		t.Fatalf("the run has the Ref %+v, after %d reads", ref, d.reads)
	}
	other := idsOf(r)
	other[0][31]++
	if _, found := m.boxes.FindWhole(wallet(7), r.Position, other); found {
		t.Fatal("the run is found with another id")
	}
}

func TestADeepMailboxIsCountedAndDrainedWithoutWalkingIt(t *testing.T) {
	m, desk := newModel(t, 1, indexRuns), format.Address{1}
	m.fill(64, func(int) format.Address { return desk })
	d := m.restartWatched()
	before := m.boxes.Usage(desk)
	var gone []Ref
	for _, r := range m.runs[1 : len(m.runs)*2/5] { // the first is put off, and too few go for the sheet to be written again
		gone, before.Notes = append(gone, r.Ref()), before.Notes-uint64(len(r.Notes))
	}
	m.boxes.Remove(desk, gone, 0)
	if after := m.boxes.Usage(desk); after.Notes != before.Notes || d.reads > 0 {
		t.Fatalf("%d notes wait, want %d, after %d reads", after.Notes, before.Notes, d.reads)
	}
	for range 2 {
		d.reads = 0
		m.boxes.Scan(desk, 0, before.End, func(r *Stored) bool { return r.Arrival == m.runs[0].Arrival })
	}
	if d.reads > 8 {
		t.Errorf("the second look at the first two runs took %d reads", d.reads)
	}
}

func TestDeadRowsGiveTheirSpaceBack(t *testing.T) {
	m := newModel(t, 1, indexRuns)
	m.fill(4, wallet)
	before := m.boxes.catalog.sheets[0].runs
	for len(m.runs) > indexRuns {
		m.remove()
	}
	m.settle()
	if sheets := m.boxes.catalog.sheets; len(sheets) != 1 || sheets[0].runs != before/4 {
		t.Errorf("%d sheets are left, the first with %d runs of %d", len(sheets), sheets[0].runs, before)
	}
}

// Many steps to a job, so that removals and crashes fall in the middle of flushes and merges.
func TestRunsComeAndGoWhileSheetsAreWritten(t *testing.T) {
	for seed := range uint64(6) {
		m, most := newModel(t, seed, 1), 0
		for step := range 400 {
			m.add()
			m.add()
			m.remove()
			m.boxes.h.Advance(m.boxes.h.Now + tickEvery)
			if m.IntN(2) == 0 {
				m.endRound()
			} else if m.IntN(50) == 0 {
				m.crash()
			}
			most = max(most, len(m.boxes.catalog.jobs))
			if step%20 == 0 {
				m.compare()
			}
		}
		if most < 2 {
			t.Error("no two jobs ran at once")
		}
		for len(m.runs) > 0 {
			m.remove()
		}
		m.wantNothingLeft()
	}
}

func TestACensusFindsTheFullestMailboxInTheSheets(t *testing.T) {
	m := newModel(t, 1, indexRuns)
	m.fill(2, func(run int) format.Address { return wallet(max(run, 9)) })
	m.crash()
	var c Census
	if !m.boxes.Count(&c) || len(c.Fullest) == 0 || c.Fullest[0] != (Depth{Mailbox: wallet(9), Notes: m.boxes.Usage(wallet(9)).Notes}) {
		t.Errorf("the census has %+v", c.Fullest)
	}
}

func TestTheRunsThatFormat3HadSpilledStayBesideSheets(t *testing.T) {
	for _, spilled := range []int{10, 30} { // in a filed block, and in a fresh one too
		m := newModel(t, 1, 1<<20)
		for range 2 {
			m.settle()
			for range 20 {
				m.add()
			}
		}
		d := m.boxes.h.Disk
		for _, r := range m.runs[:spilled] {
			m.boxes.giveKeys(r.Mailbox(), r.Ref(), new(host.Count(r.Size())))
		}
		d.Save(host.TableSpilled.Key(0), new(host.Count(m.runs[spilled].Arrival)))
		d.Put(host.TableContents.Key(0).Uint(0), []byte("a list"))
		m.endRound()
		m.limits.IndexRuns = 1
		for m.crash(); len(m.runs) > 0; m.remove() {
			m.compare()
			m.tick()
			m.endRound()
			if len(m.runs)%8 == 0 {
				m.crash()
			}
		}
		m.wantNothingLeft()
	}
}

func TestMergesKeepUpWithAFloodOfRuns(t *testing.T) {
	m := newModel(t, 1, indexRuns)
	for range 300 {
		for range 600 {
			m.addTo(0, wallet(len(m.runs)))
		}
		m.boxes.h.Advance(m.boxes.h.Now + tickEvery) // a flooded loop has long turns
		m.boxes.Flush()
	}
	if c := &m.boxes.catalog; len(c.sheets) > 8 || int(c.listed.runs) > len(m.runs)/5 {
		t.Errorf("there are %d sheets, and %d runs of %d are in none", len(c.sheets), c.listed.runs, len(m.runs))
	}
}

// The runs of a shard that has been away come again at their old positions, whose dead rows may still be in a sheet.
func TestAPositionThatComesAgainIsFoundAfterAMerge(t *testing.T) {
	for _, again := range []int{1, indexRuns / fewDead / 2} {
		m := newModel(t, 1, indexRuns)
		for range again {
			m.addTo(1, format.Address{})
		}
		fillLane0 := func(flushes int) {
			for len(m.runs) < flushes*indexRuns {
				m.addTo(0, wallet(len(m.runs)))
			}
			m.settle()
		}
		fillLane0(1)
		for range again {
			m.removeAt(0)
		}
		for _, r := range m.removed {
			m.boxes.Add(&r.Run)
			m.runs = append(m.runs, Stored{r.Run, m.boxes.Arrived() - 1})
		}
		m.removed = nil
		fillLane0(3)
		m.compare()
	}
}

func TestAShardWeighsAboutWhatWaitsInIt(t *testing.T) {
	m := newModel(t, 1, 64)
	expect := func(when string) {
		m.settle()
		var want uint64
		for _, r := range m.runs {
			want += uint64(r.Size())
		}
		if got := m.boxes.WaitingBytes()[0]; got < want || got > want+want/4 {
			t.Fatalf("%s, %d bytes wait, and the shard weighs %d", when, want, got)
		}
	}
	for i := range 1000 { // a deep mailbox, and many others
		m.addTo(0, format.Address{byte(i % 2 * i), byte(i % 2 * i >> 8)})
		if i%90 == 0 {
			expect("while notes come")
		}
	}
	m.settle()
	m.crash()
	for len(m.runs) > 0 {
		expect("while they go")
		for range 100 {
			m.remove()
		}
	}
	expect("at the end")
}
