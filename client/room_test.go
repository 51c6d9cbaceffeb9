package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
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

type fillingDisk struct {
	vfs.FS
	low *atomic.Bool
}

func (d fillingDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if d.low.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 3 << 29}, nil
	}
	return d.FS.GetDiskUsage(path)
}

func TestAPaymentThatFullDisksRefuseHoldsUpNoConsumption(t *testing.T) {
	var low atomic.Bool
	w := newWorld(t, func(c *node.Config) { c.FS = fillingDisk{vfs.Default, &low} })
	desk := w.funded(10)
	w.send(usd(desk, 5))
	low.Store(true)
	w.eventually("every disk is low", func() bool {
		for _, o := range w.client.Status(t.Context()).Operators {
			if !o.Health.DiskFull {
				return false
			}
		}
		return true
	})
	signed := make(chan struct{}, 1)
	writer := w.writer(w.client, desk, client.WriterOptions{OnSign: func(*client.Event) {
		select {
		case signed <- struct{}{}:
		default:
		}
	}})
	paid := make(chan client.Result)
	go func() { paid <- result(writer.Pay(t.Context(), client.NewPayID(), usd(client.GenerateKey(), 1))) }()
	<-signed
	try.OK(t, writer.Receive(t.Context()))
	low.Store(false)
	expect(t, <-paid, client.Saved)
	w.expectBalance(desk, 14)
}
