package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/payfile"
)

const payFileHelp = `With --file, a desk pays each row of a CSV, once it has checked them all. The first row
names the columns: to, amount, asset, and optionally memo and id. --id names the run, and
begins each row's id. With no column of ids it is required, and a payee can have one row for
each asset. Repeating the command pays only what is left, however the file is sorted.

`

// payFile is 'pay --file'.
func (s *session) payFile(path string) error {
	run := s.cmd.Flag("id")
	if run.Changed && run.Value.String() == "" {
		return flagError("id", errors.New("it is empty, as from a variable that is not set"))
	}
	file, err := os.Open(path)
	if err != nil {
		return flagError("file", err)
	}
	defer func() { _ = file.Close() }()
	switch info, err := file.Stat(); {
	case err == nil && info.IsDir():
		return flagError("file", fmt.Errorf("%s is a folder", path))
	case err == nil && info.Size() > payfile.MaxBytes:
		return flagError("file", payfile.ErrTooLarge)
	}
	told, err := s.payRows(file, run.Value.String())
	if client.IsOverLimit(err) || errors.Is(err, deskd.ErrOverLimit) {
		return exitWith(statusRefused, err)
	} else if err != nil {
		return err
	}
	var text strings.Builder
	for _, row := range told.Refused {
		fmt.Fprintf(&text, "line %d, %q: %s\n", row.Line, row.ID, printable(row.Reason))
	}
	fmt.Fprintf(&text, "%s\t%d paid now, %d paid earlier, %d refused, %d open", told.Outcome, told.Paid, told.Earlier, len(told.Refused), told.Open)
	err = emit(s.cmd, told, text.String())
	switch told.Outcome {
	case client.InDoubt.String():
		return exitWith(statusInDoubt, errors.New(told.Error+"\nRepeat the command: it pays only what is left"))
	case client.Refused.String():
		return exitWith(statusRefused, errors.New("the refused rows will never be paid under their ids. Put only those in a new file, with new ids"))
	}
	return err
}

func (s *session) payRows(file io.Reader, run string) (deskd.Payout, error) {
	ctx, meter := s.cmd.Context(), newMeter(s.cmd, "Paying")
	desk, err := s.findDesk()
	if err != nil {
		return deskd.Payout{}, err
	}
	progress(s.cmd, "Checking every row")
	if desk != nil {
		return desk.PayFile(ctx, file, run, meter)
	}
	if err := s.spareBeforeIDs(); err != nil {
		return deskd.Payout{}, err
	}
	writer, err := s.openWriter("")
	if err != nil {
		return deskd.Payout{}, err
	}
	defer func() { _ = writer.Close() }() // what matters was synced before each row was answered
	return deskd.PayFile(ctx, writer, file, run, meter)
}
