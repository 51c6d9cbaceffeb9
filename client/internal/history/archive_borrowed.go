package history

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/archive"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Each key of a chain has a shelf of its own, so a key that has replaced another must archive the whole chain again.
// A teller's folder holds few verdicts, and its answers cannot wait that long. So meanwhile it searches the index
// that the replaced key had listed by the time of the recovery. That only says where to look in the chain.
// A thief can have made it hide a record, but could as well have deleted that. No balance is ever taken from it.

// borrowedName is that of the side chain which holds a borrowed.
const borrowedName = "borrowed archive"

// A borrowed is an archive on an earlier key's shelf.
type borrowed struct {
	signer   [32]byte // that key's seed, which gives no more than its shelf
	manifest archive.Manifest
}

// Code implements codec.Value.
func (b *borrowed) Code(c *codec.Coder) {
	c.Fixed(b.signer[:])
	b.manifest.Code(c)
}

// BorrowFrom records the furthest archive of a teller that a replaced key had, or had borrowed itself.
func (s Shelf) BorrowFrom(ctx context.Context, replaced format.Key) error {
	old, best := Shelf{s.Client, replaced}, new(borrowed)
	if _, err := s.Client.ReadSide(ctx, old.Side(borrowedName), best); err != nil {
		return api.OnlyIfPassing(ctx, err)
	}
	own, _, err := old.Latest(ctx)
	if err == nil && own.Number >= best.manifest.Number {
		best = &borrowed{replaced.Signer().Seed(), *own}
	}
	if err == nil && best.manifest.OfTeller() {
		_, err = s.Client.AppendControl(ctx, s.Side(borrowedName), &format.Header{}, best)
	}
	return api.OnlyIfPassing(ctx, err)
}

// BorrowedFinder returns one that covers all up to a transition, or nil.
func (s Shelf) BorrowedFinder(ctx context.Context, end uint64) (*archive.Finder, error) {
	var b borrowed
	if _, err := s.Client.ReadSide(ctx, s.Side(borrowedName), &b); err != nil || b.manifest.Number < end {
		return nil, err
	}
	return archive.NewFinder(Shelf{s.Client, api.KeyFromSeed(b.signer)}, &b.manifest), nil
}
