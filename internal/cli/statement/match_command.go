package statement

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

// lookBacks are how far before the period the chain is read: further only if some row is not found.
var lookBacks = []time.Duration{time.Hour, 7 * 24 * time.Hour}

const (
	maxDecimals = 19
	maxSought   = 100 // notes that are looked for in the members' mailboxes
)

func MatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "match --key FILE --file CSV [--from WHEN] [--to WHEN] [--books CSV...]",
		Short: "Compare the bank's own file with its chain, and with the members' books",
		Long: `Compare the bank's own file with its chain, and that with the members' statements. It names each
row that is missing, doubled, of another amount, or on its way, and then exits with 1.
It writes nothing, and fences no writer.

The file is a CSV, as any spreadsheet saves it. Other columns than these are passed over:

  kind    deposit, declined, payout or return
  id      the --id of the deposit, or the id of the payout's note
  amount  in the asset's smallest unit, or as --decimals says
  asset

The books are the output of 'statement --csv' for every desk and teller. Let those run on past
the period's end. Without --books, only the file and the chain are compared.

--from and --to are as for 'statement', and say what the file must have. The chain is read from
up to a week before.`,
		Example: `  noterelay bank match --key net/bank.key --file day.csv --decimals USD=2 \
      --from 2027-01-31 --to 2027-01-31 --books desk-*.csv teller-*.csv`,
		Args: cobra.ArbitraryArgs, // the rest of --books
	}
	file := cmd.Flags().String("file", "", "the bank's own `CSV` (required)")
	books := cmd.Flags().StringArray("books", nil, "the members' statements, one `CSV` or several")
	decimals := cmd.Flags().StringToInt("decimals", nil,
		"how many decimals the file gives an asset, as `ASSET=N`, such as USD=2,EUR=2")
	cmd.Flags().String("from", "", "the period starts at this `moment`")
	cmd.Flags().String("to", "", "it ends before this `moment`, or with this day")
	command.Require(cmd, "file")
	return session.AsKeyHolder(cmd, "the bank", func(s *session.Session) error {
		rest := cmd.Flags().Args()
		if len(rest) > 0 && len(*books) == 0 {
			return command.BadInput(fmt.Errorf("%.80q follows no --books", rest[0]))
		}
		m, err := readMatching(s, *file, *decimals, slices.Concat(*books, rest))
		if err != nil {
			return err
		}
		matched, differences, err := m.run(s)
		if err != nil {
			return err
		}
		return m.emit(cmd, matched, differences)
	})
}

func readMatching(s *session.Session, file string, decimals map[string]int, books []string) (m matching, err error) {
	for asset, places := range decimals {
		if places < 0 || places > maxDecimals {
			return m, command.FlagError("decimals", fmt.Errorf("%.32q cannot have %d", asset, places))
		}
	}
	m.file, err = readBankFile(file, decimals)
	if err != nil {
		return m, command.FlagError("file", err)
	}
	for _, path := range books {
		rows, err := readBooks(path, s.Key.Address())
		if err != nil {
			return m, command.FlagError("books", err)
		}
		m.books, m.hasBooks = append(m.books, rows...), true
	}
	given := map[string]string{}
	for _, name := range []string{"from", "to"} {
		if flag := s.Cmd.Flag(name); flag.Changed {
			given[name] = flag.Value.String()
		}
	}
	if err := s.CheckIsBank(); err != nil {
		return m, err
	}
	m.period, err = readQuery(s.Cmd.Context(), s.Client, given, "--")
	return m, err
}

func (m *matching) run(s *session.Session) (matched int, differences []difference, _ error) {
	waiting, err := waitingPayouts(s) // first, since a note moves from the mailbox into the chain
	if err != nil {
		return 0, nil, err
	}
	unfound := func(d difference) bool { return d.Is == onlyInFile || d.Is == onlyInBooks && !waiting[d.Ref] }
	for _, back := range lookBacks {
		var from time.Time
		if !m.period.from.IsZero() {
			from = m.period.from.Add(-back)
		}
		m.chain, err = readChainRows(s, from)
		if err != nil {
			return 0, nil, err
		}
		matched, differences = m.differences()
		if from.IsZero() || !slices.ContainsFunc(differences, unfound) {
			break
		}
	}
	sought := 0
	for i, d := range differences {
		moving := d.Is == onlyInBooks && d.Kind == deskd.CashOut && waiting[d.Ref]
		if d.Is == notInBooks && d.Kind != deskd.CashOut && sought < maxSought {
			fate, err := s.Fate(s.Cmd.Context(), client.Sent{To: d.mailbox, Result: client.Result{NoteID: d.note}})
			if err != nil {
				return 0, nil, err
			}
			moving, sought = fate == client.Waiting, sought+1
		}
		if moving {
			differences[i].Is = onItsWay
		}
	}
	return matched, differences, nil
}

// waitingPayouts returns the Refs of those in the bank's mailbox.
func waitingPayouts(s *session.Session) (map[client.Ref]bool, error) {
	waiting := map[client.Ref]bool{}
	for note, err := range s.Inbox(s.Cmd.Context(), s.Key) {
		if err != nil {
			return nil, err
		}
		if note.Kind == client.KindTransfer && slices.Contains(s.Network().Trusted, note.Stamp.Account) {
			waiting[note.Ref] = true
		}
	}
	return waiting, nil
}

// readChainRows reads the chain alone, so every machine gives the same answer.
func readChainRows(s *session.Session, from time.Time) ([]*booked, error) {
	noEvents := func(uint64, func(client.Leaf)) iter.Seq2[*deskd.Event, error] {
		return func(func(*deskd.Event, error) bool) {}
	}
	l := &ledger{Client: s.Client, ctx: s.Cmd.Context(), key: s.Key, history: noEvents, needsChain: true}
	l.warn = func(string, ...any) {}
	var entries []entry
	err := l.answer(&query{from: from}, func(r row) error {
		e, _ := r.(entry)
		if e.Kind == kindGap {
			return fmt.Errorf("an earlier release wrote the bank's transition %d: give a later --from", e.Number)
		} else if e.Note != nil {
			entries = append(entries, e)
		}
		return nil
	})
	return chainRows(entries), err
}

func (m *matching) emit(cmd *cobra.Command, matched int, differences []difference) error {
	for _, d := range differences {
		if err := command.Emit(cmd, d, d.String()); err != nil {
			return err
		}
	}
	for _, row := range m.outside {
		command.Progress(cmd, "Outside the period, so check that no other day's file has it: %s of %s, id %q (%s)",
			row.Kind, row.money(), row.ID, command.Printable(row.Where))
	}
	if !m.hasBooks {
		command.Progress(cmd, "No --books were given, so only the file and the bank's chain were compared.")
	}
	counts := map[string]int{"matched": matched, "differences": len(differences), "outside_period": len(m.outside)}
	text := fmt.Sprintf("%d matched. Differences: %d.", matched, len(differences))
	if len(m.outside) > 0 {
		text += fmt.Sprintf(" Outside the period: %d.", len(m.outside))
	}
	err := command.Emit(cmd, counts, text)
	if err == nil && len(differences) > 0 {
		err = errors.New("some rows do not match")
	}
	return err
}
