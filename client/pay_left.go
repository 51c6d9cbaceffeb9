package client

import (
	"context"
	"errors"

	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

var errPayerLeft = errors.New("this desk has left its account, and never paid that id")

// settleAfterLeaving ends the doubt of a writer that was denied its chain, if that has closed. The chain is then its last word on each id.
func (w *Writer) settleAfterLeaving(ctx context.Context, id string, p Payment, doubt Result) Result {
	if problem, is := errors.AsType[*Problem](doubt.Err); doubt.Outcome != InDoubt || id == "" || !is || problem.Reason != wire.Denied {
		return doubt
	}
	c, terms := w.client, p.fingerprint(w.client.net)
	if c.LeftWithoutPaying(ctx, w.key, id) {
		return refused(NoteID{}, errPayerLeft)
	}
	header, paid, _, err := c.findPayout(ctx, w.key, id, 0)
	if err != nil || header == nil {
		return doubt
	}
	result := w.resultOf(payoutResult(id, &ledger.PastPayout{Payout: *paid, Number: header.Number}, &terms, refusedLongAgo))
	result.Ref = c.RefOf(w.key, id, 0)
	return w.settleUnlessLost(id, Settlement{result, []NoteID{result.NoteID}}, []Outgoing{{ID: id, Payment: p}}).Result
}
