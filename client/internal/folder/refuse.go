package folder

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/clientcore/writer"
)

func PutBar(p *writer.Payment, cause error) statestore.Edit {
	e := Entry{Fingerprint: p.Terms, Note: p.NoteID, Refusal: api.RefusalOf(cause)}
	return layout.Put(layout.IDPrefix+p.ID, e.Code)
}

// Declined returns the payments whose keys the transition refuses.
func (p *Pending) Declined() []*writer.Payment {
	return p.Payments[len(p.Payments)-len(api.ExtrasOf(p.Event).Refused):]
}
