package layout

import (
	"strings"

	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/client/internal/statestore"
)

// Records is the register's part of a store.
type Records struct{ Store statestore.Store }

func (s Records) Get(key string) ([]byte, error) { return s.Store.Get(RecordPrefix + key) }

func (s Records) GetAll(keys []string) ([][]byte, error) {
	prefixed := make([]string, len(keys))
	for i, key := range keys {
		prefixed[i] = RecordPrefix + key
	}
	return s.Store.GetAll(prefixed)
}

func (s Records) Next(from, to string) (string, []byte, error) {
	key, value, err := s.Store.Next(RecordPrefix+from, RecordPrefix+to)
	return strings.TrimPrefix(key, RecordPrefix), value, err
}

// AppendRecords adds the edits that store some of the register.
func AppendRecords(edits []statestore.Edit, records register.Edits) []statestore.Edit {
	for key, value := range records {
		edits = append(edits, statestore.Edit{Key: RecordPrefix + key, Value: value})
	}
	return edits
}
