package api

import (
	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/internal/format/ledger"
)

func EditsOf(change ledger.Change) register.Edits {
	edits := make(register.Edits, len(change.Edits))
	for _, e := range change.Edits {
		edits[e.Key] = e.Value
	}
	delete(edits, ledger.PayoutsKey)
	return edits
}
