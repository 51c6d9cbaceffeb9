package files

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"noterelay.example/noterelay/internal/format"
)

// ReadTOML fills v from a TOML file of settings, and refuses keys that v does not have, or that are repeated.
func ReadTOML(path string, v any) error {
	_, err := checkedTOML(path, v, func(tree map[string]any) error { return checkRepeats(tree, "") })
	return err
}

// readTOML is ReadTOML that also refuses a file which lacks a required key.
func readTOML(path string, v any) (source, error) {
	return checkedTOML(path, v, func(tree map[string]any) error { return checkRequired(tree, reflect.TypeOf(v), "toml", "") })
}

// checkedTOML fills v, and has check look at the keys as they are written.
func checkedTOML(path string, v any, check func(tree map[string]any) error) (source, error) {
	s, err := decodeTOML(path, v)
	if err != nil {
		return s, err
	}
	tree := map[string]any{}
	err = toml.Unmarshal(s.text, &tree)
	if err == nil {
		err = check(tree)
	}
	if err != nil {
		return s, s.blame("", err)
	}
	return s, nil
}

// source is a file that parsed, kept to point at values that make no sense.
type source struct {
	path string
	text []byte
}

func decodeTOML(path string, v any) (source, error) {
	text, err := ReadText(path)
	if err != nil {
		return source{}, err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		err = fmt.Errorf("%s:%d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	} else if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		err = fmt.Errorf("%s:%d: %s", path, line, describe(bad, text, line))
	} else if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return source{path, text}, err
}

var wrongType = regexp.MustCompile(`^cannot decode TOML (.+) into struct field \S+ of type (.+)`)

// describe words the errors that the parser tells in terms of bytes or of Go.
func describe(bad *toml.DecodeError, text []byte, line int) string {
	message := strings.TrimPrefix(bad.Error(), "toml: ")
	if parts := wrongType.FindStringSubmatch(message); parts != nil {
		return fmt.Sprintf("this setting takes %s, not a TOML %s", kindOfValue(parts[2]), parts[1])
	}
	if lines := strings.Split(string(text), "\n"); line <= len(lines) {
		if cause := lookalike(lines[line-1]); cause != "" {
			return fmt.Sprintf("%s (%s)", cause, message)
		}
	}
	return message
}

// kindOfValue words a Go type.
func kindOfValue(goType string) string {
	switch {
	case goType == "bool":
		return "true or false"
	case strings.HasPrefix(goType, "int"), strings.HasPrefix(goType, "uint"):
		return "a whole number"
	case strings.HasSuffix(goType, "Card"):
		return "a table for each entry"
	case strings.HasPrefix(goType, "[]"):
		return "a list in square brackets"
	}
	return "text in quotes"
}

// blame places err at the last line that holds culprit outside a comment, if one does.
func (s source) blame(culprit string, err error) error {
	place := s.path
	for i, line := range strings.Split(string(s.text), "\n") {
		if code, _, _ := strings.Cut(line, "#"); culprit != "" && strings.Contains(code, culprit) {
			place = fmt.Sprintf("%s:%d", s.path, i+1)
		}
	}
	return fmt.Errorf("%s: %w", place, err)
}

// BlameSetting places err at the line of a file that gives a setting, if one does.
func BlameSetting(path, setting string, err error) error {
	text, _ := ReadText(path) // the file is named all the same
	line := regexp.MustCompile(`(?m)^[ \t]*` + regexp.QuoteMeta(setting) + `[ \t]*=`).FindIndex(text)
	if line == nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return fmt.Errorf("%s:%d: %w", path, 1+bytes.Count(text[:line[0]], []byte("\n")), err)
}

// repeated returns an address that is listed twice, for blame, or "".
func repeated(addresses []format.Address) string {
	seen := map[format.Address]bool{}
	for _, a := range addresses {
		if seen[a] {
			return a.String()
		}
		seen[a] = true
	}
	return ""
}

func writeTOML(path, comment string, v any) error {
	text, err := toml.Marshal(v)
	if err != nil {
		return err
	}
	return Replace(path, append([]byte("# "+comment+"\n"), text...), 0o644)
}
