package partition

import (
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
)

func (w *Writer) standings() remote.Standings {
	return remote.Standings{Asked: map[format.Address]remote.StandingOrError{}, Closed: &w.departures.closed}
}
