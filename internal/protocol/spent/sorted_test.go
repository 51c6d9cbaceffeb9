package spent

import (
	"math/rand/v2"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

// idsSharing returns ids whose first bytes are equal.
func idsSharing(bytes, count int) []format.NoteID {
	ids, random := make([]format.NoteID, count), rand.NewChaCha8([32]byte{})
	for i := range ids {
		copy(ids[i][:], "the front that they have in common")
		_, _ = random.Read(ids[i][bytes:])
	}
	return ids
}

func TestIDsAreSortedHoweverMuchTheyShare(t *testing.T) {
	for shared := range idSize + 1 {
		for _, count := range []int{0, 1, 2, 32, 33, 1024} {
			ids := idsSharing(shared, count)
			if !slices.Equal(sorted(ids), slices.SortedFunc(slices.Values(ids), format.NoteID.Compare)) {
				t.Errorf("%d ids that share %d bytes are out of order", count, shared)
			}
		}
	}
}

func BenchmarkSortingAFullTransition(b *testing.B) {
	ids := idsSharing(5, format.MaxConsumed)
	b.Run("ranked", func(b *testing.B) {
		for b.Loop() {
			sorted(ids)
		}
	})
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			slices.SortFunc(slices.Clone(ids), format.NoteID.Compare)
		}
	})
}
