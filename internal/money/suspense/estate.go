package suspense

import (
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// HandOver is money.Draft.HandOver that also takes entries of the suspense list.
func HandOver(d *money.Draft, heir format.Address, keys []string) money.Verdict {
	entries := map[string]Entry{}
	for _, key := range keys {
		if e, err := ReadEntry(d.Get(key)); err == nil && strings.HasPrefix(key, Prefix) {
			entries[key] = e
		}
	}
	verdict := d.HandOver(heir, keys)
	for key, e := range entries {
		if d.Get(key) == nil {
			Remove(d, key, e)
		}
	}
	return verdict
}

// DropHanded takes the entries in a rebooked estate off the suspense list.
func DropHanded(d *money.Draft, estate *slip.Estate) {
	for _, record := range estate.Records {
		if e, err := ReadEntry(d.Get(record.Key)); err == nil && strings.HasPrefix(record.Key, Prefix) {
			Remove(d, record.Key, e)
		}
	}
}
