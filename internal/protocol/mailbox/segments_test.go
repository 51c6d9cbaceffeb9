package mailbox

import "testing"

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
