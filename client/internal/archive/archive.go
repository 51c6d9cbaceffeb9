// Package archive sums up a desk's chain in pages that never change, so that a takeover need not read all of it.
//
// A chain leaves two kinds of record. Live ones, such as what each wallet is owed, are edited again and again.
// An archive holds their last values. Lasting ones, such as a paid id, are written once and pile up for ever.
// For those it holds an index, which finds the transition of any one in a few reads.
//
//	archive.go  the manifest, and making the next archive
//	records.go  the live records
//	index.go    the index of the lasting ones
//	file.go     rows of pages
//
// docs/internals/encoding.md has the exact bytes.
package archive

import (
	"context"

	"noterelay.example/noterelay/internal/format/codec"
)

// A Manifest describes one archive. The zero one is that of an empty chain.
type Manifest struct {
	Number  uint64 // the last transition that it covers
	Records File
	Index   []Run // oldest first
	// Horizon is a time, in a teller's archive. The Records hold the verdicts on Refs from then on too.
	Horizon uint64
}

// OfTeller reports whether the chain has a teller's lasting records.
func (m *Manifest) OfTeller() bool { return m.Horizon > 0 }

// Code implements codec.Value.
func (m *Manifest) Code(c *codec.Coder) {
	codec.Uint(c, &m.Number)
	m.Records.Code(c)
	codec.List(c, &m.Index, maxRuns)
	if c.More() || m.OfTeller() {
		codec.Uint(c, &m.Horizon)
	}
}

// A Tail is what the transitions after an archive have written.
type Tail struct {
	Number  uint64            // of the last of them
	Records map[string][]byte // an empty value deletes its record
	Lasting []Entry
	Horizon uint64
	// The earlier archive's records from the first of these keys until the second are left out.
	Expired [2]string
}

// Next writes the archive that follows from a tail. It shares most of the index with this one.
func (m *Manifest) Next(ctx context.Context, shelf Shelf, tail *Tail) (*Manifest, error) {
	records, err := mergeRecords(ctx, shelf, m.Records, tail)
	if err != nil {
		return nil, err
	}
	index, err := extendIndex(ctx, shelf, m.Index, tail.Lasting)
	if err != nil {
		return nil, err
	}
	return &Manifest{Number: tail.Number, Records: records, Index: index, Horizon: tail.Horizon}, nil
}
