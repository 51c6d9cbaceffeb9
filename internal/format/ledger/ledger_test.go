package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

var (
	key    = format.GenerateKey()
	net, _ = format.NewNetwork("test", 4, []format.Operator{{Key: key.Address()}})
)

func TestBookingStaysInRange(t *testing.T) {
	b := Balances{{"EUR", uint128.Max.Sub64(1)}, {"USD", uint128.From64(5)}}
	before := slices.Clone(b)
	if err := b.Credit("EUR", 2); !errors.Is(err, ErrOverflow) {
		t.Errorf("overflow: %v", err)
	}
	for _, asset := range []string{"USD", "JPY"} {
		if err := b.Debit(asset, 6); !errors.Is(err, ErrOverdraft) {
			t.Errorf("overdraft of %s: %v", asset, err)
		}
	}
	if !slices.Equal(b, before) {
		t.Errorf("failures changed the balances to %v", b)
	}
	if err := errors.Join(b.Credit("GBP", 1<<63), b.Credit("GBP", 1<<63), b.Debit("USD", 5)); err != nil {
		t.Fatal(err)
	}
	if text, _ := b[1:].MarshalJSON(); string(text) != `{"GBP":"18446744073709551616","USD":"0"}` {
		t.Errorf("got %s", text)
	}
}

func TestTheLargestStateFitsInAChange(t *testing.T) {
	var b Balances
	for i := range MaxAssets {
		b = append(b, Balance{fmt.Sprintf("%032d", i), uint128.Max})
	}
	step := &format.Transition{Header: format.Header{Number: 1}}
	Record(net, key, step, nil, Change{Balances: b, Payouts: make([]Payout, format.MaxOutputs)}, format.MaxChange)
	if len(step.Change) > format.MaxChange {
		t.Errorf("a checkpoint has %d bytes", len(step.Change))
	}
	if err := b.Credit("one more", 1); !errors.Is(err, ErrOverflow) {
		t.Errorf("an asset past the limit: %v", err)
	}
}

func TestEveryStateRebuildsFromItsCheckpoint(t *testing.T) {
	var state Balances
	chain, deltas := []*format.Transition{{}}, 0
	for number := uint64(1); number <= 100; number++ {
		before := slices.Clone(state)
		if err := state.Credit(fmt.Sprint("A", number*7%30), number); err != nil {
			t.Fatal(err)
		}
		step := &format.Transition{Header: format.Header{Number: number, Checkpoint: chain[number-1].Checkpoint}}
		Record(net, key, step, before, Change{Balances: state}, format.MaxChange)
		chain = append(chain, step)
		if step.Checkpoint < number {
			deltas++
		}
		var rebuilt Balances
		for _, s := range chain[step.Checkpoint:] {
			if err := rebuilt.Apply(net, key, &s.Header, s.Change); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(rebuilt, state) || Disclose(net, key, &step.Header, rebuilt).SubRoot(net) != step.SubRoot {
			t.Fatalf("transition %d rebuilt as %v, want %v", number, rebuilt, state)
		}
	}
	if deltas < 50 {
		t.Errorf("only %d changes were not checkpoints", deltas)
	}
	if state.Apply(net, format.GenerateKey(), &chain[1].Header, chain[1].Change) == nil {
		t.Error("another key read a change")
	}
	if state.Apply(net, key, &chain[1].Header, chain[2].Change) == nil {
		t.Error("a change was accepted for another header")
	}
}

func TestACheckpointWaitsForRoom(t *testing.T) {
	var before Balances
	for i := range 1000 {
		before = append(before, Balance{fmt.Sprintf("%032d", i), uint128.From64(1)})
	}
	after := append(slices.Clone(before), Balance{"USD", uint128.From64(1)})
	for room, want := range map[int]uint64{1000: 1, format.MaxChange: 900} {
		step := &format.Transition{Header: format.Header{Number: 900, Checkpoint: 1}}
		Record(net, key, step, before, Change{Balances: after}, room)
		if step.Checkpoint != want || len(step.Change) > room {
			t.Errorf("with room for %d: checkpoint %d, and %d bytes", room, step.Checkpoint, len(step.Change))
		}
	}
}

// FuzzChange checks that a change's plaintext has one encoding.
func FuzzChange(f *testing.F) {
	balances, payouts := Balances{{"USD", uint128.From64(5)}}, make([]Payout, 1)
	f.Add(codec.Encode(&Change{Balances: balances}))
	f.Add(codec.Encode(&Change{Balances: balances, Payouts: payouts}))
	f.Add(codec.Encode(&Change{balances, payouts, []Edit{{PolicyKey, []byte{1, 0}}}, true, []Uncredited{{"no", true, []uint64{1}}}, nil}))
	f.Add(codec.Encode(&Change{Balances: balances, Movements: []byte{1, 0, 0, 0}}))
	f.Fuzz(func(t *testing.T, plain []byte) {
		var change Change
		if codec.Decode(plain, &change) == nil && !slices.Equal(codec.Encode(&change), plain) {
			t.Errorf("%x decodes, and encodes as %x", plain, codec.Encode(&change))
		}
	})
}
