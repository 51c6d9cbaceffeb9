package files

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"noterelay.example/noterelay/internal/format"
)

// The roles of an account's members.
const (
	RoleDesk    = "desk"
	RoleAuditor = "auditor"
)

// A Member is a desk's or an auditor's public card.
type Member struct {
	Role    string         `toml:"role" json:"role"`
	Name    string         `toml:"name" json:"name"`
	Address format.Address `toml:"address" json:"address"`
}

// ReadMember reads a desk's or an auditor's card.
func ReadMember(path string) (m Member, err error) {
	s, err := readTOML(path, &m)
	switch {
	case err != nil:
	case m.Role != RoleDesk && m.Role != RoleAuditor:
		err = s.blame("role", fmt.Errorf("the role is %.40q, and must be %q or %q", m.Role, RoleDesk, RoleAuditor))
	case m.Address == format.Address{}:
		err = s.blame("", errors.New("the card has no address"))
	}
	return m, err
}

// CreateMember creates a card. It never overwrites a file: the error is then fs.ErrExist.
func CreateMember(path string, m Member) error {
	text, err := toml.Marshal(m)
	if err != nil {
		return err
	}
	return Create(path, append([]byte("# A public card for a noterelay account. It holds no secret.\n"), text...), 0o644)
}

// deskMark is a comment, so that it travels with the key and leaves it the same key.
const deskMark = "# role: desk"

// MarkDeskKey notes in a key's file that the key must not write before it has joined an account.
func MarkDeskKey(path string) error { return addMark(path, deskMark, "") }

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
	return bytes.Contains(text, []byte(deskMark)), err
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
