package vectors

import (
	"encoding/hex"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
)

// edited returns Alice's chain of these changes.
func edited(changes ...ledger.Change) string {
	var chain steps
	for i, change := range changes {
		t := &format.Transition{Header: format.Header{Partition: alice.Address(), Number: uint64(i + 1)}}
		ledger.Record(home, alice, t, nil, change, format.MaxChange)
		chain = append(chain, t)
	}
	return encode(&chain)
}

func registers() []vector {
	edits := func(edits ...ledger.Edit) ledger.Change { return ledger.Change{Registered: true, Edits: edits} }
	policy := ledger.Edit{Key: ledger.PolicyKey, Value: codec.Encode(&ledger.Policy{Senders: []format.Address{bob.Address()}})}
	returned := ledger.Edit{Key: ledger.ReturnedKey(300, 1023), Value: []byte{1}}
	backing := ledger.Edit{Key: ledger.BackingKey("USD"), Value: codec.Encode(&ledger.Backing{{Desk: bob.Address(), Amount: 300}})}
	unknown := ledger.Edit{Key: "?", Value: []byte("kept")}
	holding := func(edits ...ledger.Edit) fields {
		want := fields{}
		for _, e := range edits {
			want[hex.EncodeToString([]byte(e.Key))] = hex.EncodeToString(e.Value)
		}
		return want
	}
	paying := edits(returned)
	paying.Payouts = []ledger.Payout{{Key: [16]byte{1}}}
	paying.Uncredited = []ledger.Uncredited{{Reason: "no", Returned: true, Indexes: []uint64{0, 300}}}
	return []vector{
		good("no register", edited(ledger.Change{}), nil),
		good("payouts alone", edited(ledger.Change{Payouts: paying.Payouts}), nil),
		good("records of four tables", edited(edits(policy, backing), edits(), paying, edits(unknown)), holding(policy, backing, returned, unknown)),
		good("one replaced and one deleted", edited(edits(ledger.Edit{Key: policy.Key, Value: []byte{1, 0}}, backing), edits(policy, ledger.Edit{Key: backing.Key})), holding(policy)),
		bad("a key of 129 bytes", edited(edits(ledger.Edit{Key: string(make([]byte, 129))})), "bad_change"),
	}
}

func readRegister(_ *testing.T, input string) (fields, error) {
	var chain steps
	must(decode(input, &chain))
	got := fields{}
	for _, step := range chain {
		change, err := ledger.OpenChange(home, alice, &step.Header, step.Change)
		if err != nil {
			return nil, err
		}
		for _, e := range change.Edits {
			key := hex.EncodeToString([]byte(e.Key))
			got[key] = hex.EncodeToString(e.Value)
			if e.Value == nil {
				delete(got, key)
			}
		}
	}
	return got, nil
}

// A tagged is what an output's tag is made from.
type tagged struct {
	id     format.NoteID
	to     format.Address
	asset  string
	amount uint64
	route  seal.Route
}

func (o *tagged) Code(c *codec.Coder) {
	o.id.Code(c)
	o.to.Code(c)
	c.Text(&o.asset, ledger.MaxAsset)
	codec.Uint(c, &o.amount)
	o.route.Code(c)
}

func (o *tagged) fields() fields {
	tag := ledger.TagOf(home, alice, o.id, o.to, o.asset, o.amount, &o.route)
	return fields{"tag": hex.EncodeToString(tag[:])}
}

func tags() []vector {
	plain := &tagged{format.NoteID{7}, bob.Address(), "USD", 300, seal.Route{}}
	part := &tagged{format.NoteID{8}, bob.Address(), "USD", 300, seal.Route{PassTo: new(alice.Address()), Whole: 1000}}
	return []vector{
		good("a plain payment", encode(plain), plain.fields()),
		good("a part to pass on", encode(part), part.fields()),
		bad("cut short", encode(plain)[:130], "malformed"),
	}
}

func readTag(_ *testing.T, input string) (fields, error) {
	var output tagged
	if err := decode(input, &output); err != nil {
		return nil, err
	}
	return output.fields(), nil
}
