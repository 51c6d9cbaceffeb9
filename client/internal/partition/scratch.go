package partition

import (
	"context"
	"errors"
	"os"

	"noterelay.example/noterelay/internal/format"
)

// WithScratchWriter gives use a writer with a temporary folder. A running desk locks its own, and a register can outgrow memory.
func WithScratchWriter(ctx context.Context, c Opener, key format.Key, use func(*Writer) error) error {
	return WithScratchWriterOf(ctx, c, key, WriterOptions{}, use)
}

// WithScratchWriterOf is WithScratchWriter with options, whose State it replaces.
func WithScratchWriterOf(ctx context.Context, c Opener, key format.Key, options WriterOptions, use func(*Writer) error) error {
	folder, _ := os.MkdirTemp("", "noterelay-scratch-") // where there can be none, as in many containers, "" is memory
	options.State = folder
	w, err := OpenWriter(ctx, c, key, options)
	if err == nil {
		err = errors.Join(use(w), w.Close())
	}
	return errors.Join(err, os.RemoveAll(folder))
}

// ChainHasID reports whether key's chain has paid or refused an id. It reads no more than a takeover would.
func ChainHasID(ctx context.Context, c Opener, key format.Key, id string) (bool, error) {
	reader, err := OpenWriter(ctx, c, key, WriterOptions{})
	if err != nil {
		return false, err
	}
	defer func() { _ = reader.Close() }() // it only reads, into memory
	if _, err := reader.ReadRegister(ctx); err != nil {
		return false, err
	}
	paid, err := reader.Reader.FindPayout(ctx, id)
	return paid != nil, err
}
