package files

import "noterelay.example/noterelay/internal/format"

// ReadDelegation reads a delegation's file.
func ReadDelegation(path string) (d format.Delegation, err error) {
	err = readLine(path, "delegation", func(line string) error { return d.UnmarshalText([]byte(line)) })
	return d, err
}

// CreateDelegation creates a delegation's file. It never overwrites one.
func CreateDelegation(path string, d format.Delegation) error {
	text, err := d.MarshalText()
	if err != nil {
		return err
	}
	return Create(path, append(text, '\n'), 0o644)
}
