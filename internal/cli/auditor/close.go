package auditor

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
)

func CloseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "close --account FILE --key FILE",
		Short: "Close a treasury's books, and write the signed report",
		Long: `Close a treasury's books at its latest root, with an auditor's key. The report has, for each
asset, the deposits and payouts by bank, what the desks hold together, and what wallets are
owed. It counts money on its way, and shows no desk's balance. 'noterelay verify' checks it offline.

Running desks and tellers answer by themselves, and any other desk at its next 'receive'.
If one has not answered in time, this names it and exits with 4. Repeat the command, on any
machine, to go on at the same root. It also exits with 4 if it cannot tell whether the books
are right, since a desk has left with no last answer. Then go on with --accept-openings.
So too if a recovery has lost notes between members: this names their amounts, and that writes them off.

It exits with 1, and names the member, if one paid what it did not have, or credited a sender
that is no bank. A treasury with no banks only lists its senders. Deposits are each desk's own
word, so give --expect the banks' figures.`,
		Example: "  noterelay close --account net/treasury.toml --key net/auditor.key --expect USD=1000",
	}
	var options client.CloseOptions
	out := cmd.Flags().String("out", "", "the report `file` to create (default: close-TIME.report)")
	figures := addTotalsFlag(cmd)
	cmd.Flags().DurationVar(&options.Wait, "wait", 20*time.Second, "how long to wait for the members' answers")
	cmd.Flags().BoolVar(&options.NewRoot, "new-root", false, "give up a close that still waits, and begin another")
	cmd.Flags().BoolVar(&options.AcceptOpenings, "accept-openings", false, "take changed opening positions on trust, as after a carry-over or an abandoned desk, and write off lost notes")
	session.AsAccountReader(cmd, func(s *session.Session, account *client.Account) (err error) {
		options.Expect, err = command.ParseExpected(*figures)
		if err := errors.Join(command.FlagError("expect", err), command.FlagError("out", checkReportPath(*out))); err != nil {
			return err
		}
		if options.Wait < 0 {
			return command.FlagError("wait", errors.New("give 0 or more, such as 1m"))
		}
		options.Progress = command.NewMeter(cmd, "Members that have answered")
		return closeBooks(s, account, options, *out)
	})
	cmd.Flag("key").Usage = "the key `file` of one of the account's auditors (required)"
	return cmd
}

// checkReportPath comes first, since a close that has ended cannot be made again.
func checkReportPath(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists, and is left as it is: choose another name", path)
	}
	trial, err := os.CreateTemp(filepath.Dir(path), ".close-")
	if err != nil {
		return fmt.Errorf("no report can be written in %s: %w", filepath.Dir(path), errors.Unwrap(err))
	}
	return errors.Join(trial.Close(), os.Remove(trial.Name()))
}

func closeBooks(s *session.Session, account *client.Account, options client.CloseOptions, path string) error {
	began := time.Now().Truncate(time.Millisecond)
	verdict, report, err := s.CloseBooks(s.Cmd.Context(), s.Key, account, options)
	if err != nil {
		return err
	}
	if report == nil {
		return emitVerdict(s.Cmd, "", "The books are NOT CLOSED yet.", verdict)
	}
	path = cmp.Or(path, verdict.Time.Format("close-20060102-150405.000Z.report"))
	if err := client.SaveProof(path, report); err != nil {
		return fmt.Errorf("save the report: %w\nMake room, and close the books again", err)
	}
	err = emitVerdict(s.Cmd, path, "The books are closed, and the report is in "+command.Printable(path)+".", verdict)
	if len(verdict.Faults) > 0 && verdict.Time.Before(began) {
		return fmt.Errorf("%w\nThis finished a close that was begun earlier, so its totals are of then. If --expect has later figures, close again", err)
	}
	return err
}

// emitVerdict prints a close, and returns an error unless it has ended with no fault.
func emitVerdict(cmd *cobra.Command, path, title string, v *client.Verdict) error {
	text := fmt.Sprintf("%s\nAs of %s, at height %d, with %d desks and %d tellers.\n", title, v.Time.Format("2006-01-02 15:04:05 MST"), v.Height, v.Desks, v.Tellers)
	for _, total := range v.Totals {
		text += "\n" + describeTotal(total)
	}
	if v.IsClosed() && len(v.Totals) == 0 {
		text += "The treasury has never held money.\n"
	}
	for _, desk := range v.Abandoned {
		text += fmt.Sprintf("Desk %v has left with no last answer, so its own deposits and payouts are not counted.\n", desk)
	}
	if len(v.Accepted) > 0 {
		text += fmt.Sprintf("This close takes the opening positions of %d members on trust, and fixes them.\n", len(v.Accepted))
	}
	for _, l := range v.Losses {
		where := fmt.Sprintf("between %v and %v", l.Members[0], l.Members[1])
		if l.IsAtBank() {
			where = "on its way to or from a bank"
		}
		text += fmt.Sprintf("A recovery lost %v %s %s, which is written off.\n", l.Amount, l.Asset, where)
	}
	for _, l := range v.Short {
		text += fmt.Sprintf("The banks have %v %s more than the books.\n", l.Amount, l.Asset)
	}
	for _, l := range v.Missing {
		text += fmt.Sprintf("It misses %v %s between %v and %v.\n", l.Amount, l.Asset, l.Members[0], l.Members[1])
	}
	for _, wait := range v.Waits {
		role := map[bool]string{false: "desk", true: "teller"}[wait.Teller]
		text += fmt.Sprintf("It waits for %s %v: %s.\n", role, wait.Member, command.Printable(wait.Why))
	}
	for _, doubt := range v.Doubts {
		text += "It cannot tell whether the books are right: " + doubt.Text + ".\n"
	}
	failure := failureOf(v)
	return errors.Join(failure, command.Emit(cmd, struct {
		File   string `json:"file,omitempty"`
		OK     bool   `json:"ok"`
		Kind   string `json:"kind"`
		Closed bool   `json:"closed"`
		*client.Verdict
	}{path, failure == nil, "close", v.IsClosed(), v}, text))
}

func describeTotal(t books.Total) string {
	type row struct{ amount, what string }
	var rows []row
	if t.Opening.Sign() != 0 {
		rows = append(rows, row{t.Opening.String(), "from earlier releases"})
	}
	for _, s := range t.Sources {
		if s.Kind == books.KeptByBanks {
			rows = append(rows, row{s.Deposits.String(), "more at the banks, since its notes were lost"})
			continue
		}
		party := map[books.SourceKind]string{books.Bank: "bank", books.Sender: "sender", books.AbandonedDesk: "abandoned desk"}[s.Kind]
		if s.Party == (client.Address{}) {
			party = "other " + party + "s"
		} else {
			party += " " + s.Party.String()
		}
		rows = append(rows, row{s.Deposits.String(), "in from " + party})
		if s.Payouts.Sign() != 0 {
			rows = append(rows, row{s.Payouts.String(), "out to it"})
		}
	}
	if t.Lost.Sign() != 0 {
		rows = append(rows, row{t.Lost.String(), "lost in recoveries"})
	}
	rows = append(rows, row{t.Total.String(), "in total"}, row{t.Held.String(), "of that held by desks"}, row{t.Owed.String(), "of that at tellers"})
	width, text := len(slices.MaxFunc(rows, func(a, b row) int { return len(a.amount) - len(b.amount) }).amount), ""
	for _, r := range rows {
		text += fmt.Sprintf("  %*s %s %s\n", width, r.amount, t.Asset, r.what)
	}
	return text
}

func failureOf(v *client.Verdict) (err error) {
	for _, fault := range v.Faults {
		err = errors.Join(err, errors.New(fault.Text))
	}
	switch {
	case slices.ContainsFunc(v.Faults, func(f books.Fault) bool { return f.Kind == books.Reopened }):
		return fmt.Errorf("the books are wrong:\n%w\nIf a carry-over or a settled suspense entry explains the total, close again with --accept-openings", err)
	case len(v.Short) > 0:
		return fmt.Errorf("the books are wrong:\n%w\nThe network was recovered, so a payout or a deposit may be lost. "+
			"If the banks confirm that, write it off with --accept-openings and the same --expect", err)
	case err != nil:
		return fmt.Errorf("the books are wrong:\n%w", err)
	case len(v.Missing) > 0:
		return command.ExitWith(command.StatusInDoubt, errors.New("the network was recovered, so the money that the close misses may be lost.\n"+
			"Repeat this command. If the amounts stay, write them off with --accept-openings, and settle them between those members"))
	case len(v.Doubts) > 0 && v.IsAnswered():
		return command.ExitWith(command.StatusInDoubt, errors.New("the close cannot tell whether the books are right, since a desk has left with no last answer.\n"+
			"If the banks' figures explain the totals, close the books with --accept-openings and --expect"))
	case !v.IsClosed():
		return command.ExitWith(command.StatusInDoubt, fmt.Errorf("the close waits for %d of %d members.\nHave each run, or 'noterelay receive' once, and repeat this command", len(v.Waits), v.Desks+v.Tellers))
	}
	return nil
}
