package slip_test

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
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
	verdict := slip.Advice{Event: slip.Paid, Ref: order.Ref, Party: order.Payee, Asset: "USD", Amount: ledger.Sum{Lo: 300}, Enclosure: []byte{1}}
	later := order
	later.Deadline++
	if !verdict.Answers(&order) || !verdict.Answers(&later) {
		t.Error("the verdict does not answer a try of its order")
	}
	for name, change := range map[string]func(*slip.Advice){
		"event": func(a *slip.Advice) { a.Event = slip.Credited }, "ref": func(a *slip.Advice) { a.Ref[9]++ },
		"payee": func(a *slip.Advice) { a.Party[31]++ }, "asset": func(a *slip.Advice) { a.Asset = "EUR" },
		"amount": func(a *slip.Advice) { a.Amount.Lo++ }, "memo": func(a *slip.Advice) { a.Enclosure = nil },
	} {
		other := verdict
		if change(&other); other.Answers(&order) {
			t.Errorf("an advice with another %s answers the order", name)
		}
	}
}
