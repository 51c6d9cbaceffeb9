package evidence

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestATotalIsFinalOnceAllSayThatADeskHasNotJoined(t *testing.T) {
	absent := format.Address{3}
	for vouching := range 3 {
		var s Set
		s.Root = &format.Root{Leaves: []format.Leaf{{Partition: format.Address{1}, Number: 1}, {Partition: format.Address{2}, Number: 1}, {Partition: absent}}}
		for i, leaf := range s.Root.Leaves[:2] {
			stated, read := Unsettled{Teller: i == 0}, new(Unsettled)
			if i < vouching {
				stated.Unjoined = []format.Address{absent}
			}
			try.OK(t, codec.Decode(codec.Encode(&stated), read))
			s.disclosed = append(s.disclosed, &Finding{Partition: leaf.Partition, Balances: new(ledger.Balances), Owed: new(ledger.Balances), Unsettled: read})
		}
		if total := try.Value(s.Total()); total.Final != (vouching == 2) || total.Tellers != 1 {
			t.Errorf("with the word of %d members, the total is %+v", vouching, total)
		}
	}
}
