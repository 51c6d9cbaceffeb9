package client_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWriterStopsWhenItsFolderFails(t *testing.T) {
	w := newWorld(t)
	key, options := w.funded(10), client.WriterOptions{State: t.TempDir(), Accept: client.AcceptAll}
	writer := try.Value(w.client.OpenWriter(t.Context(), key, options))
	try.OK(t, writer.Claim(t.Context()))
	failure := writer.FailFolder()
	w.eventually("the writer stops", func() bool { return writer.Err() != nil })
	if failure == nil || !errors.Is(writer.Err(), failure) {
		t.Errorf("it stopped with %v, after %v", writer.Err(), failure)
	}
	_ = writer.Close() // it repeats the failure
	expect(t, result(w.open(w.client, key, options).Pay(t.Context(), "next", usd(client.GenerateKey(), 1))), client.Saved)
}
