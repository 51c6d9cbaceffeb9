package files

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"noterelay.example/noterelay/internal/format"
)

type accountFile struct {
	Name         string           `toml:"name"`
	Threshold    uint16           `toml:"threshold,omitempty"`
	Partitions   []format.Address `toml:"partitions,multiline"`
	Auditors     []format.Address `toml:"auditors,multiline,omitempty"`
	Banks        []format.Address `toml:"banks,multiline,omitempty"`
	Tellers      []format.Address `toml:"tellers,multiline,omitempty"`
	ClaimSeconds uint32           `toml:"claim_seconds,omitempty"`
}

// ReadAccount reads an account file, such as treasury.toml.
func ReadAccount(path string) (*format.Account, error) {
	var file accountFile
	s, err := readTOML(path, &file)
	if err != nil {
		return nil, err
	}
	account := format.Account{Name: file.Name, Partitions: file.Partitions, Auditors: file.Auditors, Banks: file.Banks, Threshold: file.Threshold}
	account.Tellers = format.Tellers{Addresses: file.Tellers, ClaimSeconds: file.ClaimSeconds}
	if len(account.Partitions) == 0 {
		return nil, s.blame("partitions", errors.New("the account lists no partitions"))
	}
	if err := account.Check(); err != nil {
		return nil, s.blame(repeated(slices.Concat(account.Partitions, account.Banks)), err)
	}
	if account.Name == "" {
		return nil, s.blame("", errors.New("the account has no name, which is part of its id: get a whole copy of the file"))
	}
	return &account, nil
}

// WriteAccount writes or replaces an account file. That holds the account as it was founded.
func WriteAccount(path string, account *format.Account) error {
	if err := account.Check(); err != nil {
		return err
	}
	founded := account.Founded()
	return writeTOML(path, "A noterelay account. Any change, even of order, makes it another account.", accountFile{
		founded.Name, founded.Threshold, founded.Partitions, founded.Auditors, founded.Banks, founded.Tellers.Addresses, founded.Tellers.ClaimSeconds,
	})
}

// The roles of an account's members.
const (
	RoleDesk    = "desk"
	RoleAuditor = "auditor"
	RoleBank    = "bank"
	RoleTeller  = "teller"
)

// CheckRole returns an error unless a card may have this role.
func CheckRole(role string) error {
	if !slices.Contains([]string{RoleDesk, RoleAuditor, RoleBank, RoleTeller}, role) {
		return fmt.Errorf("the role is %.40q, and must be %q, %q, %q or %q", role, RoleDesk, RoleTeller, RoleAuditor, RoleBank)
	}
	return nil
}

// A Member is the public card of a desk, an auditor, a bank, or some tellers.
type Member struct {
	Role    string           `toml:"role" json:"role"`
	Name    string           `toml:"name" json:"name"`
	Address format.Address   `toml:"address,omitempty" json:"address,omitzero"`
	Tellers []format.Address `toml:"tellers,multiline,omitempty" json:"tellers,omitempty"` // in place of Address
}

// Each returns a Member for each key on the card.
func (m Member) Each() (members []Member) {
	if m.Role != RoleTeller {
		return []Member{m}
	}
	for _, teller := range m.Tellers {
		members = append(members, Member{Role: m.Role, Name: m.Name, Address: teller})
	}
	return members
}

// ReadMember reads a card.
func ReadMember(path string) (m Member, err error) {
	s, err := readTOML(path, &m)
	if err != nil {
		return m, err
	}
	if err := CheckRole(m.Role); err != nil {
		return m, s.blame("role", err)
	}
	switch ofTellers, hasAddress := m.Role == RoleTeller, m.Address != (format.Address{}); {
	case ofTellers && len(m.Tellers) == 0:
		return m, s.blame("", errors.New(`"tellers" is missing`))
	case !ofTellers && !hasAddress:
		return m, s.blame("", errors.New(`"address" is missing`))
	case hasAddress && len(m.Tellers) > 0:
		return m, s.blame("tellers", errors.New(`a card has "tellers" or an "address", and not both`))
	}
	return m, nil
}

// CreateMember creates a card. It never overwrites a file: the error is then fs.ErrExist.
func CreateMember(path string, m Member) error {
	var card any = m
	if m.Role == RoleTeller { // the encoder would write a zero address
		card = map[string]any{"role": m.Role, "name": m.Name, "tellers": m.Tellers}
	}
	var text bytes.Buffer
	err := toml.NewEncoder(&text).SetArraysMultiline(true).Encode(card)
	if err != nil {
		return err
	}
	return Create(path, append([]byte("# A public card for a noterelay account. It holds no secret.\n"), text.Bytes()...), 0o644)
}
