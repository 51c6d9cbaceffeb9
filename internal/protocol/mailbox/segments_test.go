package mailbox

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// A backup that is copied over the data folder replaces every file that has the name of one of its own.
func TestNoStartGivesASegmentTheNumberOfAnEarlierOne(t *testing.T) {
	m, used := newModel(t, 1, 1<<20), map[uint64]bool{}
	for range 20 {
		m.add()
		m.settle()
		if len(m.boxes.segments.all) != 1 || used[m.boxes.segments.last] {
			t.Fatalf("the run is in %v, after %v", m.boxes.segments.all, used)
		}
		used[m.boxes.segments.last] = true
		m.remove()
		m.settle()
		m.crash()
	}
}

// largeSegments is a disk whose segments have a real one's size.
type largeSegments struct{ kv.Map }

type largeFiles struct{ kv.Segments }

func (d largeSegments) Segments() kv.Segments { return largeFiles{d.Map.Segments()} }
func (largeFiles) FullAt() uint64             { return 32 << 20 }

func TestCleaningSpeedsUpWithItsBacklog(t *testing.T) {
	const runs, runBytes = 400, 256 << 10
	m := newModel(t, 1, 1<<20)
	m.openOn(largeSegments{&m.image})
	sealed := make([]byte, runBytes)
	for range runs {
		r := m.newRun(0, format.Address{})
		r.Notes = r.Notes[:1]
		r.Notes[0].Sealed = sealed
		m.boxes.Add(&r)
		m.runs = append(m.runs, Stored{r, m.boxes.Arrived() - 1})
	}
	m.settle()
	for i := runs - 1; i >= 0; i -= 2 {
		m.removeAt(i)
	}
	var most uint64 // that was being copied at once
	for m.endRound(); m.boxes.busy(); m.endRound() {
		m.boxes.h.Advance(m.boxes.h.Now + tickEvery)
		var copying uint64
		for _, w := range m.boxes.segments.writes {
			copying += m.boxes.look(w.block).bytes
		}
		most = max(most, copying)
	}
	if due := uint64(runs / 2 * runBytes); most < due/cleanTicks*3/4 || most > due/4 {
		t.Errorf("with %d bytes due, a tick copied up to %d", due, most)
	}
}

func TestCleaningWaitsForHalfOnlyWhileRunsGoAndTheDiskHasRoom(t *testing.T) {
	for _, low := range []bool{false, true} {
		m := newModel(t, 1, 1<<20)
		for range 400 {
			m.add()
		}
		m.settle()
		m.boxes.Reclaim(low)
		s := m.boxes.segments.newest
		for s.cleaned == 0 {
			m.remove()
			m.endRound()
			m.tick()
		}
		if half := 2*s.garbage() >= s.written; half == low || 5*s.garbage() > 3*s.written {
			t.Errorf("low disk %v: cleaning began at %d bytes of garbage in %d", low, s.garbage(), s.written)
		}
	}
}
