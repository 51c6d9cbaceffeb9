package booking

import (
	"noterelay.example/noterelay/internal/money"
)

// An Aside is the notes that wait for one answer, or for one search of the archive.
type Aside struct {
	Arrivals
	Needs []money.Need // of each
}

func (s *Aside) Add(a *Arrivals, i int, need money.Need) {
	s.Opened, s.places, s.sizes = append(s.Opened, a.Opened[i]), append(s.places, a.places[i]), append(s.sizes, a.sizes[i])
	s.Needs = append(s.Needs, need)
}
