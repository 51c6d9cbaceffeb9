package partition

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
)

// submitAsSpelt repeats a batch under an earlier spelling of its id, unless that one's transition never committed. It runs outside the loop.
func (w *Writer) submitAsSpelt(id string, batch []api.Outgoing, done func(api.Result)) {
	used, err := w.hasUsed(id)
	if err != nil {
		done(api.DoubtError(format.NoteID{}, remote.IDUnchecked(err)))
		return
	}
	for i := 0; used && i < len(batch); i++ {
		batch[i].ID = id
	}
	w.route(batch, done)
}
