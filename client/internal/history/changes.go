package history

import (
	"cmp"
	"context"
	"iter"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A PastChange is a committed transition of a key's own chain. It is empty if a thief has spoiled it.
type PastChange struct {
	ledger.Change
	Header *format.Header
	Sealed []byte
}

// Changes yields the transitions from one number to at least another, or for 0 to the head.
func Changes(ctx context.Context, c *remote.Conn, key format.Key, from, to uint64) iter.Seq2[*PastChange, error] {
	return func(yield func(*PastChange, error) bool) {
		for page, err := range c.Walk(ctx, key, wire.ReadChain{Partition: key.Address(), From: from, Changes: true}, to) {
			if err != nil {
				yield(nil, err)
				return
			}
			for i, sealed := range page.Changes {
				past := &PastChange{Header: &page.Stretch.Headers[i], Sealed: sealed}
				past.Change, err = ledger.OpenChange(c.Net, key, past.Header, sealed)
				if Spoiled(key, err) {
					err = nil
				}
				if !yield(past, err) || err != nil {
					return
				}
			}
		}
	}
}

// ChangesWith yields, in order, the transitions after a number that may have written any of these lasting records.
// Those are the ones that the archive's index names, and all after the archive.
func ChangesWith(ctx context.Context, c *remote.Conn, key format.Key, after uint64, storeKeys ...string) iter.Seq2[*PastChange, error] {
	return func(yield func(*PastChange, error) bool) {
		numbers, archived, err := Shelf{c, key}.search(ctx, after, storeKeys)
		if err != nil {
			yield(nil, err)
			return
		}
		last := after
		read := func(from, to uint64) bool {
			for past, err := range Changes(ctx, c, key, from, to) {
				if !yield(past, err) || err != nil {
					return false
				}
				last = past.Header.Number
			}
			return true
		}
		for _, number := range numbers {
			if number > last && !read(number, number) {
				return
			}
		}
		read(max(last, archived)+1, 0)
	}
}

// search returns what the last archive lists for some records, and how far that reaches. It does without one that ends by after, or makes no sense.
func (s Shelf) search(ctx context.Context, after uint64, storeKeys []string) (numbers []uint64, archived uint64, _ error) {
	m, _, err := s.Latest(ctx)
	if err == nil && m.Number > after {
		numbers, err = archive.NewFinder(s, m).Find(ctx, s.HashesOf(storeKeys))
	}
	if err != nil {
		return nil, 0, api.OnlyIfPassing(ctx, err)
	}
	return numbers, m.Number, nil
}

func (s Shelf) HashesOf(storeKeys []string) []uint64 {
	hashes := make([]uint64, len(storeKeys))
	for i, key := range storeKeys {
		hashes[i] = s.hashOf(key)
	}
	return hashes
}

// ChangeAt returns one transition, which the folder has seen committed.
func ChangeAt(ctx context.Context, c *remote.Conn, key format.Key, number uint64) (*PastChange, error) {
	for past, err := range Changes(ctx, c, key, number, number) {
		return past, err
	}
	return nil, cmp.Or(context.Cause(ctx), remote.ErrPastEnd(number, number-1))
}
