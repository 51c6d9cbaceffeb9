package store

import (
	"bytes"
	"testing"
)

// recode decodes a round's writes, and encodes them again.
func recode(writes []byte) ([]byte, error) {
	var again []byte
	err := decodeWrites(writes, func(kind byte, key, value []byte) { again = appendWrite(again, kind, key, value) })
	return again, err
}

func FuzzDecodeWrites(f *testing.F) {
	seed := appendWrite(nil, kindPut, []byte("key"), []byte("value"))
	f.Add(appendWrite(seed, kindDelete, []byte("gone"), nil))
	f.Fuzz(func(t *testing.T, writes []byte) {
		once, err := recode(writes)
		if err != nil {
			return
		}
		twice, err := recode(once)
		if err != nil || !bytes.Equal(once, twice) || len(once) > len(writes) {
			t.Errorf("%x was read as %x, and that as %x, with error %v", writes, once, twice, err)
		}
	})
}
