package holder

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/payfile"
	"noterelay.example/noterelay/internal/cli/session"
)

const payFileHelp = `With --file, a desk pays each row of a CSV, once it has checked them all. The first row
names the columns: to, amount, asset, and optionally memo and id. --id names the run, and
begins each row's id. With no column of ids it is required, and a payee can have one row for
each asset. Repeating the command pays only what is left, however the file is sorted.

A file that was cut short may still be valid, so give its total with --expect. --dry-run
checks the rows and the balance, prints the totals, and pays nothing.

`

const (
	expectFlag = "expect"
	dryRunFlag = "dry-run"
)

var errPayoutInterrupted = errors.New("the payout was interrupted, and only the rows that were signed by then are paid.\n" +
	"Add --dry-run to count them, or repeat the command to pay the rest")

// payFile is 'pay --file'.
func payFile(s *session.Session, path string) error {
	run := s.Cmd.Flag("id")
	if run.Changed && run.Value.String() == "" {
		return command.FlagError("id", errors.New("it is empty, as from a variable that is not set"))
	}
	file, err := os.Open(path)
	if err != nil {
		return command.FlagError("file", err)
	}
	defer func() { _ = file.Close() }()
	switch info, err := file.Stat(); {
	case err == nil && info.IsDir():
		return command.FlagError("file", fmt.Errorf("%s is a folder", path))
	case err == nil && info.Size() > payfile.MaxBytes:
		return command.FlagError("file", payfile.ErrTooLarge)
	}
	terms := deskd.PayoutRun{ID: run.Value.String()}
	terms.Expect, _ = s.Cmd.Flags().GetStringArray(expectFlag) // pay has both flags
	terms.Dry, _ = s.Cmd.Flags().GetBool(dryRunFlag)
	told, err := payRows(s, file, terms)
	inDoubt := errors.Is(err, client.ErrInDoubt) || told.Outcome == client.InDoubt.String()
	if inDoubt && s.Cmd.Context().Err() != nil {
		return command.ExitWith(command.StatusInDoubt, errPayoutInterrupted)
	} else if client.IsOverLimit(err) || errors.Is(err, command.ErrOverLimit) {
		return command.ExitWith(command.StatusRefused, err)
	} else if err != nil {
		return err
	}
	var text strings.Builder
	for _, row := range told.Refused {
		fmt.Fprintf(&text, "line %d, %q: %s\n", row.Line, row.ID, command.Printable(row.Reason))
	}
	fmt.Fprintf(&text, "%s\t%d paid now, %d paid earlier, %d refused, %d open", told.Outcome, told.Paid, told.Earlier, len(told.Refused), told.Open)
	if terms.Dry {
		fmt.Fprintf(&text, "\nthe file comes to %s", command.Printable(told.Totals.String()))
	}
	err = command.Emit(s.Cmd, told, text.String())
	switch told.Outcome {
	case client.InDoubt.String():
		return command.ExitWith(command.StatusInDoubt, errors.New(told.Error+"\nRepeat the command: it pays only what is left"))
	case client.Refused.String():
		return command.ExitWith(command.StatusRefused, errors.New("the refused rows will never be paid under their ids. Put only those in a new file, with new ids"))
	}
	return err
}

func payRows(s *session.Session, file io.Reader, run deskd.PayoutRun) (deskd.Payout, error) {
	ctx, meter := s.Cmd.Context(), command.NewMeter(s.Cmd, "Paying")
	desk, err := s.FindDesk()
	if err != nil {
		return deskd.Payout{}, err
	}
	command.Progress(s.Cmd, "Checking every row")
	if desk != nil {
		return desk.PayFile(ctx, file, run, meter)
	}
	if err := spareBeforeIDs(s); err != nil {
		return deskd.Payout{}, err
	}
	writer, err := s.OpenToTrade("")
	if err != nil {
		return deskd.Payout{}, command.BeforeRepeat(err)
	}
	defer func() { _ = writer.Close() }() // what matters was synced before each row was answered
	return deskd.PayFile(ctx, writer, file, run, meter)
}
