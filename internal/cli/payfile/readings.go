package payfile

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A file that was typed, or made by a script, can be valid CSV and still not say what its author meant. Such a row pays nothing.

// maxGroups is how many cells the 20 digits of an amount can take, in Indian groups of two.
const maxGroups = 10

var (
	// splitNumber matches cells that together are a number, with commas before its thousands or its cents.
	splitNumber = regexp.MustCompile(`^([1-9](\d{0,2}(,\d{3})*|\d?(,\d\d)+),\d{3}(\.\d+)?|\d[\d .'’\x{a0}\x{202f}]*,\d{1,2})$`)
	anAddress   = regexp.MustCompile(`(?i)\bnr[a-z0-9]{50,}`)
)

// checkQuotes finds a cell that begins at one stray quote, and runs over other cells or rows to the next.
func (t *table) checkQuotes(cells []string) error {
	ends := string(t.Comma) + "\n"
	for _, cell := range cells {
		if !strings.ContainsAny(cell, ends) {
			continue
		}
		text := strings.Trim(cell, " ")
		betweenDittos := strings.Contains(ends, text[:1]) && strings.Contains(ends, text[len(text)-1:])
		holdsRow := strings.Contains(text, "\n") && strings.Count(text, string(t.Comma)) >= 2 && anAddress.MatchString(text)
		if betweenDittos || holdsRow {
			return fmt.Errorf("the quotes around %.40q make one cell of what may be other cells or rows: "+
				`write each cell out in place of a ditto mark ("), and keep a memo that names an address on one line`, cell)
		}
	}
	return nil
}

// checkWidth finds a value under no column's name, which a separator in some cell may have pushed there.
func (t *table) checkWidth(cells []string) error {
	named := len(t.names)
	for t.names[named-1] == "" {
		named--
	}
	if len(cells) > len(t.names) || !isBlank(cells[min(named, len(cells)):]) {
		return fmt.Errorf("it has %d cells under %d named columns: write numbers with digits only, put quotes around other text that has a %q, and name every column",
			len(cells), named, t.Comma)
	}
	for i, cell := range cells {
		if t.names[i] == "" && strings.TrimSpace(cell) != "" {
			return fmt.Errorf("%.40q is in column %d, which has no name: name it, with a # in front to have it passed over", cell, i+1)
		}
	}
	return nil
}

// checkNumbers finds a comma that may be part of a number, where the row would then pay another amount.
func (t *table) checkNumbers(cells []string, amount uint64) error {
	for i := 0; t.Comma == ',' && i <= slices.Index(t.names, "amount") && i+1 < len(cells); i++ {
		if number := t.otherNumber(cells, i, amount); number != "" {
			return fmt.Errorf(`%s may be one number, or the two cells %q and %q. If it is one, write a whole number with digits only. `+
				`If they are two, write %s,"%s", or move those columns apart`, number, t.names[i], t.names[i+1], cells[i], cells[i+1])
		}
	}
	return nil
}

// otherNumber returns a number that begins in cell i, runs on into later ones, and makes a valid row with another amount. It is "" if there is none.
func (t *table) otherNumber(cells []string, i int, amount uint64) string {
	number := cells[i]
	for last := i + 1; last < min(len(cells), i+maxGroups); last++ {
		group := strings.TrimSpace(cells[last])
		if group == "" || group[0] < '0' || group[0] > '9' {
			break
		}
		number += "," + group
		if !splitNumber.MatchString(number) || !bytes.Contains(t.raw, []byte(number)) { // a quote or a space sets two cells apart
			continue
		}
		// As one number it would take one cell, and the later ones would move left. No id is such a number.
		other, err := t.parse(slices.Delete(slices.Clone(cells), i+1, last+1), "")
		if err == nil && other.Asset != "" && t.names[i] != "id" && (t.names[i] == "amount" || other.Amount != amount) {
			return number
		}
	}
	return ""
}
