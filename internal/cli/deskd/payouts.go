package deskd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/time/rate"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/payfile"
)

const progressEvery = 200 * time.Millisecond

// A Payout says what became of a file's rows.
type Payout struct {
	Outcome string              `json:"outcome"`
	Paid    int                 `json:"paid"`
	Earlier int                 `json:"paid_earlier"`
	Open    int                 `json:"open"`
	Refused []client.RefusedRow `json:"refused"`
	Error   string              `json:"error,omitempty"`
}

// A payoutLine tells of progress, or last of the result.
type payoutLine struct {
	Done   uint64  `json:"done,omitempty"`
	Total  uint64  `json:"total,omitempty"`
	Result *Payout `json:"result,omitempty"`
}

// PayFile has a writer pay a payout file. After an error it has paid nothing.
func PayFile(ctx context.Context, writer *client.Writer, file io.Reader, run string, progress func(done, total uint64)) (Payout, error) {
	rows, err := payfile.Read(file, run)
	if err != nil {
		return Payout{}, invalid(err)
	}
	keepNames := func() error {
		byPayee := payfile.NamedByPayee(&rows[0], run)
		if !byPayee {
			if err := writer.CheckRunName(ctx, run, rows); err != nil || run == "" {
				return err
			}
		}
		same, err := writer.BindRun(ctx, run, byPayee)
		if err == nil && !same {
			return invalid(fmt.Errorf(`the file has gained or lost its column "id" since the run %q began, so every row would pay again. `+
				"Undo that, and put any further payments in a file and a run of their own", run))
		}
		return err
	}
	counts, err := writer.PayRows(ctx, rows, keepNames, progress)
	told := Payout{client.Saved.String(), counts.Paid, counts.Earlier, counts.Open, append([]client.RefusedRow{}, counts.Refused...), ""}
	switch {
	case errors.Is(err, client.ErrInDoubt):
		told.Outcome, told.Error = client.InDoubt.String(), err.Error()
	case err != nil:
		return Payout{}, err
	case len(told.Refused) > 0:
		told.Outcome = client.Refused.String()
	}
	return told, nil
}

func (a *api) payFile(w http.ResponseWriter, r *http.Request) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	switch {
	case err != nil || len(query) != len(query["id"]) || query.Has("id") && query.Get("id") == "":
		return invalid(errors.New("give at most an id for the run, such as ?id=wages-2027-01"))
	case r.ContentLength > payfile.MaxBytes:
		return invalid(payfile.ErrTooLarge)
	}
	a.payout.Lock() // each holds its rows in memory, and counts on the balance
	defer a.payout.Unlock()
	stream, lines, pace := http.NewResponseController(w), json.NewEncoder(w), rate.Sometimes{Interval: progressEvery}
	say := func(line payoutLine) {
		w.Header().Set("Content-Type", "application/x-ndjson")
		_ = errors.Join(lines.Encode(line), stream.Flush()) // a caller that has gone ends the context
	}
	told, err := PayFile(r.Context(), a.writer, r.Body, query.Get("id"), func(done, total uint64) {
		pace.Do(func() { say(payoutLine{Done: done, Total: total}) })
	})
	if err == nil {
		say(payoutLine{Result: &told})
	}
	return err
}

// PayFile is PayFile at the desk.
func (r *Remote) PayFile(ctx context.Context, file io.Reader, run string, progress func(done, total uint64)) (Payout, error) {
	path := "/v1/payouts"
	if run != "" {
		path += "?id=" + url.QueryEscape(run)
	}
	stream, err := r.send(ctx, http.MethodPost, path, "text/csv", file)
	if _, answered := errors.AsType[*failure](err); answered {
		return Payout{}, err
	} else if err != nil {
		return Payout{}, fmt.Errorf("%w: %w", client.ErrInDoubt, err)
	}
	defer func() { _ = stream.Close() }()
	for lines := json.NewDecoder(stream); ; {
		var line payoutLine
		if err := lines.Decode(&line); err != nil {
			return Payout{}, fmt.Errorf("%w: the desk stopped answering (%w), so repeat the command", client.ErrInDoubt, err)
		} else if line.Result != nil {
			return *line.Result, nil
		}
		progress(line.Done, line.Total)
	}
}
