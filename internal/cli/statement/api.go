package statement

import (
	"context"
	"io"
	"iter"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

// Serve is a running desk's deskd.Statement. A response has no place for a warning, so it is whole or it fails.
func Serve(ctx context.Context, s *session.Session, writer *client.Writer, given map[string]string, asCSV bool, out io.Writer) error {
	q, err := readQuery(ctx, s.Client, given, "")
	if err != nil {
		return err
	}
	l := &ledger{Client: s.Client, ctx: ctx, key: s.Key, history: historyOf(writer), warn: func(string, ...any) {}, needsChain: true}
	l.endPeriod = func(end time.Time) error { return writer.EndPeriod(ctx, end) }
	if asCSV {
		return l.print(&q, inCSV, out)
	}
	return l.print(&q, inJSON, out)
}

func historyOf(writer *client.Writer) eventLog {
	events := func(after uint64) iter.Seq2[*deskd.Event, error] {
		return func(yield func(*deskd.Event, error) bool) {
			for event, err := range writer.Events(after) {
				if err != nil {
					yield(nil, err)
				} else if !yield(deskd.EventOf(event), nil) {
					return
				}
			}
		}
	}
	return func(after uint64, ends func(client.Leaf)) iter.Seq2[*deskd.Event, error] {
		ends(writer.Last())
		return liveLog{events, writer.Trimmed}.after(after)
	}
}
