package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

func TestPlacesHoldExactlyTheLatestNotes(t *testing.T) {
	const most = 100
	idOf := func(n uint64) format.NoteID { return sha256.Sum256(binary.AppendUvarint(nil, n)) }
	var p places
	for last := range uint64(6 * most) {
		if last == most { // so that the numbers' low halves wrap round
			p.added = 1<<32/most*most - 2*most
		}
		p.add(idOf(last), format.Position{Seq: last}, most)
		for n := range last + 2 {
			want := n <= last && last-n < most && (last < most || n >= most)
			if at, found := p.find(idOf(n)); found && at.Seq != n || want && !found || found && last-n >= most {
				t.Fatalf("after note %d, note %d is found at %d: %t", last, n, at.Seq, found)
			}
		}
	}
}
