package client_test

import (
	"errors"
	"iter"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func firstError[T any](results iter.Seq2[T, error]) error {
	for _, err := range results {
		return err
	}
	return nil
}

func TestACursorPastTheChainsEndIsAnError(t *testing.T) {
	d, ctx := newKeepingDesk(t), t.Context()
	writer := d.claim(d.options)
	head := d.order(writer, "first")
	standby, records := d.writer(d.client, d.key, d.options), try.Value(d.client.OpenRecords(ctx, d.key, ""))
	for name, read := range map[string]func(after uint64) error{
		"Events":             func(after uint64) error { return firstError(writer.Events(after)) },
		"a standby's Events": func(after uint64) error { return firstError(standby.Events(after)) },
		"Records.Events":     func(after uint64) error { return firstError(records.Events(after)) },
		"Headers":            func(after uint64) error { return firstError(d.client.Headers(ctx, d.key, d.key.Address(), after+1)) },
	} {
		if atEnd, past := read(head), read(head+1); atEnd != nil || !errors.Is(past, client.ErrInvalid) {
			t.Errorf("%s gives %v at the end, and %v past it", name, atEnd, past)
		}
	}
	if err := firstError(writer.Watch(ctx, head+1)); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("Watch gives %v", err)
	}
}
