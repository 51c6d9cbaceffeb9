package files

import (
	"fmt"
	"reflect"
	"strings"
)

// checkRequired finds a setting that a file lacks, which a decoder would fill in with zero.
// The tree is the file decoded into maps, and kind is the type that it was decoded into.
// Each field is required, unless its tag for the language says that it may be omitted.
func checkRequired(tree any, kind reflect.Type, language, place string) error {
	for kind.Kind() == reflect.Pointer {
		kind = kind.Elem()
	}
	switch tree := tree.(type) {
	case nil:
		return fmt.Errorf("%s is missing or null, and has no default: put it back", strings.TrimPrefix(place, " of "))
	case []any:
		for i := 0; i < len(tree) && kind.Kind() == reflect.Slice; i++ {
			if err := checkRequired(tree[i], kind.Elem(), language, fmt.Sprintf(" of entry %d%s", i+1, place)); err != nil {
				return err
			}
		}
	case map[string]any:
		if kind.Kind() == reflect.Struct {
			return checkFields(tree, kind, language, place)
		}
	}
	return nil
}

func checkFields(table map[string]any, kind reflect.Type, language, place string) error {
	if err := checkRepeats(table, place); err != nil {
		return err
	}
	for _, field := range reflect.VisibleFields(kind) {
		name, options, _ := strings.Cut(field.Tag.Get(language), ",")
		var value any
		for key := range table {
			if strings.EqualFold(key, name) { // as the TOML decoder matches them
				value = table[key]
			}
		}
		if name == "" || name == "-" || value == nil && strings.Contains(options, "omit") {
			continue
		}
		if err := checkRequired(value, field.Type, language, fmt.Sprintf(" of %q%s", name, place)); err != nil {
			return err
		}
	}
	return nil
}

// checkRepeats finds two keys that a decoder would take for one, and of which it would keep the last.
func checkRepeats(table map[string]any, place string) error {
	seen := map[string]bool{}
	for key := range table {
		name := strings.ToLower(key)
		if seen[name] {
			return fmt.Errorf("%q%s is given twice, in small and in capital letters: delete one", name, place)
		}
		seen[name] = true
	}
	return nil
}
