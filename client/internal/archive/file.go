package archive

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/format/codec"
)

const (
	// PartPages is how many pages are read at once.
	PartPages = 16
	// Few are written at once, since the desk's payments use the same disks and nobody waits for an archive.
	writtenAtOnce = 4
)

// A Shelf keeps pages by name. It must be safe for concurrent use.
type Shelf interface {
	Put(ctx context.Context, name string, page codec.Value) error
	Get(ctx context.Context, name string, page codec.Value) error
}

// A File is a row of pages. Its id is random, so rival writers never share a page.
type File struct {
	ID    [16]byte
	Pages uint64
}

// Code implements codec.Value.
func (f *File) Code(c *codec.Coder) {
	c.Fixed(f.ID[:])
	codec.Uint(c, &f.Pages)
}

func (f File) pageName(page uint64) string { return fmt.Sprintf("page %x %d", f.ID, page) }

// pageOf is a pointer to a page that lists items.
type pageOf[S any] interface {
	*S
	codec.Value
}

// readPart returns the items of up to PartPages pages, from the first on.
func readPart[S ~[]T, T any, P pageOf[S]](ctx context.Context, shelf Shelf, f File, first uint64) (S, error) {
	pages := make([]S, min(PartPages, f.Pages-first))
	group, ctx := errgroup.WithContext(ctx)
	for i := range pages {
		group.Go(func() error { return shelf.Get(ctx, f.pageName(first+uint64(i)), P(&pages[i])) })
	}
	err := group.Wait()
	return slices.Concat(pages...), err
}

// A fileWriter makes a File. Each must be closed.
type fileWriter struct {
	file  File
	shelf Shelf
	group *errgroup.Group
	ctx   context.Context
}

func newFile(ctx context.Context, shelf Shelf) *fileWriter {
	w := &fileWriter{shelf: shelf}
	_, _ = rand.Read(w.file.ID[:]) // documented never to fail
	w.group, w.ctx = errgroup.WithContext(ctx)
	w.group.SetLimit(writtenAtOnce)
	return w
}

// add starts to write the next page. It returns an error once any page has failed.
func (w *fileWriter) add(page codec.Value) error {
	name := w.file.pageName(w.file.Pages)
	w.file.Pages++
	w.group.Go(func() error { return w.shelf.Put(w.ctx, name, page) })
	return context.Cause(w.ctx)
}

// close waits until all pages are saved.
func (w *fileWriter) close() (File, error) { return w.file, w.group.Wait() }
