package layout

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// AnyLength is the limit of a field in our own records, which were checked before they were stored.
const AnyLength = math.MaxInt32

// Fields makes a list of fields a codec.Value.
type Fields func(*codec.Coder)

func (f Fields) Code(c *codec.Coder) { f(c) }

// Put returns the edit that stores a record: the format version, and then its fields.
func Put(key string, record Fields) statestore.Edit {
	return statestore.Edit{Key: key, Value: codec.Encode(Fields(func(c *codec.Coder) {
		c.Fixed([]byte{format.Version})
		record(c)
	}))}
}

// Get fills in a record, and reports whether the store has it.
func Get(s statestore.Store, key string, record Fields) (bool, error) {
	value, err := s.Get(key)
	if err != nil || value == nil {
		return false, err
	}
	return true, Decode(value, record)
}

func Decode(value []byte, record Fields) error {
	if len(value) == 0 || value[0] != format.Version {
		return fmt.Errorf("the state folder is not of format %d: use the program that wrote it", format.Version)
	}
	if err := codec.Decode(value[1:], record); err != nil {
		return fmt.Errorf("the state folder is damaged: %w", err)
	}
	return nil
}

// PutNumber is Put for a record of one number.
func PutNumber(key string, number uint64) statestore.Edit {
	return Put(key, func(c *codec.Coder) { codec.Uint(c, &number) })
}

// CodeMap codes a map, in no particular order.
func CodeMap[K comparable, V any](c *codec.Coder, m map[K]V, entry func(*K, *V)) {
	keys := slices.Collect(maps.Keys(m))
	codec.Each(c, &keys, AnyLength, func(_ *codec.Coder, key *K) {
		value := m[*key]
		entry(key, &value)
		m[*key] = value
	})
}

// Scan visits the entries whose keys begin with a letter, and gives it the rest of each key.
func Scan(s statestore.Store, letter string, visit func(rest string, value []byte) error) error {
	for from, to := letter, string(letter[0]+1); ; {
		key, value, err := s.Next(from, to)
		if err != nil || value == nil {
			return err
		}
		if err := visit(strings.TrimPrefix(key, letter), value); err != nil {
			return err
		}
		from = key + "\x00"
	}
}
