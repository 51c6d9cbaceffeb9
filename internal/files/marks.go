package files

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
)

// deskMark is the comment that marked a desk's key before deskSuffix did.
const deskMark = "# role: desk"

// MarkDeskKey notes in a key's file that the key must not write before it has joined an account.
func MarkDeskKey(path string) error {
	text, err := ReadText(path)
	if err != nil || deskLine.Match(text) {
		return err
	}
	return Replace(path, secretLine.ReplaceAll(text, []byte("${0}"+deskSuffix)), 0o600)
}

var (
	secretLine = regexp.MustCompile(`(?m)^[\s\p{Zs}]*nr(?:secret[123]|locked1)\.\w+`)
	deskLine   = regexp.MustCompile(secretLine.String() + regexp.QuoteMeta(deskSuffix))
)

// addMark puts a line at the top of a key file, unless one starts with this mark.
func addMark(path, mark, value string) error {
	text, err := ReadText(path)
	if err != nil || bytes.Contains(text, []byte(mark)) {
		return err
	}
	return Replace(path, fmt.Appendf(nil, "%s%s\n%s", mark, value, text), 0o600)
}

// IsDeskKey reports whether MarkDeskKey marked a key's file.
func IsDeskKey(path string) (bool, error) {
	text, err := ReadText(path)
	return hasDeskMark(text), err
}

func hasDeskMark(text []byte) bool {
	return deskLine.Match(text) || bytes.Contains(text, []byte(deskMark))
}

// creditMark travels with the key too, and tells a chain whom to credit.
const creditMark = "# credit-from:"

var (
	creditLine = regexp.MustCompile(`(?i)^#\s*credit[\s_-]*from\s*[:=](.*)`)
	// A comment is taken for a slip if it names someone, or has the shape of a setting.
	addressLine = regexp.MustCompile(`(?i)^#\s*(address|recovery):`)
	likeCredit  = regexp.MustCompile(`(?i)\bnr[a-z2-7]{50,}|credit[\s_-]*(from|form)|[:=]\s*(anyone|none)$`)
)

// CreditedSenders returns the words of a key file's credit-from lines. A comment that looks
// like a slip is an error, since a deposit that is consumed and not credited cannot go back.
func CreditedSenders(path string) (senders []string, err error) {
	text, err := ReadText(path)
	for i, line := range strings.Split(string(text), "\n") {
		line = strings.TrimSpace(line)
		if match := creditLine.FindStringSubmatch(line); match != nil {
			listed := strings.Fields(strings.ReplaceAll(match[1], ",", " "))
			if len(listed) == 0 {
				return nil, fmt.Errorf("%s:%d: this line names nobody: add an address, or the word anyone or none", path, i+1)
			}
			senders = append(senders, listed...)
		} else if strings.HasPrefix(line, "#") && likeCredit.MatchString(line) && !addressLine.MatchString(line) {
			return nil, fmt.Errorf("%s:%d: this comment looks like a setting, and is not one: write \"%s ADDRESS\", or delete it", path, i+1, creditMark)
		}
	}
	return senders, err
}

// CreditAnyone notes in a key's file that it credits every note, unless the file says otherwise.
func CreditAnyone(path string) error {
	if senders, err := CreditedSenders(path); err != nil || len(senders) > 0 {
		return err
	}
	return addMark(path, creditMark, " anyone")
}
