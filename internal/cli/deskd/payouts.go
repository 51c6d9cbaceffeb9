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
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/payfile"
	"noterelay.example/noterelay/internal/memory"
)

const progressEvery = 200 * time.Millisecond

// A Payout says what became of a file's rows.
type Payout struct {
	Outcome string              `json:"outcome"`
	Paid    int                 `json:"paid"`
	Earlier int                 `json:"paid_earlier"`
	Open    int                 `json:"open"`
	Refused []client.RefusedRow `json:"refused"`
	Totals  payfile.Totals      `json:"totals,omitempty"` // of all the rows, whenever they were paid
	Error   string              `json:"error,omitempty"`
}

// Checked is the outcome of a dry run that found nothing wrong.
const Checked = "checked"

// A PayoutRun says how to pay a file.
type PayoutRun struct {
	ID     string   // begins each row's id; it may be ""
	Expect []string // the file's totals, each as ASSET=AMOUNT; none checks nothing
	Dry    bool     // check and count the rows, and pay none
}

var errDryRun = errors.New("it is a dry run")

// A payoutLine tells of progress, or last of the result.
type payoutLine struct {
	Done   uint64  `json:"done,omitempty"`
	Total  uint64  `json:"total,omitempty"`
	Result *Payout `json:"result,omitempty"`
}

// PayFile has a writer pay a payout file. After an error it has paid nothing.
func PayFile(ctx context.Context, writer *client.Writer, file io.Reader, run PayoutRun, progress func(done, total uint64)) (Payout, error) {
	expected, err := command.ParseExpected(run.Expect)
	if err != nil {
		return Payout{}, invalid(fmt.Errorf("the expected total: %w", err))
	}
	rows, err := payfile.Read(file, run.ID, memory.Limit())
	if err != nil {
		return Payout{}, invalid(err)
	}
	totals := payfile.TotalsOf(rows)
	begin := func() error { // which comes after the rows' own flaws, since those say more than a wrong total
		if err := totals.Check(expected); err != nil {
			return invalid(err)
		}
		if err := keepNames(ctx, writer, rows, run); err != nil || !run.Dry {
			return err
		}
		return errDryRun
	}
	counts, err := writer.PayRows(ctx, rows, begin, progress)
	told := Payout{
		Outcome: client.Saved.String(), Paid: counts.Paid, Earlier: counts.Earlier, Open: counts.Open,
		Refused: append([]client.RefusedRow{}, counts.Refused...), Totals: totals,
	}
	switch {
	case errors.Is(err, errDryRun):
		told.Outcome = Checked
	case errors.Is(err, client.ErrInDoubt):
		told.Outcome, told.Error = client.InDoubt.String(), err.Error()
	case err != nil:
		return Payout{}, err
	case len(told.Refused) > 0:
		told.Outcome = client.Refused.String()
	}
	return told, nil
}

// keepNames records how a run names its rows, and fails if an earlier run has paid them under other names.
// A dry run fails likewise, and records nothing.
func keepNames(ctx context.Context, writer *client.Writer, rows []client.Row, run PayoutRun) error {
	checkName, bind := writer.CheckRunName, writer.BindRun
	if run.Dry {
		checkName, bind = writer.TryRunName, writer.TryBindRun
	}
	byPayee := payfile.NamedByPayee(&rows[0], run.ID)
	if !byPayee {
		if err := checkName(ctx, run.ID, rows); err != nil || run.ID == "" {
			return err
		}
	}
	same, err := bind(ctx, run.ID, byPayee)
	if err == nil && !same {
		return invalid(fmt.Errorf(`the file has gained or lost its column "id" since the run %q began, so every row would pay again. `+
			"Undo that, and put any further payments in a file and a run of their own", run.ID))
	}
	return err
}

func parsePayoutRun(text string) (run PayoutRun, err error) {
	query, err := url.ParseQuery(text)
	for name, values := range query {
		switch {
		case name == "expect":
			run.Expect = values
		case name == "id" && len(values) == 1 && values[0] != "":
			run.ID = values[0]
		case name == "dry_run" && len(values) == 1 && (values[0] == "true" || values[0] == "false"):
			run.Dry = values[0] == "true"
		default:
			err = fmt.Errorf("%.40q is unknown, repeated or has a wrong value: write ?id=wages-2027-01&expect=USD=125000&dry_run=true", name)
		}
	}
	return run, err
}

func (run PayoutRun) query() string {
	query := url.Values{"expect": run.Expect}
	if run.ID != "" {
		query.Set("id", run.ID)
	}
	if run.Dry {
		query.Set("dry_run", "true")
	}
	return query.Encode()
}

func (a *api) payFile(w http.ResponseWriter, r *http.Request) error {
	run, err := parsePayoutRun(r.URL.RawQuery)
	switch {
	case err != nil:
		return invalid(err)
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
	told, err := PayFile(r.Context(), a.writer, r.Body, run, func(done, total uint64) {
		pace.Do(func() { say(payoutLine{Done: done, Total: total}) })
	})
	if err == nil {
		say(payoutLine{Result: &told})
	}
	return err
}

// PayFile is PayFile at the desk.
func (r *Remote) PayFile(ctx context.Context, file io.Reader, run PayoutRun, progress func(done, total uint64)) (Payout, error) {
	stream, err := r.send(ctx, http.MethodPost, "/v1/payouts?"+run.query(), "text/csv", file)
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
