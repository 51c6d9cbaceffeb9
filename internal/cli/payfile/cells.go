package payfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

const (
	keptDigits  = 15 // a spreadsheet turns any further ones into zeros
	shownDigits = 11 // and by default saves a longer number as a power of ten
)

// Thousands that cannot be read as decimals: in two groups or more, or set off by a space or an apostrophe.
var grouped = regexp.MustCompile(`^[1-9]\d{0,2}((,\d{3}){2,}|(\.\d{3}){2,}|([ \x{a0}\x{202f}'’]\d{3})+)$`)

var powerOfTen = regexp.MustCompile(`^[\d.,]+[eE][+-]?\d+$`)

// asText takes off the formula by which an export keeps a cell from being read as a number.
func asText(cell string) (text string, was bool) {
	if len(cell) > 3 && strings.HasPrefix(cell, `="`) && strings.HasSuffix(cell, `"`) {
		return cell[2 : len(cell)-1], true
	}
	return cell, false
}

// parseAmount refuses all that could mean two amounts, or may have lost digits.
func parseAmount(cell string) (uint64, error) {
	digits, exact := asText(cell)
	if strings.Trim(digits, "0123456789") != "" && grouped.MatchString(digits) {
		digits = strings.Join(strings.FieldsFunc(digits, func(r rune) bool { return !unicode.IsDigit(r) }), "")
	}
	amount, err := strconv.ParseUint(digits, 10, 64)
	flaw := "is not a whole number above 0 and below 2^64"
	switch significant := len(strings.Trim(digits, "0")); {
	case err == nil && !exact && amount >= 1e15 && shownDigits < significant && significant <= keptDigits:
		flaw = `looks rounded to 15 digits by a spreadsheet. If it is exact, write it as ="` + digits + `"`
	case err == nil && amount > 0:
		return amount, nil
	case powerOfTen.MatchString(digits):
		flaw = "is a power of ten, so a spreadsheet may have dropped digits: format the column as text, and enter it again"
	case strings.ContainsAny(digits, ".,"):
		flaw = "may have decimals: give a plain whole number of the asset's smallest unit, such as 1250 for 12.50 USD"
	}
	return 0, fmt.Errorf("the amount %.40q %s", cell, flaw)
}

// rewritten has the words that make a cell a date or a truth value, in English, German, French, Spanish, Italian, Portuguese and Dutch.
var rewritten = slices.Sorted(strings.FieldsSeq(`
	jan feb mar apr may jun jul aug sep sept oct nov dec mrz mai okt dez janv fevr avr juil ene abr ago dic gen mag giu lug set ott fev out mrt mei
	january february march april june july august september october november december januar februar juni juli oktober dezember
	janvier fevrier mars avril juin juillet aout septembre octobre novembre decembre januari februari maart augustus
	enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre
	gennaio febbraio aprile maggio giugno luglio settembre ottobre dicembre janeiro fevereiro maio junho julho setembro outubro novembro dezembro
	true false wahr falsch vrai faux verdadero verdadeiro vero falso waar onwaar am pm`))

// parseID takes only an id that a spreadsheet saves as it read it.
func parseID(cell string) (string, error) {
	id, _ := asText(cell)
	if id == "" {
		return "", errors.New("its id is empty")
	}
	if strings.ContainsFunc(id, func(r rune) bool { return r < ' ' || r > '~' }) {
		return "", fmt.Errorf("the id %+.80q is not plain ASCII, so saving the file in another encoding could change it", id)
	}
	safe := len(id) <= shownDigits && id[0] != '0' && strings.Trim(id, "0123456789") == ""
	for word := range strings.FieldsFuncSeq(strings.ToLower(id), func(r rune) bool { return !unicode.IsLetter(r) }) {
		_, found := slices.BinarySearch(rewritten, word)
		inNumber := len(word) == 1 && !unicode.IsLetter(rune(id[0])) && len(id) < len("0000-00-00T00:00:00.000+00:00") && strings.Contains("eaptz", word)
		safe = safe || !found && !inNumber
	}
	if !safe || strings.ContainsAny(id[:1], `=+-@'#"`) {
		return "", fmt.Errorf("a spreadsheet may rewrite the id %.80q as a number, a date or a formula, and it would pay again. "+
			"If it has never paid, begin it with a word, such as pay-", id)
	}
	return strings.Clone(id), nil
}
