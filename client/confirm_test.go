package client_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnIdleWriterCanLearnThatItIsFenced(t *testing.T) {
	d, ctx := newKeepingDesk(t), t.Context()
	first := d.claim(d.options)
	try.OK(t, first.Confirm(ctx))
	second := d.claim(d.options)
	if err := first.Confirm(ctx); !errors.Is(err, client.ErrFenced) {
		t.Errorf("got %v", err)
	}
	try.OK(t, second.Confirm(ctx))
}
