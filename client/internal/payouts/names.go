package payouts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
)

// A run's name begins the id of each of its rows. So a repeat that forgets the name, or gains one, would pay them all again.

const (
	runsKept    = 256
	twinsSought = 1 << 16 // past that many lookups, rows that are evenly spread stand for the file
)

// runNames are those of a desk's latest runs whose rows had ids of their own, oldest first.
type runNames []string

func (n *runNames) Code(c *codec.Coder) {
	codec.Each(c, (*[]string)(n), runsKept, func(c *codec.Coder, name *string) { c.Text(name, api.MaxID) })
}

// CheckRunName is for PayRows' begin, where rows have ids of their own, after the run's name and a slash if it has one.
// It returns ErrInvalid if a named run would pay again what one without a name has paid, or the other way round.
// Two names are two runs. It records the name, for the runs that follow.
func CheckRunName(ctx context.Context, w *partition.Writer, name string, rows []Row) error {
	if err := TryRunName(ctx, w, name, rows); err != nil || name == "" {
		return err
	}
	return unchecked(recordRunName(ctx, w, name))
}

// TryRunName is CheckRunName for a dry run, so it records nothing.
func TryRunName(ctx context.Context, w *partition.Writer, name string, rows []Row) error {
	return unchecked(compareRuns(ctx, w, name, rows))
}

// BindRun records, for good and on every machine, which of two ways a payout of that name has of naming its rows. It reports whether that is this one.
func BindRun(ctx context.Context, w *partition.Writer, name string, way bool) (bool, error) {
	first, err := w.Client.PutRecord(ctx, runKey(w, name), &keyed.Record{Paid: way})
	return err == nil && first.Paid == way, unchecked(err)
}

// TryBindRun is BindRun for a dry run, so it records nothing.
func TryBindRun(ctx context.Context, w *partition.Writer, name string, way bool) (bool, error) {
	first, err := w.Client.ReadRecord(ctx, runKey(w, name))
	return err == nil && (first == nil || first.Paid == way), unchecked(err)
}

func runKey(w *partition.Writer, name string) format.Key {
	return keyed.SideKey(w.Client.Net, remote.FirstKey(w.Key), "payout "+name)
}

// unchecked leaves a payout in doubt if the operators could not be asked.
func unchecked(err error) error {
	if err != nil && !errors.Is(err, api.ErrInvalid) {
		return fmt.Errorf("%w: %w", api.ErrInDoubt, remote.IDUnchecked(err))
	}
	return err
}

func compareRuns(ctx context.Context, w *partition.Writer, name string, rows []Row) error {
	if name != "" {
		return checkTwins(ctx, w, rows, name, "")
	}
	var named runNames
	if _, err := w.Client.ReadSide(ctx, runNamesKey(w), &named); err != nil {
		return err
	}
	return checkTwins(ctx, w, rows, name, named...)
}

func runNamesKey(w *partition.Writer) format.Key {
	return keyed.SideKey(w.Client.Net, remote.FirstKey(w.Key), "payouts")
}

func recordRunName(ctx context.Context, w *partition.Writer, name string) error {
	for {
		var names runNames
		last, err := w.Client.ReadSide(ctx, runNamesKey(w), &names)
		if err != nil || slices.Contains(names, name) {
			return err
		}
		names = append(names[max(len(names)+1-runsKept, 0):], name)
		if won, err := w.Client.AppendSide(ctx, runNamesKey(w), last, &names); err != nil || won != nil {
			return err
		}
	}
}

// checkTwins looks for a row that is new in this run, and that one of some others has paid.
func checkTwins(ctx context.Context, w *partition.Writer, rows []Row, name string, others ...string) error {
	var sample []Row
	for i := 0; i < len(rows) && len(others) > 0; i += len(rows)*len(others)/twinsSought + 1 {
		sample = append(sample, rows[i])
	}
	for part := range slices.Chunk(sample, rowsAtOnce) {
		own, err := outcomesOf(ctx, w, part)
		if err != nil {
			return err
		}
		for _, other := range slices.Backward(others) {
			twins, err := outcomesOf(ctx, w, renamed(part, name, other))
			if err != nil {
				return err
			}
			for i, twin := range twins {
				if own[i] == nil && twin != nil && twin.Outcome != writer.Refused && !errors.Is(twin.Cause, writer.ErrKeyReused) {
					return paidInOtherRun(&part[i], other)
				}
			}
		}
	}
	return nil
}

// renamed returns a run's rows with the ids that they would have in another.
func renamed(rows []Row, from, to string) []Row {
	rows = slices.Clone(rows)
	for i := range rows {
		if from != "" {
			rows[i].ID = strings.TrimPrefix(rows[i].ID, from+"/")
		}
		if to != "" {
			rows[i].ID = to + "/" + rows[i].ID
		}
	}
	return rows
}

func paidInOtherRun(row *Row, name string) error {
	run, mend := fmt.Sprintf("the run %q", name), "give that as the run's id"
	if name == "" {
		run, mend = "a run with no id", "leave the run's id out"
	}
	return api.Invalid(fmt.Errorf("this run paid nothing, since %s has paid line %d already. To repeat that run, %s. "+
		"If these are new payments, give the rows new ids", run, row.Line, mend))
}
