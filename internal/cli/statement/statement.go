package statement

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

// The kinds of entry.
const (
	kindReceived   = "received"
	kindUncredited = "uncredited"
	kindSuspended  = "suspended"
	kindPassedOn   = "passed_on"
	kindPaid       = "paid"
	kindRefused    = "refused"
	kindTakenBack  = "taken_back"
	kindOffered    = "offered"
	kindReleased   = "released"
	kindTradedOut  = "traded_out"
	kindTradedIn   = "traded_in"
	kindDeposited  = "deposited"
	kindDeclined   = "declined"
	kindSettled    = "settled"
	kindReturned   = "returned"
	kindRaised     = "raised"
	kindLowered    = "lowered"
	kindGap        = "gap"
	kindOpening    = "opening"
	kindClosing    = "closing"
)

// banksKinds has the kinds of entry for those of the events.
var banksKinds = map[string]string{
	deskd.Deposit: kindDeposited, deskd.Declined: kindDeclined,
	deskd.Settlement: kindSettled, deskd.Return: kindReturned,
}

// An entry is one line of a statement.
type entry struct {
	Number uint64 `json:"number"`
	Kind   string `json:"kind"`
	// Time is when its transition was signed. An earlier release recorded none, and its entries have only Sent.
	Time   time.Time     `json:"time,omitzero"`
	Sent   time.Time     `json:"sent,omitzero"` // by the sender's clock
	NoteID client.NoteID `json:"note_id,omitzero"`
	*deskd.Note
	Party     string         `json:"counterparty,omitempty"`
	Payee     client.Address `json:"payee,omitzero"`
	ID        string         `json:"id,omitempty"`
	TradeID   string         `json:"trade_id,omitempty"` // the same for both legs, and for both parties
	Direct    bool           `json:"direct,omitempty"`
	Reason    string         `json:"reason,omitempty"`
	Returned  bool           `json:"returned,omitempty"`
	FromChain bool           `json:"from_chain,omitempty"` // so its memo is not known
	deskd.Route
	MemoUnproved bool        `json:"memo_unproved,omitempty"` // its payer has not signed the memo
	Treasury     client.Hash `json:"treasury,omitzero"`       // that has the wallet's account in which this happened; Time is then the teller's
	Waiting      bool        `json:"waiting,omitempty"`       // the chain does not have it yet, so Number is the chain's last

	EarlierKey     bool `json:"earlier_key,omitempty"`     // from before the wallet was recovered
	BeforeRecovery bool `json:"before_recovery,omitempty"` // of the operators, which may have lost it, or its other half
	Untold         bool `json:"undated,omitempty"`         // no advice told the wallet of this money, so Time is only the latest that it can have

	undated bool             // its Time is not by the clock of its chain or its account
	refund  bool             // it is from the chain, and brings back a payment of this key
	advice  uint64           // its entry in that account
	leg     *client.Movement // that gives its TradeID

	sweptUntold bool // it is Untold, and stands for a sweep before the account's first advice
}

func textOf(a client.Address) string {
	if a == (client.Address{}) {
		return ""
	}
	return a.String()
}

// entriesOf returns the entries of the notes that an event lists.
func entriesOf(event *deskd.Event) (entries []entry) {
	entryOf := func(kind string, note *deskd.Note, party client.Address) entry {
		e := entry{Number: event.Number, Kind: kind, Time: event.Time, Sent: note.Time, NoteID: note.NoteID, Note: note, Party: textOf(party)}
		if e.Time.IsZero() {
			e.Time, e.undated = e.Sent, true
		}
		return e
	}
	for _, n := range event.Received {
		if n.Advised != nil {
			entries = append(entries, advisedEntries(event.Number, &n)...)
			continue
		}
		e := entryOf(kindReceived, &n.Note, n.From)
		e.Direct, e.Reason, e.Returned, e.Route, e.Payee = n.Direct, n.Reason, n.Returned, n.Route, n.Payee
		e.MemoUnproved = n.MemoUnproved
		if n.Kind == deskd.Settlement || n.Kind == deskd.Declined {
			e.Kind, e.Reason = banksKinds[n.Kind], ""
		} else if n.PassedOn {
			e.Kind, e.Reason = kindPassedOn, ""
		} else if n.Suspended {
			e.Kind = kindSuspended
		} else if !n.Credited {
			e.Kind = kindUncredited
		}
		e.takeTrade(n.Trade)
		entries = append(entries, e)
	}
	for _, n := range event.Paid {
		e := entryOf(cmp.Or(banksKinds[n.Kind], kindPaid), &n.Note, n.To)
		e.ID = n.ID
		e.takeTrade(n.Trade)
		entries = append(entries, e)
	}
	return entries
}

// advisedEntries returns the entries of a wallet's advice. They are those that the chain gives, with the note and all of its memo.
func advisedEntries(number uint64, n *deskd.Received) (entries []entry) {
	for i, m := range client.LegsOf(*n.Advised) {
		e := postedEntry(&client.Posting{Number: number}, &m)
		e.NoteID, e.Sent, e.FromChain = n.NoteID, n.Time, false
		if !e.refund && i == 0 {
			e.Note = &n.Note
		}
		entries = append(entries, e)
	}
	return entries
}

// postedEntry returns the entry of a movement that the chain records.
func postedEntry(p *client.Posting, m *client.Movement) entry {
	e := entry{
		Number: p.Number, Kind: kindUncredited, Time: p.Time.UTC(), NoteID: m.Note, Note: &deskd.Note{Amount: m.Amount, Asset: m.Asset, Ref: m.Ref},
		Party: textOf(m.Party), Payee: m.Payee, ID: m.ID, Direct: m.Direct, FromChain: true, Route: deskd.Route{Via: m.Via},
	}
	if m.Treasury != (client.Hash{}) {
		e.Treasury, e.advice, e.Time, e.Reason = m.Treasury, m.Entry, m.Time.UTC(), m.Reason.String()
		e.Memo, e.MemoUnproved = deskd.MemoOf([]byte(m.Memo)), m.MemoUnproved
	}
	if m.MemoCut {
		e.Reason = "the chain keeps only the start of its memo"
	}
	switch m.Kind {
	case client.MovementRefused:
		e.Kind = kindRefused
	case client.MovementTakenBack:
		e.Kind = kindTakenBack
	case client.MovementSwept:
		e.Kind, e.Reason = kindRaised, "what this desk owed has moved to the wallet's account"
	case client.MovementPaid:
		e.Kind = kindPaid
	case client.MovementReceived, client.MovementRefunded:
		e.Kind, e.refund = kindReceived, m.Kind == client.MovementRefunded
	case client.MovementPassedOn:
		e.Kind = kindPassedOn
	case client.MovementSuspended:
		e.Kind = kindSuspended
	case client.MovementDeposited:
		e.Kind = kindDeposited
	case client.MovementDeclined:
		e.Kind, e.Reason = kindDeclined, m.Reason.String()
	case client.MovementSettled:
		e.Kind = kindSettled
	case client.MovementGaveBack:
		e.Kind = kindReturned
	case client.MovementSentBack:
		e.Returned = true
	default:
		e.takeLeg(m)
	}
	return e
}

// adjustment returns the entry for what a transition did to a balance with no note.
func adjustment(p *client.Posting, asset string) entry {
	change := p.Adjusted[asset]
	size := new(big.Int).Abs(change)
	if !size.IsUint64() {
		return entry{Number: p.Number, Kind: kindGap, Reason: fmt.Sprintf("no note explains a change of %v %s", change, asset)}
	}
	e := entry{Number: p.Number, Kind: kindRaised, Time: p.Time.UTC(), Note: &deskd.Note{Amount: size.Uint64(), Asset: asset}, Reason: "the balance changed with no note"}
	if change.Sign() < 0 {
		e.Kind = kindLowered
	}
	return e
}

// remark says in words what JSON says in fields.
func (e entry) remark() string {
	remarks := []string{e.verdict(), e.tradeRemark()}
	if e.Waiting {
		remarks = slices.Insert(remarks, 0, "waiting: it comes again under a later number")
	}
	if e.EarlierKey {
		remarks = append(remarks, "under an earlier key")
	}
	if e.BeforeRecovery {
		remarks = append(remarks, BeforeRecovery)
	}
	if e.Untold {
		remarks = append(remarks, "undated: it came into the account at this time or earlier")
	}
	if e.isBanksWord() { // which Via did not pass here
		e.Via = client.Address{}
	}
	if e.Via != (client.Address{}) && e.TradeID == "" {
		remarks = append(remarks, DescribePassedOn(e.Route))
	}
	if e.MemoUnproved {
		remarks = append(remarks, "the counterparty has not signed the memo")
	}
	if e.FromChain && e.advice == 0 {
		remarks = append(remarks, "the chain keeps no memo")
	}
	return strings.Join(slices.DeleteFunc(remarks, func(r string) bool { return r == "" }), "; ")
}

func (e entry) verdict() string {
	switch {
	case e.Declines != (client.NoteID{}):
		return fmt.Sprintf("direct note %v was not credited", e.Declines)
	case e.Kind == kindPassedOn:
		return fmt.Sprintf("it was passed on to %v", e.Payee)
	case e.refund && e.Reason != "":
		return "the return of a payment: " + e.Reason
	case e.refund:
		return "the return of a payment"
	case e.Returned && e.Reason == "":
		return "it went back to its payer"
	case e.Returned:
		return e.Reason + "; it went back to its payer"
	case e.Reason == "" && e.Returns != (client.NoteID{}):
		return fmt.Sprintf("the return of note %v", e.Returns)
	case e.Reason == "" && e.Whole > 0:
		return fmt.Sprintf("a part of a payment of %d", e.Whole)
	}
	return e.Reason
}

var csvColumns = []string{"number", "kind", "time", "amount", "asset", "counterparty", "direct", "id", "note_id", "memo", "reason", "sent", "payee", "trade_id", "ref"}

// formula matches where a spreadsheet would start to calculate, also one that splits cells at semicolons.
var formula = regexp.MustCompile(`(^|[;,])([\s"]*[=+\-@＝＋－＠])`)

// cell makes a stranger's text safe for a terminal and for a spreadsheet.
func cell(text string) string { return formula.ReplaceAllString(command.Printable(text), "$1'$2") }

func (e entry) record() []string {
	number := strconv.FormatUint(e.Number, 10)
	if e.Note == nil {
		return []string{number, e.Kind, "", "", "", "", "", "", "", "", cell(e.Reason), "", "", "", ""}
	}
	var noteID, sent, ref string
	if e.Ref != (client.Ref{}) {
		ref = e.Ref.String()
	}
	if e.NoteID != (client.NoteID{}) {
		noteID = e.NoteID.String()
	}
	if !e.Sent.IsZero() {
		sent = e.Sent.Format(command.TimeLayout)
	}
	return []string{number, e.Kind, e.Time.Format(command.TimeLayout), strconv.FormatUint(e.Amount, 10), cell(e.Asset),
		e.Party, strconv.FormatBool(e.Direct), cell(e.ID), noteID, cell(string(e.Raw())), cell(e.remark()), sent, textOf(e.Payee), e.TradeID, ref}
}

func (e entry) String() string {
	text := fmt.Sprintf("%d  %-10s", e.Number, e.Kind)
	if e.Note != nil {
		text += fmt.Sprintf("  %s  %d %s  %.18s…  %q", e.Time.Format(command.TimeLayout), e.Amount, command.Printable(e.Asset), e.Party, e.Raw())
	}
	if remark := e.remark(); remark != "" {
		text += "  (" + command.Printable(remark) + ")"
	}
	return text
}

func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "statement --key FILE [--from WHEN] [--to WHEN] [--party ADDRESS] [--json | --csv]",
		Short: "List the notes that the key received and paid, with their memos",
		Long: `List the notes that the key received and paid, oldest first, dated by the
network's time. It reads the writer's --state, or asks the running desk. What those lack
comes from the key's chain, which has each movement of money, but memos only for a
wallet's account. It consumes nothing, and fences no writer.

What a wallet's chain does not have yet comes last, and is marked as waiting. Those rows
come again under a later number, so skip them if you join parts by --after. Each recovery
of a wallet adds a billion to its numbers.

--from and --to take a day in UTC, a time such as 2027-01-31T17:00:00+01:00, or how
long ago, such as 90m. They add the opening and closing balance of each asset, which
are of all parties. With a teller's key, --wallet lists the changes to one account.

Until something later than --to is saved, the period can still gain rows. Its closing
rows then say provisional, and the exit status is 4. A running desk, or a wallet's
teller, is asked to save something, so that happens if they are down, or --to
is yet to come.

A trade's rows are traded_out and traded_in, with the same trade_id for both parties.
A maker has no traded_out, since that money left with its offered row.

A settled row moves no money: a bank has paid the payout with that ref outside. A bank's own
statement also has the rows deposited, declined and returned.

In CSV, control characters are escaped, and text that a spreadsheet would take for a
formula gets an apostrophe in front. JSON has the exact text.`,
		Example: "  noterelay statement --key net/desks/0.key --from 2027-01-01 --to 2027-01-31 --csv > statement.csv",
	}
	asCSV := cmd.Flags().Bool("csv", false, "print CSV, with a header")
	cmd.Flags().Uint64("after", 0, "start after this transition's `number`")
	cmd.Flags().String("from", "", "start at this `moment`")
	cmd.Flags().String("to", "", "end before this `moment`, or with this day")
	cmd.Flags().String("party", "", "list only the rows that name this `address`")
	cmd.Flags().String("wallet", "", "as a teller, answer for the wallet with this `address`")
	cmd.Flags().Bool("balances", false, "add the opening and closing balances, even with no dates")
	return session.AsWalletOrDesk(cmd, "a desk, a teller or a wallet", func(s *session.Session) error {
		given := map[string]string{}
		for _, name := range []string{"after", "from", "to", "party", "wallet", "balances"} {
			if flag := cmd.Flag(name); flag.Changed {
				given[name] = flag.Value.String()
			}
		}
		q, err := readQuery(cmd.Context(), s.Client, given, "--")
		form := inWords
		switch {
		case err != nil:
			return err
		case given["party"] != "" && given["wallet"] != "":
			return command.BadInput(errors.New("a teller's chain does not say whom a wallet dealt with: give --party with the wallet's own key"))
		case *asCSV && command.WantsJSON(cmd):
			return command.BadInput(errors.New("give --json or --csv, not both"))
		case command.WantsJSON(cmd):
			form = inJSON
		case *asCSV:
			form = inCSV
		}
		history := func(after uint64, ends func(client.Leaf)) iter.Seq2[*deskd.Event, error] {
			return historyTo(s, after, ends)
		}
		l := &ledger{Client: s.Client, ctx: cmd.Context(), key: s.Key, history: history, endPeriod: endAtDesk(s)}
		l.warn = func(format string, args ...any) { command.Progress(cmd, format, args...) }
		return l.outcome(l.print(&q, form, cmd.OutOrStdout()))
	})
}

// A row is an entry or a balance.
type row interface {
	fmt.Stringer
	record() []string
}

// A rowForm is how a statement is printed.
type rowForm uint8

const (
	inWords rowForm = iota
	inJSON
	inCSV
)

// print writes nothing if it fails before the first row.
func (l *ledger) print(q *query, form rowForm, to io.Writer) error {
	out, rows := bufio.NewWriterSize(to, 64<<10), 0
	table := csv.NewWriter(out) // which shares that buffer
	if form == inCSV {
		_ = table.Write(csvColumns) // a failure shows in the flush
	}
	err := l.answer(q, func(r row) (err error) {
		rows++
		switch form {
		case inJSON:
			err = command.WriteJSON(out, r)
		case inCSV:
			err = table.Write(r.record())
		case inWords:
			_, err = fmt.Fprintln(out, r)
		}
		return err
	})
	if err != nil && rows == 0 {
		return err
	}
	table.Flush()
	return cmp.Or(err, out.Flush())
}
