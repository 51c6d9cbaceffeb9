package statestore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
)

// The count shows that the newest writes are there, and the tally that the earlier ones are. Those go missing
// when Pebble drops the end of its manifest, or a backup is copied over the folder and meets its newer logs.
//
// Each write merges a random term into one key, and sets another to what the terms should add up to. So the two agree
// only if the folder holds all the writes of one history. A staged table adds its term to a third key. The write
// before it names that term and the one after it counts it, since a crash can come between any two.
const (
	tallyKey      = "\x00tally"
	writeTermsKey = "\x00terms of writes"
	tableTermsKey = "\x00terms of tables"
)

type tally struct{ Writes, Tables, NextTable uint64 }

func encodeTerm(term uint64) []byte { return binary.BigEndian.AppendUint64(nil, term) }

// add puts a write's term in its batch, with the new tally.
func (t *tally) add(batch *pebble.Batch) error {
	term := rand.Uint64()
	t.Writes += term
	stored, err := binary.Append(nil, binary.BigEndian, t)
	return cmp.Or(err, batch.Merge([]byte(writeTermsKey), encodeTerm(term), nil), batch.Set([]byte(tallyKey), stored, nil))
}

// tallyTable adds a staged table, between the two writes that tell of its term.
func (f *folder) tallyTable(term uint64, ingest func() error) error {
	f.ingesting.Lock()
	defer f.ingesting.Unlock()
	store := func(added, next uint64) error {
		f.writing.Lock()
		f.tally.Tables, f.tally.NextTable = f.tally.Tables+added, next
		f.writing.Unlock()
		return f.Apply(nil)
	}
	if err := store(0, term); err != nil {
		return err
	}
	if err := ingest(); err != nil {
		return err
	}
	return store(term, 0)
}

// checkTally adds up the terms.
func (f *folder) checkTally() error {
	writes, writesErr := get(f.db, writeTermsKey)
	tables, tablesErr := get(f.db, tableTermsKey)
	stored, err := get(f.db, tallyKey)
	if err := cmp.Or(err, writesErr, tablesErr); err != nil {
		return err
	}
	var want tally
	_, _ = binary.Decode(stored, binary.BigEndian, &want) // a folder with none has no terms either
	f.tally = tally{Writes: sumOf(writes), Tables: sumOf(tables)}
	if f.tally.Writes != want.Writes || f.tally.Tables != want.Tables && f.tally.Tables != want.Tables+want.NextTable {
		return fmt.Errorf("%w: it lacks some earlier writes, as it does if a backup was copied over it", ErrDamaged)
	}
	return nil
}

// adder keeps the sum of the terms where Pebble's own merger would keep them all in a row. It goes by
// that one's name, which every folder's files bear. A row adds up the same, so either can read the other's.
var adder = &pebble.Merger{
	Name:  pebble.DefaultMerger.Name,
	Merge: func(_, terms []byte) (pebble.ValueMerger, error) { return new(sum(sumOf(terms))), nil },
}

func sumOf(terms []byte) (total uint64) {
	for ; len(terms) >= 8; terms = terms[8:] {
		total += binary.BigEndian.Uint64(terms)
	}
	return total
}

type sum uint64

func (s *sum) MergeOlder(terms []byte) error { return s.MergeNewer(terms) }

func (s *sum) MergeNewer(terms []byte) error {
	*s += sum(sumOf(terms))
	return nil
}

func (s *sum) Finish(bool) ([]byte, io.Closer, error) { return encodeTerm(uint64(*s)), nil, nil }
