package partition

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/tracing"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

var errPayerLeft = errors.New("this desk has left its account, and never paid that id")

// settleAfterLeaving ends the doubt of a writer that was denied its chain, if that has closed. The chain is then its last word on each id.
func (w *Writer) settleAfterLeaving(ctx context.Context, id string, p api.Payment, doubt api.Result) api.Result {
	if problem, is := errors.AsType[*wire.Problem](doubt.Err); doubt.Outcome != api.InDoubt || id == "" || !is || problem.Reason != wire.Denied {
		return doubt
	}
	c, terms := w.Client, api.Fingerprint(&p, w.Client.Net)
	if tracing.LeftWithoutPaying(ctx, c, w.Key, id) {
		return api.RefusalError(format.NoteID{}, errPayerLeft)
	}
	header, paid, _, err := tracing.FindPayout(ctx, c, w.Key, id, 0)
	if err != nil || header == nil {
		return doubt
	}
	result := w.resultOf(payoutResult(id, &ledger.PastPayout{Payout: *paid, Number: header.Number}, &terms, folder.RefusedLongAgo))
	result.Ref = c.RefOf(w.Key, id, 0)
	return w.settleUnlessLost(id, Settlement{result, []format.NoteID{result.NoteID}}, []api.Outgoing{{ID: id, Payment: p}}).Result
}
