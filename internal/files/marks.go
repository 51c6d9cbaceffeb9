package files

import (
	"bytes"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
)

// deskMark is the comment that marked a desk's key before deskSuffix did.
const deskMark = "# role: desk"

// MarkDeskKey notes in a key's file that the key must not write before it has joined an account.
func MarkDeskKey(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	text, err := ReadText(path)
	if err != nil || deskLine.Match(text) {
		return err
	}
	return Replace(path, secretLine.ReplaceAll(text, []byte("${0}"+deskSuffix)), 0o600)
}

var (
	secretLine = regexp.MustCompile(`(?m)^\s*` + regexp.QuoteMeta(keyPrefix) + `\w+`)
	deskLine   = regexp.MustCompile(secretLine.String() + regexp.QuoteMeta(deskSuffix))
)

// addMark puts a line at the top of a key file, unless one starts with this mark.
func addMark(path, mark, value string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	text, err := ReadText(path)
	if err != nil || bytes.Contains(text, []byte(mark)) {
		return err
	}
	return Replace(path, fmt.Appendf(nil, "%s%s\n%s", mark, value, text), 0o600)
}

// IsDeskKey reports whether MarkDeskKey marked a key's file.
func IsDeskKey(path string) (bool, error) {
	text, err := ReadText(path)
	return deskLine.Match(text) || bytes.Contains(text, []byte(deskMark)), err
}

// creditMark travels with the key too, so that a standby credits what the desk did.
const creditMark = "# credit-from:"

// CreditedSenders returns the words of a key file's credit-from lines.
func CreditedSenders(path string) (senders []string, err error) {
	text, err := ReadText(path)
	for line := range strings.Lines(string(text)) {
		if listed, found := strings.CutPrefix(strings.TrimSpace(line), creditMark); found {
			senders = append(senders, strings.Fields(listed)...)
		}
	}
	return senders, err
}

// CreditAnyone notes in a key's file that it credits every note, unless the file says otherwise.
func CreditAnyone(path string) error { return addMark(path, creditMark, " anyone") }
