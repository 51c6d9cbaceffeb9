package statement

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/payfile"
)

// readRows returns what parse makes of a file's rows. That may be nothing.
func readRows(path string, columns []string, parse func(payfile.Cells) (*booked, error)) (rows []*booked, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // it was only read
	err = payfile.ReadSheet(file, columns, func(line int, cell payfile.Cells) error {
		row, err := parse(cell)
		if row != nil && err == nil {
			row.Where = fmt.Sprintf("line %d of %s", line, path)
			rows = append(rows, row)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return rows, nil
}

var fileKinds = []string{deskd.Deposit, deskd.Declined, deskd.CashOut, deskd.Return}

// readBankFile takes the amounts of an asset with so many decimals, and otherwise in its smallest unit.
func readBankFile(path string, decimals map[string]int) ([]*booked, error) {
	return readRows(path, []string{"kind", "id", "amount", "asset"}, func(cell payfile.Cells) (_ *booked, err error) {
		row := &booked{Kind: strings.ToLower(cell("kind")), ID: payfile.Text(cell("id"))}
		row.Asset = payfile.Text(cell("asset"))
		switch {
		case !slices.Contains(fileKinds, row.Kind):
			return nil, fmt.Errorf("the kind %.40q is none of %s", cell("kind"), strings.Join(fileKinds, ", "))
		case row.ID == "" || row.Asset == "":
			return nil, errors.New("its id or its asset is empty")
		case row.Kind == deskd.CashOut || row.Kind == deskd.Return:
			var note client.NoteID
			if note.UnmarshalText([]byte(strings.ToLower(row.ID))) != nil {
				return nil, fmt.Errorf("%.80q is no payout's id, which has 64 hexadecimal digits", row.ID)
			}
			row.ID = note.String()
		}
		amount := cell("amount")
		if row.Kind == deskd.CashOut || row.Kind == deskd.Declined { // which a bank may write as debits
			amount = strings.TrimPrefix(strings.TrimPrefix(amount, "-"), "−")
		}
		row.Amount, err = payfile.Amount(amount, decimals[row.Asset])
		if err != nil && decimals[row.Asset] == 0 && strings.ContainsAny(amount, ".,") {
			err = fmt.Errorf("%w. Or say how many it has, such as --decimals %.32s=2", err, row.Asset)
		}
		return row, err
	})
}

// readBooks returns what a member's statement has of one bank.
func readBooks(path string, bank client.Address) ([]*booked, error) {
	columns, party := []string{"kind", "time", "amount", "asset", "counterparty", "direct", "ref"}, bank.String()
	return readRows(path, columns, func(cell payfile.Cells) (_ *booked, err error) {
		row := &booked{Asset: payfile.Text(cell("asset"))}
		switch kind := cell("kind"); {
		case kind == kindGap:
			return nil, errors.New("the statement has a gap: make it again while the operators can be reached")
		case cell("counterparty") != party || cell("amount") == "0":
			return nil, nil
		case kind == kindPaid:
			row.Kind = deskd.CashOut
		case kind != kindReceived && kind != kindSuspended && kind != kindPassedOn:
			return nil, nil
		default:
			direct, err := strconv.ParseBool(cell("direct"))
			if err != nil {
				return nil, fmt.Errorf("%.40q is neither true nor false%w", cell("direct"), errRewritten)
			}
			row.Kind = map[bool]string{true: deskd.Deposit, false: deskd.Return}[direct]
		}
		if ref := cell("ref"); ref != "" && row.Ref.UnmarshalText([]byte(ref)) != nil {
			return nil, fmt.Errorf("%.40q is no ref%w", ref, errRewritten)
		}
		row.time, err = time.Parse(time.RFC3339, cell("time"))
		if err != nil {
			return nil, fmt.Errorf("%.40q is no time%w", cell("time"), errRewritten)
		}
		row.Amount, err = payfile.Amount(cell("amount"), 0)
		return row, err
	})
}

var errRewritten = errors.New(": give the file as 'statement --csv' wrote it")
