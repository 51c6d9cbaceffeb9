package read

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
)

func idEnding(end byte) (id format.NoteID) {
	id[len(id)-1] = end
	return id
}

func TestAnOutlineSkipsOnlyTheSpansThatLackTheNote(t *testing.T) {
	var all outlines
	mailbox := format.Address{1}
	for _, s := range []span{{30, 40, []uint32{5}}, {0, 10, []uint32{2, 1}}, {10, 20, []uint32{3}}, {15, 35, []uint32{9}}} {
		all.keep(mailbox, 1, 0, s, 100)
	}
	for _, c := range []struct {
		end            byte
		next, from, to uint64
	}{{1, 0, 0, 10}, {3, 0, 10, 20}, {9, 0, 20, 30}, {5, 30, 30, 40}, {9, 30, 40, 50}} {
		if from, to := all.of(mailbox, 1).suspect(c.next, 50, idEnding(c.end)); from != c.from || to != c.to {
			t.Errorf("%+v: it would read from %d to %d", c, from, to)
		}
	}
	if all.of(mailbox, 2) != nil {
		t.Error("an outline outlives its numbering")
	}
	all.keep(mailbox, 1, 20, span{40, 50, []uint32{7}}, 100)
	if left := all.of(mailbox, 1); len(left) != 2 {
		t.Errorf("spans that were consumed stay: %v", left)
	}
	all.keep(format.Address{2}, 1, 0, span{0, 10, make([]uint32, 100)}, 100)
	if all.of(mailbox, 1) != nil || len(all.of(format.Address{2}, 1)) != 1 {
		t.Error("past the limit, only the last mailbox may keep its outline")
	}
}
