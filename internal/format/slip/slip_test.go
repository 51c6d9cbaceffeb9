package slip_test

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/slip/sliptest"
)

var samples = sliptest.Samples(format.Address{1}, format.Address{2})

func TestEachKindDecodesToWhatWasEncoded(t *testing.T) {
	for _, sample := range samples {
		var got slip.Any
		if err := codec.Decode(codec.Encode(&slip.Any{Slip: sample.Slip}), &got); err != nil || !reflect.DeepEqual(got.Slip, sample.Slip) {
			t.Errorf("%s decodes to %+v, %v", sample.Name, got.Slip, err)
		}
	}
}

// FuzzSlip checks that a slip has one encoding.
func FuzzSlip(f *testing.F) {
	for _, sample := range samples {
		f.Add(codec.Encode(&slip.Any{Slip: sample.Slip}))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var got slip.Any
		if codec.Decode(input, &got) == nil && !bytes.Equal(codec.Encode(&got), input) {
			t.Errorf("%x decodes, and encodes as %x", input, codec.Encode(&got))
		}
	})
}

func TestEachShardHasWalletsAtEveryHome(t *testing.T) {
	const wallets, homes = 64_000, 8
	net, tellers := &format.Network{Shards: homes}, make([]format.Address, homes)
	for i := range tellers {
		tellers[i][0] = byte(i)
	}
	var counts [homes][homes]int
	for i := range wallets {
		address := sha256.Sum256([]byte{byte(i), byte(i >> 8)})
		counts[net.ShardOf(address)][slip.WalletOf(address).Home(tellers)[0]]++
	}
	for shard := range counts {
		for home, count := range counts[shard] {
			if even := wallets / homes / homes; count < even*8/10 || count > even*12/10 {
				t.Errorf("teller %d has %d wallets of shard %d, and an even share is %d", home, count, shard, even)
			}
		}
	}
}

func TestAVerdictAnswersOnlyTheOrderWithItsTerms(t *testing.T) {
	order := slip.Order{Ref: sliptest.Ref, Deadline: 5, Payee: format.Address{2}, Asset: "USD", Amount: 300, Enclosure: []byte{1}}
	verdict, later := slip.Advice{Event: slip.Paid, Ref: order.Ref, Terms: order.Terms()}, order
	later.Deadline++
	if !verdict.Answers(&order) || !verdict.Answers(&later) {
		t.Error("the verdict does not answer a try of its order")
	}
	for name, change := range map[string]func(*slip.Order){
		"ref": func(o *slip.Order) { o.Ref[9]++ }, "payee": func(o *slip.Order) { o.Payee[31]++ }, "asset": func(o *slip.Order) { o.Asset = "EUR" },
		"amount": func(o *slip.Order) { o.Amount++ }, "memo": func(o *slip.Order) { o.Enclosure = nil },
	} {
		other := order
		change(&other)
		if verdict.Answers(&other) {
			t.Errorf("it answers an order with another %s", name)
		}
	}
	verdict.Event = slip.Returned
	if verdict.Answers(&order) {
		t.Error("the advice of a return passes for the verdict")
	}
}
