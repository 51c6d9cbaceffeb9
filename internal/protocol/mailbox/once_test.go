package mailbox

import (
	"testing"

	"noterelay.example/noterelay/internal/protocol/host"
)

func TestABoundDiskWritesEachRunOnceAndCleansLater(t *testing.T) {
	for name, relieve := range map[string]func(*model){
		"the disk has time":    func(m *model) { m.bound = false },
		"the disk is low":      func(m *model) { m.boxes.Reclaim(true) },
		"the garbage is a lot": func(m *model) { m.boxes.SetFree(10_000) },
	} {
		m := newModel(t, 1, 1<<20)
		m.bound = true
		var added uint64
		for range 400 {
			m.add()
			added += uint64(m.runs[len(m.runs)-1].Size())
			m.endRound()
			m.boxes.h.Disk.ScanAll(host.TableFresh.Key(0), func(_, record []byte) {
				if len(record) > 1 {
					t.Fatal("a run is in the log")
				}
			})
		}
		for range 360 {
			m.remove()
		}
		m.endRound()
		m.crash()
		inSegments := func() (written uint64) {
			for range 100 {
				m.tick()
				m.endRound()
			}
			m.compare()
			for _, s := range m.boxes.segments.all {
				written += s.written
			}
			return written
		}
		last := m.boxes.segments.last
		if written := inSegments(); m.boxes.segments.last != last || written < added/2 || len(m.filed) != len(m.runs) {
			t.Fatalf("the segments hold %d bytes of %d, or there is a new one, or of %d runs %d were filed", written, added, len(m.runs), len(m.filed))
		}
		relieve(m)
		if written := inSegments(); written > added/4 {
			t.Errorf("once %s, the segments still hold %d bytes of %d", name, written, added)
		}
	}
}
