package payfile

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Cells gives the text of one row under a column's name.
type Cells func(column string) string

// ReadSheet reads any table that a spreadsheet may have saved. It must have these columns, and others are passed over.
// An error of each is returned with its row's line, together with those of the next few rows.
func ReadSheet(file io.Reader, columns []string, each func(line int, cell Cells) error) error {
	text, err := decode(file, fullRoom)
	if err != nil {
		return err
	}
	t, err := findColumns(text, columns, columns)
	if err != nil {
		return err
	} else if t == nil {
		return fmt.Errorf("the first row must name the columns %s", strings.Join(columns, ", "))
	}
	var flaws []error
	for len(flaws) < flawsListed {
		cells, err := t.next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil { // which names its line
			return errors.Join(append(flaws, fmt.Errorf("it is not valid CSV: %w", err))...)
		}
		line, _ := t.FieldPos(0)
		err = t.checkWidth(cells)
		if err == nil {
			err = each(line, t.cellsOf(cells))
		}
		if err != nil {
			flaws = append(flaws, fmt.Errorf("line %d: %w", line, err))
		}
	}
	return errors.Join(flaws...)
}

const flawsListed = 20

func (t *table) cellsOf(cells []string) Cells {
	return func(name string) string {
		if i := slices.Index(t.names, name); 0 <= i && i < len(cells) { // empty cells at a row's end may be left out
			return strings.TrimSpace(cells[i])
		}
		return ""
	}
}

// Text returns a cell without the formula by which an export keeps it from being read as a number.
func Text(cell string) string {
	text, _ := asText(cell)
	return strings.Clone(text)
}

// Numbers with a decimal point and with a decimal comma. Their thousands are set off in one way, or not at all.
var decimalForms = []*regexp.Regexp{
	regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:,\d{3})+|[1-9]\d{0,2}(?:[ \x{a0}\x{202f}'’]\d{3})+)(?:\.(\d+))?$`),
	regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:\.\d{3})+|[1-9]\d{0,2}(?:[ \x{a0}\x{202f}'’]\d{3})+)(?:,(\d+))?$`),
}

// Amount reads a number with up to so many decimals, after a point or a comma, and returns it in the smallest unit.
// It refuses one that could mean two amounts.
func Amount(cell string, decimals int) (uint64, error) {
	if decimals == 0 {
		return parseAmount(cell)
	}
	var readings []uint64
	for _, form := range decimalForms {
		parts := form.FindStringSubmatch(Text(cell))
		if parts == nil {
			continue
		}
		whole := strings.Join(strings.FieldsFunc(parts[1], func(r rune) bool { return r < '0' || r > '9' }), "")
		fraction := strings.TrimRight(parts[2], "0")
		if len(fraction) > decimals {
			continue
		}
		amount, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", decimals-len(fraction)), 10, 64)
		if err == nil && amount > 0 && !slices.Contains(readings, amount) {
			readings = append(readings, amount)
		}
	}
	switch len(readings) {
	case 0:
		return 0, fmt.Errorf("the amount %.40q is not a number above 0 with at most %d decimals", cell, decimals)
	case 1:
		return readings[0], nil
	}
	return 0, fmt.Errorf("the amount %.40q may have thousands or decimals: write it with no mark for thousands", cell)
}
