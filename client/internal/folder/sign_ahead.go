package folder

import (
	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/format"
)

// An Ahead is the advices of one draft that are being sealed. The zero value has none.
type Ahead struct {
	Sealing errgroup.Group
	Notes   []*format.Note // by their places among the relayed outputs; nil for any other
}
