package deskd

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADeskSaysThatItHadNoRoomForAnAsset(t *testing.T) {
	w := newWorld(t)
	gold := client.Payment{To: w.other.Address(), Asset: "GOLD", Amount: 5}
	notes := []client.Note{try.Value(client.Seal(w.Network, w.bank, gold))}
	for i := range ledger.MaxAssets - 1 { // it lists USD already
		notes = append(notes, try.Value(client.Seal(w.Network, w.bank, client.Payment{To: w.key.Address(), Asset: fmt.Sprint("A", i), Amount: 1})))
	}
	for batch := range slices.Chunk(notes, 1024) {
		for _, sent := range w.client.SendNotes(t.Context(), batch...) {
			try.OK(t, sent.Err)
		}
	}
	var log logText
	cfg := w.config(t.TempDir())
	cfg.Log = slog.New(slog.NewTextHandler(&log, nil))
	w.run(cfg)
	try.Until(t, "the desk is full", func() bool {
		return len(try.Value(w.client.Balance(t.Context(), w.key)).Balances) == ledger.MaxAssets
	})

	colleague := try.Value(w.client.OpenWriter(t.Context(), w.other, client.WriterOptions{}))
	gold.To = w.key.Address()
	try.OK(t, colleague.Receive(t.Context()))
	try.Value(colleague.Pay(t.Context(), "", gold))
	try.OK(t, colleague.Close())
	try.Until(t, "its log says so", func() bool {
		log.Lock()
		defer log.Unlock()
		return strings.Contains(log.text.String(), "cannot hold more assets")
	})
}
