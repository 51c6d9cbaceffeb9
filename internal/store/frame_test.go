package store

import (
	"bytes"
	"testing"
)

// recode decodes a round's writes, and encodes them again.
func recode(writes []byte) ([]byte, error) {
	var again frame
	err := decodeWrites(writes, again.add)
	return again, err
}

func FuzzDecodeWrites(f *testing.F) {
	var seed frame
	seed.add(kindPut, []byte("key"), []byte("value"))
	seed.add(kindDelete, []byte("gone"), nil)
	f.Add([]byte(seed))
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
