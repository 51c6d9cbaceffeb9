package auditing

import (
	"context"

	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format/slip"
)

// findShortfalls returns what the totals lack of the banks' figures, if a recovery has come since those last matched.
func (k *closing) findShortfalls(ctx context.Context, verdict *books.Verdict) ([]books.Loss, error) {
	shortfalls := verdict.Shortfalls(k.options.Expect)
	if len(shortfalls) == 0 {
		return nil, nil
	}
	mark, err := k.RecoveryFence(ctx, k.auditor.Address())
	if err != nil || slip.Time(mark) <= k.record.matchedAt {
		return nil, err
	}
	return shortfalls, nil
}

// callForShortfalls records a call that writes them off. It takes only what the last close has named, or a mistyped
// figure would be written off unseen, beside whatever else a person meant to accept.
func (k *closing) callForShortfalls(ctx context.Context, verdict *books.Verdict) (recalled bool, _ error) {
	named := k.record.shortfalls
	if !k.options.AcceptOpenings || len(named) == 0 || !books.SameLosses(named, verdict.Shortfalls(k.options.Expect)) {
		return false, nil
	}
	k.record.waiting, k.record.shortfalls = k.record.waiting.WithShortfalls(named), nil
	_, err := WritePost(ctx, k.Conn, k.side, &k.record)
	return true, err
}
