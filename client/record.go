package client

import (
	"fmt"
	"math"

	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// anyLength is the limit of a field in our own records, which were checked before they were stored.
const anyLength = math.MaxInt32

// fields makes a list of fields a codec.Value.
type fields func(*codec.Coder)

func (f fields) Code(c *codec.Coder) { f(c) }

// put returns the edit that stores a record: the format version, and then its fields.
func put(key string, record fields) statestore.Edit {
	return statestore.Edit{Key: key, Value: codec.Encode(fields(func(c *codec.Coder) {
		c.Fixed([]byte{format.Version})
		record(c)
	}))}
}

// get fills in a record, and reports whether the store has it.
func get(s statestore.Store, key string, record fields) (bool, error) {
	value, err := s.Get(key)
	if err != nil || value == nil {
		return false, err
	}
	return true, decodeRecord(value, record)
}

func decodeRecord(value []byte, record fields) error {
	if len(value) == 0 || value[0] != format.Version {
		return fmt.Errorf("the state folder is not of format %d: use the program that wrote it", format.Version)
	}
	if err := codec.Decode(value[1:], record); err != nil {
		return fmt.Errorf("the state folder is damaged: %w", err)
	}
	return nil
}
