package signing

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
)

// A writer drafts its next transition only once the last is sealed, so those two bound how fast a teller drains a backlog.
// It therefore seals its advices while the draft goes on. Its transfers wait, so that each shop has one signature to check.

// AheadBatch is how many outputs are looked at together.
const AheadBatch = 64

// SealAhead is called between two steps of a draft. A later step only adds outputs.
func (s *Signer) SealAhead(d *booking.Draft, a *folder.Ahead) {
	if len(d.Event.Relayed)-len(a.Notes) < AheadBatch {
		return
	}
	header, now := format.Header{Account: d.AccountID, Partition: s.Key.Address(), Number: d.Number}, s.Client.Now()
	var batch []seal.Unsealed
	for i := len(a.Notes); i < len(d.Event.Relayed); i++ {
		a.Notes = append(a.Notes, nil)
		if out := &d.Event.Relayed[i]; out.Advice != nil {
			a.Notes[i] = new(format.NewNote(out.Via, now, header.Stamp(i)))
			batch = append(batch, seal.Unsealed{Note: a.Notes[i], Slip: out.Advice})
		}
	}
	a.Sealing.Go(func() error { return sealAll(s.Seals.Sealer, batch, 0) })
}

// has reports whether an output was sealed ahead. None is if the draft has made a payment since, which comes first and moves them all.
func has(a *folder.Ahead, e *api.Event, index int) bool {
	return len(e.Paid) == 0 && index < len(a.Notes) && a.Notes[index] != nil
}
