// Package payfile reads a payout file, or a bank's: a CSV, as spreadsheets save it.
//
// A row must have the same idempotency key however often the file is saved or sorted. So the key never comes
// from a row's place, and an id that a spreadsheet would rewrite is refused before it can pay.
package payfile

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/keyed"
)

// Limits of a file.
const (
	MaxBytes = 512 << 20
	MaxRows  = 2_500_000
)

// ErrTooLarge refuses a file past those.
var ErrTooLarge = fmt.Errorf("a file has at most %d MiB and %d rows: split it", MaxBytes>>20, MaxRows)

// fullMemory is what a process needs for a file at both limits: it holds the text, the rows and their memos at once.
const fullMemory = 2 << 30

// A room is how large a file a process can hold.
type room struct {
	bytes, rows int64
	tooLarge    error
}

var fullRoom = room{MaxBytes, MaxRows, ErrTooLarge}

// roomIn lowers the limits in proportion for a process with less memory, which would be killed at every try.
func roomIn(memory int64) room {
	if memory >= fullMemory {
		return fullRoom
	}
	r := room{bytes: MaxBytes * memory / fullMemory, rows: MaxRows * memory / fullMemory}
	r.tooLarge = fmt.Errorf("with %d MiB of memory, a file has at most %d MiB and %d rows: "+
		"split it, or give the desk %d MiB", memory>>20, r.bytes>>20, r.rows, fullMemory>>20)
	return r
}

// Read returns a file's rows. One that cannot be read has only its Line and a Flaw.
// The run's name begins each id. Without a column of ids it is required, and the payee and the asset name the row.
// It refuses a file that a process with so many bytes of memory cannot hold.
func Read(file io.Reader, run string, memory int64) ([]client.Row, error) {
	if err := keyed.CheckSpelling(run); err != nil {
		return nil, fmt.Errorf("the run's id %w", err)
	}
	room := roomIn(memory)
	text, err := decode(file, room)
	if err != nil {
		return nil, err
	}
	t, err := openTable(text)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(t.names, "id") && run == "" {
		return nil, errors.New(`the file has no column "id": add one, or name this run with an id of its own, such as wages-2027-01`)
	}
	rows := make([]client.Row, 0, min(int64(bytes.Count(text, []byte("\n"))+1), room.rows))
	for {
		switch cells, err := t.next(); {
		case errors.Is(err, io.EOF) && len(rows) == 0:
			return nil, errors.New("the file has no rows under its column names")
		case errors.Is(err, io.EOF):
			return rows, nil
		case err != nil:
			return nil, fmt.Errorf("the file is not valid CSV: %w", err)
		case int64(len(rows)) == room.rows:
			return nil, room.tooLarge
		default:
			row, flaw := t.row(cells, run)
			row.Line, _ = t.FieldPos(0)
			row.Flaw = flaw
			rows = append(rows, row)
		}
	}
}

// NamedByPayee reports a row of a file that has no column of ids.
func NamedByPayee(row *client.Row, run string) bool {
	return row.ID == run+"/"+row.To.String()+"/"+row.Asset
}

// decode returns a file's text with no byte order mark, and with LF line ends.
func decode(file io.Reader, room room) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), room.bytes+1))
	switch {
	case err != nil:
		return nil, err
	case int64(len(text)) > room.bytes:
		_, _ = io.CopyN(io.Discard, file, MaxBytes-room.bytes) // or a sender that is cut off would not hear why
		return nil, room.tooLarge
	case bytes.IndexByte(text, 0) >= 0:
		return nil, errors.New(`the file is a workbook, or text in an unknown encoding: save it as "CSV UTF-8"`)
	case bytes.IndexByte(text, '\r') >= 0:
		text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	}
	return bytes.TrimLeft(text, "\ufeff"), nil // a script that saves such a file again may add another mark
}

var columns = []string{"id", "to", "amount", "asset", "memo"}

// A table is a file whose column names have been read.
type table struct {
	*csv.Reader
	names []string
	text  []byte
	raw   []byte // the text of the last row that was read
}

func openTable(text []byte) (*table, error) {
	t, err := findColumns(text, columns, []string{"to", "amount", "asset"})
	if err != nil {
		return nil, err
	} else if t == nil {
		return nil, errors.New("the first row must name the columns to, amount and asset, and may name id and memo")
	}
	return t, t.checkNames()
}

// findColumns takes the separator by which the first row names the required columns. With none, the table is nil.
func findColumns(text []byte, known, required []string) (*table, error) {
	for _, separator := range ",;\t" {
		t := &table{Reader: csv.NewReader(bytes.NewReader(text)), text: text}
		t.Comma, t.FieldsPerRecord, t.ReuseRecord, t.TrimLeadingSpace = separator, -1, true, separator != '\t'
		cells, err := t.next()
		if err == nil && strings.HasPrefix(cells[0], "sep=") { // Excel's hint
			cells, _ = t.next()
		}
		for _, cell := range cells {
			name := strings.ToLower(strings.TrimSpace(cell))
			if slices.Contains(known, name) && slices.Contains(t.names, name) {
				return nil, fmt.Errorf("the file has two columns named %q", name)
			}
			t.names = append(t.names, name)
		}
		if !slices.ContainsFunc(required, func(name string) bool { return !slices.Contains(t.names, name) }) {
			if err := t.checkQuotes(cells); err != nil {
				return nil, fmt.Errorf("in the row of column names, %w", err)
			}
			return t, nil
		}
	}
	return nil, nil
}

// checkNames refuses a column that would be passed over in silence, since it may be a misspelt memo or id.
func (t *table) checkNames() error {
	for _, name := range t.names {
		if name != "" && !strings.HasPrefix(name, "#") && !slices.Contains(columns, name) {
			return fmt.Errorf("the column %+.40q is none of %s: rename it, or put a # before its name to have it passed over", name, strings.Join(columns, ", "))
		}
	}
	return nil
}

// next skips blank rows.
func (t *table) next() ([]string, error) {
	for {
		start := t.InputOffset()
		cells, err := t.Read()
		if err != nil || !isBlank(cells) {
			t.raw = t.text[start:t.InputOffset()]
			return cells, err
		}
	}
}

func isBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

// row is parse for cells that can be read in only one way.
func (t *table) row(cells []string, run string) (client.Row, error) {
	if err := cmp.Or(t.checkQuotes(cells), t.checkWidth(cells)); err != nil {
		return client.Row{}, err
	}
	row, err := t.parse(cells, run)
	if err != nil {
		return row, err
	}
	return row, t.checkNumbers(cells, row.Amount)
}

func (t *table) parse(cells []string, run string) (row client.Row, err error) {
	cell := t.cellsOf(cells)
	var toErr, amountErr error
	row.Asset, row.Memo = strings.Clone(cell("asset")), []byte(cell("memo"))
	row.To, toErr = client.ParseAddress(cell("to"))
	row.Amount, amountErr = parseAmount(cell("amount"))
	if !utf8.Valid(row.Memo) {
		return row, errors.New(`its memo is not UTF-8: save the file as "CSV UTF-8"`)
	}
	if slices.Contains(t.names, "id") {
		row.ID, err = parseID(cell("id"))
	} else {
		row.ID = strings.ToLower(cell("to")) + "/" + row.Asset
	}
	if run != "" {
		row.ID = run + "/" + row.ID
	}
	return row, cmp.Or(toErr, amountErr, err)
}
