package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// RecordPageBytes is about the size of a page of live records.
const RecordPageBytes = 64 << 10

// Records are live records, in the order of their keys.
type Records []ledger.Edit

// Code implements codec.Value.
func (r *Records) Code(c *codec.Coder) { codec.List(c, (*[]ledger.Edit)(r), format.MaxChange) }

// ReadRecords returns the records of up to PartPages pages, from the first on.
func ReadRecords(ctx context.Context, shelf Shelf, f File, first uint64) (Records, error) {
	return readPart[Records](ctx, shelf, f, first)
}

// FindRecord returns one record's value, or nil.
func FindRecord(ctx context.Context, shelf Shelf, f File, key string) ([]byte, error) {
	for first, end := uint64(0), f.Pages; first < end; {
		var page Records
		middle := first + (end-first)/2
		if err := shelf.Get(ctx, f.pageName(middle), &page); err != nil {
			return nil, err
		}
		switch i, found := slices.BinarySearchFunc(page, key, func(e ledger.Edit, key string) int { return cmp.Compare(e.Key, key) }); {
		case found:
			return page[i].Value, nil
		case i == 0:
			end = middle
		case i == len(page):
			first = middle + 1
		default:
			return nil, nil
		}
	}
	return nil, nil
}

// mergeRecords writes the records of a file again, with the edits of a tail.
func mergeRecords(ctx context.Context, shelf Shelf, old File, tail *Tail) (File, error) {
	edits := tail.Records
	out := recordWriter{fileWriter: newFile(ctx, shelf)}
	edited := slices.Sorted(maps.Keys(edits))
	for first := uint64(0); first < old.Pages && out.err == nil; first += PartPages {
		var part Records
		part, out.err = ReadRecords(ctx, shelf, old, first)
		for _, record := range part {
			for ; len(edited) > 0 && edited[0] < record.Key; edited = edited[1:] {
				out.write(edited[0], edits[edited[0]])
			}
			expired := tail.Expired[0] <= record.Key && record.Key < tail.Expired[1]
			if !expired && (len(edited) == 0 || edited[0] != record.Key) {
				out.write(record.Key, record.Value)
			}
		}
	}
	for _, key := range edited {
		out.write(key, edits[key])
	}
	out.endPage()
	file, err := out.close()
	return file, cmp.Or(err, out.err)
}

// A recordWriter cuts records into pages. It does nothing after an error.
type recordWriter struct {
	*fileWriter
	page  Records
	bytes int
	err   error
}

func (w *recordWriter) write(key string, value []byte) {
	if len(value) == 0 {
		return
	}
	bytes := len(key) + len(value) + 2
	if w.bytes+bytes > RecordPageBytes {
		w.endPage()
	}
	w.page = append(w.page, ledger.Edit{Key: key, Value: value})
	w.bytes += bytes
}

func (w *recordWriter) endPage() {
	if page := w.page; len(page) > 0 && w.err == nil {
		w.err = w.add(&page)
	}
	w.page, w.bytes = nil, 0
}
