package files

import (
	"fmt"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/format/slip"
)

const staffPrefix = "nrstaff1."

// ReadStaffKey reads a staff key's file. Its errors never quote the file.
func ReadStaffKey(path string) (*slip.StaffKey, error) {
	key := new(slip.StaffKey)
	return key, readLine(path, "staff key", func(line string) error {
		digits, found := strings.CutPrefix(line, staffPrefix)
		if !found {
			return fmt.Errorf("not a staff key: one starts with %q", staffPrefix)
		}
		return parseChecked(digits, key)
	})
}

// WriteStaffKey creates a file that only its owner can read. It never overwrites: the error is then fs.ErrExist.
func WriteStaffKey(path string, key *slip.StaffKey) error {
	until := time.UnixMilli(int64(key.Until)).UTC().Format(time.RFC3339)
	const warning = "# A noterelay staff key. It freezes, thaws and limits wallets. Do not share it."
	text := fmt.Sprintf("%s\n# for %q, until %s\n%s\n", warning, key.Name, until, checkedLine(staffPrefix, key))
	return Create(path, []byte(text), 0o600)
}

// IsStaffKey reports whether a file is meant for one, even if it is damaged.
func IsStaffKey(path string) bool {
	text, err := ReadText(path)
	return err == nil && strings.Contains(string(text), staffPrefix)
}
