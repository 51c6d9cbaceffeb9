package client

import (
	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
)

// A writer drafts its next transition only once the last is sealed, so those two bound how fast a teller drains a backlog.
// It therefore seals its advices while the draft goes on. Its transfers wait, so that each shop has one signature to check.

// aheadBatch is how many outputs are looked at together.
const aheadBatch = 64

// An ahead is the advices of one draft that are being sealed. The zero value has none.
type ahead struct {
	sealing errgroup.Group
	notes   []*Note // by their places among the relayed outputs; nil for any other
}

// sealAhead is called between two steps of a draft. A later step only adds outputs.
func (w *Writer) sealAhead(d *draft, a *ahead) {
	if len(d.event.Relayed)-len(a.notes) < aheadBatch {
		return
	}
	header, now := Header{Account: d.accountID, Partition: w.key.Address(), Number: d.number}, w.client.now()
	var batch []seal.Unsealed
	for i := len(a.notes); i < len(d.event.Relayed); i++ {
		a.notes = append(a.notes, nil)
		if out := &d.event.Relayed[i]; out.Advice != nil {
			a.notes[i] = new(format.NewNote(out.Via, now, header.Stamp(i)))
			batch = append(batch, seal.Unsealed{Note: a.notes[i], Slip: out.Advice})
		}
	}
	a.sealing.Go(func() error { return sealAll(w.wallet.seals.sealer, batch, 0) })
}

// has reports whether an output is among them. None is if the draft has made a payment since, which comes first and moves them all.
func (a *ahead) has(e *Event, index int) bool {
	return len(e.Paid) == 0 && index < len(a.notes) && a.notes[index] != nil
}
