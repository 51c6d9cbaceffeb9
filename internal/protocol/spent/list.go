package spent

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// Between returns the ids in [from, to] that the transitions up to a number consumed, in order. All that were merged count.
// It reports false, and gives none, if there are more than a limit.
func (s *Set) Between(from, to format.NoteID, number uint64, limit int) (ids []format.NoteID, fit bool) {
	take := func(id format.NoteID) (more bool) {
		if id.Compare(from) >= 0 && id.Compare(to) <= 0 {
			ids = append(ids, id)
		}
		return id.Compare(to) < 0 && len(ids) <= limit
	}
	if from.Compare(s.top) <= 0 {
		s.disk.Scan(s.prefix.Name(from), s.prefix.End(), func(_, page []byte) bool {
			for id := range slices.Chunk(page, idSize) {
				if !take(format.NoteID(id)) {
					return false
				}
			}
			return true
		})
	}
	for _, e := range s.recent[below(s.recent, &from):] {
		if e.by <= number && !take(e.id) {
			break
		}
	}
	if len(ids) > limit {
		return nil, false
	}
	slices.SortFunc(ids, format.NoteID.Compare)
	return slices.Compact(ids), true // a restart may restore some that a merge had moved
}
