package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func segmentBytes(n *testnet.Node) (total int64) {
	in := func(loops string) []string {
		return try.Value(filepath.Glob(filepath.Join(n.Data, loops, "store", "segments", "*")))
	}
	for _, path := range append(in(""), in("loop-*")...) {
		if info, err := os.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}

func TestALowDiskGetsBackTheRoomOfAFewConsumedNotes(t *testing.T) {
	const notes, noteBytes = 200, 32_000
	var disks testnet.FillingDisks
	w := newWorld(t, disks.Fit)
	node, taker, absent := w.Nodes[0][0], client.GenerateKey(), client.GenerateKey()
	for i := range notes {
		p := client.Payment{To: absent.Address(), Asset: "USD", Memo: make([]byte, noteBytes)}
		if i%5 == 0 {
			p.To = taker.Address()
		}
		w.send(p)
	}
	w.eventually("the notes are in segments", func() bool { return segmentBytes(node) >= notes*noteBytes })
	before := segmentBytes(node)
	try.OK(t, w.writer(w.client, taker, client.WriterOptions{}).Receive(t.Context()))

	disks.Fill(t.Context(), w.client)
	w.eventually("the room is back", func() bool { return segmentBytes(node) <= before-notes/6*noteBytes })
	w.expectWaiting(absent, notes-notes/5)
}
