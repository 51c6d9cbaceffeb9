package client_test

import (
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWriterOffersOthersTheTransitionForWhichFourOperatorsHaveNoRoom(t *testing.T) {
	s, key, declined := newStage(t), client.GenerateKey(), 0
	s.chain(key, func(*format.Transition) codec.Value {
		declined++
		if declined <= 4 {
			return decline(wire.DiskFull)
		}
		return nil
	})
	var signed atomic.Int32
	writer := try.Value(s.connect(patient).OpenWriter(t.Context(), key, client.WriterOptions{OnSign: func(*client.Event) { signed.Add(1) }}))
	expect(t, result(writer.Pay(t.Context(), "", usd(key, 0))), client.Saved)
	try.OK(t, writer.Close())
	if signed.Load() != 1 {
		t.Errorf("it took the disks for full, and signed %d transitions", signed.Load())
	}
}
