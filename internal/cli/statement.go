package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
)

const timeLayout = "2006-01-02T15:04:05.000Z"

// An entry is one line of a statement.
type entry struct {
	Number uint64 `json:"number"`
	Kind   string `json:"kind"`
	*deskd.Note
	Party    string `json:"counterparty,omitempty"`
	ID       string `json:"id,omitempty"`
	Direct   bool   `json:"direct,omitempty"`
	Reason   string `json:"reason,omitempty"`
	Returned bool   `json:"returned,omitempty"`
	deskd.Route
}

func entriesOf(event *deskd.Event) (entries []entry) {
	if event.Deleted {
		return []entry{{Number: event.Number, Kind: "gap", Reason: "transitions up to this one were handled, and then deleted to keep the folder small"}}
	}
	if joined := event.Number == 1 && len(event.Balances) == 0; event.Rebuilt && !joined {
		entries = append(entries, entry{Number: event.Number, Kind: "gap", Reason: "transitions up to this one were written with another --state, whose statement has their notes"})
	}
	if event.PaidElsewhere && !event.Rebuilt {
		entries = append(entries, entry{Number: event.Number, Kind: "gap", Reason: "payments up to this transition were made with another --state, whose statement has them"})
	}
	for _, n := range event.Received {
		e := entry{Number: event.Number, Kind: "received", Note: &n.Note, Direct: n.Direct, Reason: n.Reason, Returned: n.Returned, Route: n.Route}
		if n.From != (client.Address{}) {
			e.Party = n.From.String()
		}
		if !n.Credited {
			e.Kind = "uncredited"
		}
		entries = append(entries, e)
	}
	for _, n := range event.Paid {
		entries = append(entries, entry{Number: event.Number, Kind: "paid", Note: &n.Note, Party: n.To.String(), ID: n.ID})
	}
	return entries
}

// remark says in words what JSON says in fields.
func (e entry) remark() string {
	remark := e.verdict()
	switch {
	case e.Via == (client.Address{}):
		return remark
	case remark != "":
		remark += "; "
	}
	return remark + describePassedOn(e.Route)
}

func (e entry) verdict() string {
	switch {
	case e.Declines != (client.NoteID{}):
		return fmt.Sprintf("direct note %v was not credited", e.Declines)
	case e.Returned:
		return e.Reason + "; it went back to its payer"
	case e.Reason == "" && e.Returns != (client.NoteID{}):
		return fmt.Sprintf("the return of note %v", e.Returns)
	case e.Reason == "" && e.Whole > 0:
		return fmt.Sprintf("a part of a payment of %d", e.Whole)
	}
	return e.Reason
}

var csvColumns = []string{"number", "kind", "time", "amount", "asset", "counterparty", "direct", "id", "note_id", "memo", "reason"}

// formula matches where a spreadsheet would start to calculate, also one that splits cells at semicolons.
var formula = regexp.MustCompile(`(^|[;,])([\s"]*[=+\-@＝＋－＠])`)

// cell makes a stranger's text safe for a terminal and for a spreadsheet.
func cell(text string) string { return formula.ReplaceAllString(printable(text), "$1'$2") }

func (e entry) record() []string {
	number := strconv.FormatUint(e.Number, 10)
	if e.Note == nil {
		return []string{number, e.Kind, "", "", "", "", "", "", "", "", cell(e.Reason)}
	}
	return []string{number, e.Kind, e.Time.Format(timeLayout), strconv.FormatUint(e.Amount, 10), cell(e.Asset),
		e.Party, strconv.FormatBool(e.Direct), cell(e.ID), e.NoteID.String(), cell(string(e.Raw())), cell(e.remark())}
}

func (e entry) String() string {
	text := fmt.Sprintf("%d  %-10s", e.Number, e.Kind)
	if e.Note != nil {
		text += fmt.Sprintf("  %s  %d %s  %.18s…  %q", e.Time.Format(timeLayout), e.Amount, printable(e.Asset), e.Party, e.Raw())
	}
	if remark := e.remark(); remark != "" {
		text += "  (" + printable(remark) + ")"
	}
	return text
}

func statementCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "statement --key FILE [--json | --csv]",
		Short: "List the notes that the key received and paid, with their memos",
		Long: `List the notes that the key received and paid, oldest first, with their memos.
Operators keep no such record, so this reads the writer's --state, or asks the
running desk. It consumes nothing, and fences no writer.

In CSV, control characters are escaped, and text that a spreadsheet would take for a
formula gets an apostrophe in front. JSON has the exact text.`,
		Example: "  noterelay statement --key net/desks/0.key --csv > statement.csv",
	}
	asCSV := cmd.Flags().Bool("csv", false, "print CSV, with a header")
	after := cmd.Flags().Uint64("after", 0, "start after this transition's `number`")
	return asKeyHolder(cmd, "a desk or a wallet", func(s *session) error {
		write := func(e entry) error { _, err := fmt.Fprintln(cmd.OutOrStdout(), e); return err }
		switch table := csv.NewWriter(cmd.OutOrStdout()); {
		case *asCSV && wantsJSON(cmd):
			return badInput(errors.New("give --json or --csv, not both"))
		case wantsJSON(cmd):
			write = func(e entry) error { return writeJSON(cmd.OutOrStdout(), e) }
		case *asCSV:
			write = func(e entry) error { return table.WriteAll([][]string{e.record()}) }
			if err := table.WriteAll([][]string{csvColumns}); err != nil {
				return err
			}
		}
		return s.writeStatement(*after, write)
	})
}

func (s *session) writeStatement(after uint64, write func(entry) error) error {
	empty := true
	for event, err := range s.history(after) {
		if err != nil {
			return err
		}
		for _, e := range entriesOf(event) {
			if err := write(e); err != nil {
				return err
			}
			empty = false
		}
	}
	if !empty {
		return nil
	}
	if after > 0 {
		return s.warnIfBehind(after)
	}
	progress(s.cmd, noRecord)
	return nil
}

const noRecord = "No notes are on record. A statement needs the --state that the key's writer used."

// warnIfBehind tells being up to date from a number that the chain has reached, and this folder has not.
func (s *session) warnIfBehind(after uint64) error {
	for _, err := range s.history(after - 1) {
		return err // the record reaches it
	}
	progress(s.cmd, noRecord)
	return nil
}
