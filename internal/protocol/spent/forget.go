package spent

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// Forget takes ids out of some of the pages from one id up to another: those that goes allows, but never the top.
// It returns the greatest that it took out, or zero, and where to go on if there may be more.
//
// Has and Spend know nothing of such ids afterwards. The caller must look elsewhere for any id up to the greatest.
func (s *Set) Forget(from, to format.NoteID, goes func(format.NoteID) bool) (greatest format.NoteID, next *format.NoteID) {
	var pages []page
	s.disk.Scan(s.prefix.Name(from), s.prefix.End(), func(_, value []byte) bool {
		p := page{ids: slices.Clone(value)}
		if format.NoteID(p.ids).Compare(to) >= 0 {
			return false
		}
		if len(pages) == forgetPages {
			next = new(p.last())
			return false
		}
		pages = append(pages, p)
		return true
	})
	for _, old := range pages {
		var left page
		for chunk := range slices.Chunk(old.ids, idSize) {
			if id := format.NoteID(chunk); id != s.top && id.Compare(to) < 0 && goes(id) {
				greatest = id
			} else {
				left.ids = append(left.ids, chunk...)
			}
		}
		if len(left.ids) == len(old.ids) {
			continue
		}
		s.cache = nil
		s.disk.Delete(s.prefix.Name(old.last()))
		if len(left.ids) > 0 {
			s.disk.InsertBytes(s.prefix.Name(left.last()), left.ids)
		}
	}
	return greatest, next
}

// forgetPages is how many pages one Forget reads, which is about a round's background work.
const forgetPages = 24
