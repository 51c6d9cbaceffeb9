package client

import (
	"cmp"
	"context"
	"iter"

	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// A pastChange is a committed transition of a key's own chain. It is empty if a thief has spoiled it.
type pastChange struct {
	ledger.Change
	header *Header
	sealed []byte
}

// changes yields the transitions from one number to at least another, or for 0 to the head.
func (c *Client) changes(ctx context.Context, key Key, from, to uint64) iter.Seq2[*pastChange, error] {
	return func(yield func(*pastChange, error) bool) {
		for page, err := range c.walk(ctx, key, wire.ReadChain{Partition: key.Address(), From: from, Changes: true}, to) {
			if err != nil {
				yield(nil, err)
				return
			}
			for i, sealed := range page.Changes {
				past := &pastChange{header: &page.Stretch.Headers[i], sealed: sealed}
				past.Change, err = ledger.OpenChange(c.net, key, past.header, sealed)
				if spoiled(key, err) {
					err = nil
				}
				if !yield(past, err) || err != nil {
					return
				}
			}
		}
	}
}

// changesWith yields, in order, the transitions after a number that may have written any of these lasting records.
// Those are the ones that the archive's index names, and all after the archive.
func (c *Client) changesWith(ctx context.Context, key Key, after uint64, storeKeys ...string) iter.Seq2[*pastChange, error] {
	return func(yield func(*pastChange, error) bool) {
		numbers, archived, err := shelf{c, key}.search(ctx, after, storeKeys)
		if err != nil {
			yield(nil, err)
			return
		}
		last := after
		read := func(from, to uint64) bool {
			for past, err := range c.changes(ctx, key, from, to) {
				if !yield(past, err) || err != nil {
					return false
				}
				last = past.header.Number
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
func (s shelf) search(ctx context.Context, after uint64, storeKeys []string) (numbers []uint64, archived uint64, _ error) {
	m, _, err := s.latest(ctx)
	if err == nil && m.Number > after {
		numbers, err = archive.NewFinder(s, m).Find(ctx, s.hashesOf(storeKeys))
	}
	if err != nil {
		return nil, 0, onlyIfPassing(ctx, err)
	}
	return numbers, m.Number, nil
}

func (s shelf) hashesOf(storeKeys []string) []uint64 {
	hashes := make([]uint64, len(storeKeys))
	for i, key := range storeKeys {
		hashes[i] = s.hashOf(key)
	}
	return hashes
}

// changeAt returns one transition, which the folder has seen committed.
func (c *Client) changeAt(ctx context.Context, key Key, number uint64) (*pastChange, error) {
	for past, err := range c.changes(ctx, key, number, number) {
		return past, err
	}
	return nil, cmp.Or(context.Cause(ctx), errPastEnd(number, number-1))
}
