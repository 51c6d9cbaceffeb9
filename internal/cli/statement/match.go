package statement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
)

// A bank's chain knows both the names that its file uses and the Refs that the members' books use.
// So each of those two is compared with the chain.

// A booked is one deposit, payout or return, as the file, the chain or the books have it.
type booked struct {
	Kind   string     `json:"kind"`
	ID     string     `json:"id,omitempty"` // a deposit's, or that of a payout's note
	Ref    client.Ref `json:"ref,omitzero"`
	Amount uint64     `json:"amount,string"`
	Asset  string     `json:"asset"`
	Where  string     `json:"where"`

	time    time.Time
	note    client.NoteID  // of the chain's deposit or return
	mailbox client.Address // that this went to
}

func (b *booked) money() string { return fmt.Sprintf("%d %s", b.Amount, command.Printable(b.Asset)) }

// isAsMuchAs compares assets as a statement's CSV writes them.
func (b *booked) isAsMuchAs(other *booked) bool {
	return b.Amount == other.Amount && (b.Asset == other.Asset || cell(b.Asset) == other.Asset)
}

// What can be wrong with a row.
const (
	onlyInFile  = "only_in_file"
	notInFile   = "not_in_file"
	onlyInBooks = "only_in_books"
	notInBooks  = "not_in_books"
	doubled     = "doubled"
	otherAmount = "other_amount"
	onItsWay    = "on_its_way"
)

var differenceWords = map[string]string{
	onlyInFile: "Only in the file", notInFile: "Not in the file", onlyInBooks: "Only in the books",
	notInBooks: "Not in the books", doubled: "Doubled", otherAmount: "Another amount", onItsWay: "On its way",
}

// A difference is a row that does not match.
type difference struct {
	Is string `json:"difference"`
	*booked
	Chain *booked `json:"chain,omitempty"` // the chain's row, if this one is a double of it, or has another amount
}

func (d difference) String() string {
	text := fmt.Sprintf("%s: %s of %s", differenceWords[d.Is], d.Kind, d.money())
	if d.ID != "" {
		text += fmt.Sprintf(", id %q", d.ID)
	}
	if d.Ref != (client.Ref{}) {
		text += fmt.Sprintf(", ref %v", d.Ref)
	}
	text += " (" + command.Printable(d.Where) + ")"
	if d.Is == otherAmount {
		text += ", and the chain has " + d.Chain.money()
	}
	return text
}

// A matching has all that is compared. Without books, only the file is.
type matching struct {
	period             query
	file, chain, books []*booked
	hasBooks           bool

	outside []*booked // the file's rows that the chain has outside the period, so another day's file may have them too
}

type rowName struct {
	kind, id string
	ref      client.Ref
}

func byID(b *booked) rowName  { return rowName{kind: b.Kind, id: b.ID} }
func byRef(b *booked) rowName { return rowName{kind: b.Kind, ref: b.Ref} }

// differences also returns how many of the file's rows are the same everywhere.
func (m *matching) differences() (matched int, all []difference) {
	inFile, all := pairUp(m.chain, m.file, byID, onlyInFile)
	inBooks, strays := pairUp(m.chain, m.books, byRef, onlyInBooks)
	all = append(all, slices.DeleteFunc(strays, func(d difference) bool {
		return d.Is == onlyInBooks && !m.period.spans(d.time)
	})...)
	declined, filed := map[client.Ref]bool{}, map[client.Ref]bool{}
	for _, row := range m.chain {
		declined[row.Ref] = declined[row.Ref] || row.Kind == deskd.Declined
		if row.Kind == deskd.Deposit { // an earlier day's file may have had it
			filed[row.Ref] = inFile[row] != nil || !m.period.spans(row.time)
		} else if row.Kind == deskd.Declined && (inFile[row] != nil || row.ID == "") {
			filed[row.Ref] = true
		}
	}
	flawed := map[*booked]bool{}
	m.outside = nil
	for _, d := range all {
		flawed[d.Chain] = true
	}
	for _, row := range m.chain {
		undone := declined[row.Ref] && (row.Kind == deskd.Deposit || row.Kind == deskd.Declined)
		due, sound := m.period.spans(row.time), !flawed[row]
		mayBeLeftOut := undone && !filed[row.Ref]
		if inFile[row] == nil && due && !mayBeLeftOut {
			all = append(all, difference{Is: notInFile, booked: row})
		}
		if m.hasBooks && inBooks[row] == nil && !undone && (due || inFile[row] != nil) {
			all, sound = append(all, difference{Is: notInBooks, booked: row}), false
		}
		if inFile[row] != nil && sound {
			matched++
		}
		if inFile[row] != nil && !due {
			m.outside = append(m.outside, inFile[row])
		}
	}
	return matched, all
}

// pairUp gives each of the chain's rows at most one other of its name, and returns the differences among those others.
// Two wallets may choose one Ref, so rows with the same amount find each other first.
func pairUp(
	chain, others []*booked, name func(*booked) rowName, unknown string,
) (pairs map[*booked]*booked, differences []difference) {
	pairs = make(map[*booked]*booked, len(others))
	named := make(map[rowName][]*booked, len(chain))
	for _, row := range chain {
		named[name(row)] = append(named[name(row)], row)
	}
	take := func(other *booked, fits func(*booked) bool) *booked {
		for _, row := range named[name(other)] {
			if pairs[row] == nil && fits(row) {
				pairs[row] = other
				return row
			}
		}
		return nil
	}
	left := slices.DeleteFunc(slices.Clone(others), func(other *booked) bool {
		return take(other, func(row *booked) bool { return row.isAsMuchAs(other) }) != nil
	})
	for _, other := range left {
		if row := take(other, func(*booked) bool { return true }); row != nil {
			differences = append(differences, difference{otherAmount, other, row})
		} else if rows := named[name(other)]; len(rows) > 0 {
			differences = append(differences, difference{doubled, other, rows[0]})
		} else {
			differences = append(differences, difference{Is: unknown, booked: other})
		}
	}
	return pairs, differences
}

// chainRows returns those among the entries of a bank's own statement.
func chainRows(entries []entry) (rows []*booked) {
	deposits := map[client.Ref]string{}
	for _, e := range entries {
		row := &booked{ID: e.ID, Ref: e.Ref, Amount: e.Amount, Asset: e.Asset, time: e.Time, note: e.NoteID}
		row.Where = fmt.Sprintf("the bank's transition %d", e.Number)
		party, _ := client.ParseAddress(e.Party) // zero if nobody vouches for it
		row.mailbox = cmp.Or(e.Via, party)
		switch e.Kind {
		case kindDeposited:
			row.Kind, deposits[e.Ref] = deskd.Deposit, e.ID
		case kindDeclined:
			row.Kind, row.ID = deskd.Declined, deposits[e.Ref]
		case kindReturned:
			payout, _ := client.PayoutOf(e.ID)
			row.Kind, row.ID = deskd.Return, payout.String()
		case kindReceived:
			row.Kind, row.ID = deskd.CashOut, e.NoteID.String()
		}
		if row.Kind != "" && row.Amount > 0 && !e.Direct && e.Treasury == (client.Hash{}) {
			rows = append(rows, row)
		}
	}
	return rows
}
