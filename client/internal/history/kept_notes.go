package history

import (
	"context"
	"errors"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// A KeptReader pages through a chain's kept notes.
type KeptReader struct {
	pool  *link.Pool
	key   format.Key
	next  wire.KeptPlace // zero after the last page
	parts []wire.KeptPart

	Advanced func() // called after each page
	Began    bool   // it has given a note
}

// NewKeptReader returns a reader of the notes that key's transitions consumed, from the one with this number on.
func NewKeptReader(pool *link.Pool, key format.Key, from uint64) KeptReader {
	return KeptReader{pool: pool, key: key, next: wire.KeptPlace{Number: from}}
}

// NotesOf returns the kept notes of a transition. The numbers must ascend from call to call.
func (r *KeptReader) NotesOf(ctx context.Context, number uint64) (notes []*format.Note, err error) {
	for {
		for ; len(r.parts) > 0 && r.parts[0].Number <= number; r.parts = r.parts[1:] {
			for i := range r.parts[0].Notes {
				notes, r.Began = append(notes, &r.parts[0].Notes[i]), true
			}
		}
		if len(r.parts) > 0 || r.next.Number == 0 || r.next.Number > number {
			return notes, nil
		}
		if err := r.readPage(ctx); err != nil {
			return nil, err
		}
	}
}

// Upcoming returns the next transition that has kept notes, or end if that comes first.
func (r *KeptReader) Upcoming(ctx context.Context, end uint64) (uint64, error) {
	for len(r.parts) == 0 {
		if r.next.Number == 0 {
			return end, nil
		}
		if err := r.readPage(ctx); err != nil {
			return 0, err
		}
	}
	return min(r.parts[0].Number, end), nil
}

func (r *KeptReader) readPage(ctx context.Context) error {
	page, _, err := link.Do(ctx, r.pool, link.Call{Body: &wire.ReadKept{From: r.next}, Key: &r.key}, r.check)
	if err != nil {
		return err
	}
	r.parts, r.next = page.Parts, page.Next
	r.Advanced()
	return nil
}

func (r *KeptReader) check(page *wire.KeptPage) error {
	next, last := page.Next, r.next
	if next.Number > 0 && (next.Number < last.Number || next.Number == last.Number && next.Source <= last.Source) {
		return errors.New("its page of kept notes leads nowhere")
	}
	for _, part := range page.Parts {
		if err := format.CheckNotes(r.pool.Network, part.Notes); err != nil {
			return err
		}
	}
	return nil
}
