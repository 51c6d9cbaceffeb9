package client_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestARebuildGoesOnAfterTheChangesThatFitted(t *testing.T) {
	s, key := newStage(t), client.GenerateKey()
	var balances ledger.Balances
	var headers []format.Header
	var changes [][]byte
	x := &format.Transition{Header: format.Header{Partition: key.Address()}}
	for i := range 500 { // so many that the later changes are not checkpoints
		try.OK(t, balances.Credit(fmt.Sprint("A", i), 1))
	}
	for x.Number = 1; x.Number <= 5; x.Number++ {
		before := append(ledger.Balances(nil), balances...)
		try.OK(t, balances.Credit(fmt.Sprint("B", x.Number), 1))
		x.Change = nil
		ledger.Record(s.network, key, x, before, ledger.Change{Balances: balances}, format.MaxChange)
		headers, changes = append(headers, x.Header), append(changes, x.Change)
		x.Previous = x.Header.Hash(s.network)
	}
	s.play(func(_ int, body codec.Value) codec.Value {
		i := min(body.(*wire.ReadChain).From-1, 4) // from 0 is the last
		return &wire.History{Stretch: *s.certify(key.Address(), headers[i:]...), Changes: changes[i:min(i+2, 5)], Head: 5}
	})
	if state := try.Value(s.connect(patient).Balance(t.Context(), key)); x.Checkpoint != 1 || len(state.Balances) != 505 {
		t.Errorf("got %d assets, from checkpoint %d", len(state.Balances), x.Checkpoint)
	}
}

func TestAPaymentThatFullDisksRefuseHoldsUpNoConsumption(t *testing.T) {
	var disks testnet.FillingDisks
	w := newWorld(t, disks.Fit)
	desk := w.funded(10)
	w.send(usd(desk, 5))
	disks.Fill(t.Context(), w.client)
	signed := make(chan struct{}, 1)
	writer := w.writer(w.client, desk, client.WriterOptions{OnSign: func(*client.Event) {
		select {
		case signed <- struct{}{}:
		default:
		}
	}})
	paid := make(chan client.Result)
	go func() { paid <- result(writer.Pay(t.Context(), "", usd(client.GenerateKey(), 1))) }()
	<-signed
	try.OK(t, writer.Receive(t.Context()))
	disks.Empty()
	expect(t, <-paid, client.Saved)
	w.expectBalance(desk, 14)
}

// Each operator serves the mailbox's front, and can get no further.
func TestAnInboxThatOnlyEverStartsAgainEnds(t *testing.T) {
	s, key := newStage(t), client.GenerateKey()
	front := []format.Run{{Position: format.Position{Lane: format.Lane{Epoch: format.FirstEpoch}, Seq: 1}, Notes: []format.Note{client.Opaque(s.network, key.Address(), []byte("front"))}}}
	var passes atomic.Uint64
	s.play(func(int, codec.Value) codec.Value {
		return &wire.Page{Runs: front, More: true, Cursor: wire.Cursor{Session: passes.Add(1), Next: 1, End: 2}}
	})
	var last error
	for _, err := range s.connect(client.Options{Timeout: 2 * time.Second}).Inbox(t.Context(), key) {
		last = err
	}
	if !errors.Is(last, client.ErrBusy) {
		t.Errorf("the inbox ended with %v", last)
	}
}
