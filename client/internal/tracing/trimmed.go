package tracing

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/layout"
)

// TrimmedLegs returns what Trace needs of a payment whose event the folder lacks, or nil. It may ask the operators.
func TrimmedLegs(r *folder.Records, id string) (legs []api.Leg, err error) {
	if found, err := layout.Get(r.Book.Store, layout.LegsPrefix+id, folder.CodeLegs(&legs)); found || err != nil {
		return legs, err
	}
	return chainLegs(context.Background(), r, id)
}
