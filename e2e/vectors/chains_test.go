package vectors

import (
	"math"
	"reflect"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// history returns Alice's chain, encrypted by key. With twelve assets, only transition 1 of the three is a checkpoint.
func history(key format.Key) (chain steps, want fields) {
	var balances ledger.Balances
	want = fields{}
	record := func(change func()) {
		before := slices.Clone(balances)
		change()
		t := &format.Transition{Header: format.Header{Partition: alice.Address(), Number: uint64(len(chain) + 1), Checkpoint: uint64(min(len(chain), 1))}}
		ledger.Record(home, key, t, before, ledger.Change{Balances: balances}, format.MaxChange)
		chain = append(chain, t)
	}
	record(func() {
		for _, asset := range []string{"10", "9", "A", "B", "C", "D", "EUR", "USD", "_", "__proto__", "a", "usd"} {
			must(balances.Credit(asset, 5))
			want[asset] = "5"
		}
	})
	record(func() { must(balances.Credit("USD", math.MaxUint64)) })
	record(func() { must(balances.Debit("EUR", 5)) })
	want["USD"], want["EUR"] = "18446744073709551620", "0"
	return chain, want
}

func histories() []vector {
	changed := func(key format.Key, change func(steps) steps) string {
		chain, _ := history(key)
		return encode(new(change(chain)))
	}
	chain, want := history(alice)
	return []vector{
		good("a checkpoint and two changes", encode(&chain), want),
		bad("a change left out", changed(alice, func(s steps) steps { return slices.Delete(s, 1, 2) }), "wrong_sub_root"),
		bad("another transition's change", changed(alice, func(s steps) steps { s[2].Change = s[1].Change; return s }), "bad_change"),
		bad("encrypted by another key", changed(bob, slices.Clone), "bad_change"),
		bad("assets out of order", changed(alice, func(s steps) steps {
			s[0].Checkpoint, s[0].Change = 0, nil
			ledger.Record(home, alice, s[0], nil, ledger.Change{Balances: ledger.Balances{{Asset: "B"}, {Asset: "A"}}}, format.MaxChange)
			return s[:1]
		}), "bad_change"),
		good("a change that lists paid keys", changed(alice, func(s steps) steps {
			s[0].Checkpoint, s[0].Change = 0, nil
			paid := []ledger.Payout{{Key: [16]byte{1}, Terms: [16]byte{2}, Note: format.NoteID{3}}, {Key: [16]byte{4}}}
			ledger.Record(home, alice, s[0], nil, ledger.Change{Balances: ledger.Balances{{Asset: "USD"}}, Payouts: paid}, format.MaxChange)
			return s[:1]
		}), fields{"USD": "0"}),
	}
}

var treasury = format.Account{Name: "treasury \xff", Partitions: []format.Address{alice.Address(), bob.Address()}, Auditors: []format.Address{{3}}}

// transition returns Alice's first, with neither its body's hashes nor its signature.
func transition() *format.Transition {
	t := &format.Transition{
		Header:   format.Header{Partition: alice.Address(), Number: 1, Account: treasury.ID(home), Marks: []uint64{0, 300}, Checkpoint: 1},
		Change:   []byte("change"),
		Binding:  &treasury,
		Consumed: []format.NoteID{{1}, {2}},
		Sources:  []format.Source{{Position: format.Position{Lane: format.Lane{Operator: 4, Epoch: 1 << 40}, Seq: 7}, Count: 2}},
	}
	t.Outputs = []format.Note{*sealed(bob, t.Stamp(0), dollars), *sealed(bob, t.Stamp(1), dollars)}
	return t
}

func transitions() []vector {
	signs := func(name string, t *format.Transition) vector {
		unsigned := encode(t)
		t.Sign(home, alice)
		return good(name, unsigned, fields{"hash": t.Hash(home).String(), "signature": encode(&t.Signature)})
	}
	return []vector{
		signs("binds, consumes and pays", transition()),
		signs("does nothing", &format.Transition{Header: format.Header{Partition: alice.Address(), Number: math.MaxUint64}}),
		bad("1,025 marks", encode(&format.Transition{Header: format.Header{Marks: make([]uint64, 1025)}}), "malformed"),
	}
}

func requests() []vector {
	claim := format.Claim{Counter: 2, Nonce: math.MaxUint64}
	key := (&format.Challenge{Operator: 1}).Answer(home, alice)
	var vectors []vector
	for _, body := range []codec.Value{
		&wire.Ping{}, &wire.Send{Notes: []format.Note{*sealed(bob, nil, dollars)}},
		&wire.Fetch{Cursor: wire.Cursor{Session: 1 << 63, Next: 2, End: 3}, MaxBytes: 70000, Wait: true},
		&wire.Claim{Claim: claim}, &wire.Submit{Claim: claim, Transition: transition(), Heeds: true, Recovered: 300},
		&wire.ReadChain{Partition: alice.Address(), From: 128, Changes: true}, &wire.ReadRoot{Account: treasury},
		&wire.Lookup{Mailbox: bob.Address(), Note: format.NoteID{1}}, &wire.Status{}, &wire.Follow{Redirects: true},
		&wire.Await{Mailbox: bob.Address(), Ticket: format.Ticket{1, 2, 3, 4}, Waited: 1500},
		&wire.AskStamp{Mailbox: bob.Address(), Cursor: wire.Cursor{Session: 1, Next: 2, End: 3}},
	} {
		vectors = append(vectors, good(nameOf(body), encode(&wire.Requests{{ID: 300, Key: key, Body: body}}), nil))
	}
	return append(vectors,
		good("two pings, one with the largest id", "02"+"010001"+"ffffffffffffffffff010001", nil),
		bad("empty", "", "malformed"),
		bad("an id not in its shortest form", "01"+"8100"+"0001", "malformed"),
		bad("an id of 2^64", "01"+"80808080808080808002"+"0001", "malformed"),
		bad("an id of eleven bytes", "01"+"8080808080808080808001"+"0001", "malformed"),
		bad("a bool of 2", "01"+"01"+"02"+"01", "malformed"),
		bad("tag 0", "01010000", "malformed"),
		bad("an unknown tag", "0101007f", "malformed"),
		bad("a count that the input does not hold", "8020"+"010001", "malformed"),
		bad("a byte after the end", "0101000100", "malformed"),
	)
}

func replies() []vector {
	id, saved := receipt(home, 2, 7, 0, 2, 4)
	chain := stretch(alice, 2)
	var vectors []vector
	for _, body := range []codec.Value{
		&wire.Welcome{Challenge: format.Challenge{Operator: 200, Nonce: format.Hash{1}}, Time: 1_800_000_000_000},
		&wire.Problem{Reason: wire.Fenced, Detail: "a newer claim", Notes: []format.NoteID{*id}, Claim: format.Claim{Counter: 2, Nonce: 3}},
		&wire.Pong{Voting: true, Time: 1_800_000_000_000}, &wire.Receipts{Proof: saved.Proof, Notes: []wire.Saved{{ID: *id, Path: saved.Path}}},
		&wire.Page{Runs: []format.Run{{Position: format.Position{Seq: 1}, Notes: transition().Outputs}},
			Cursor: wire.Cursor{Next: 300}, More: true, Number: 9, Crowded: true, Recovered: 1_700_000_000_000},
		&wire.Claimed{Head: *chain, Account: &treasury, Recovered: 1_700_000_000_000}, chain, &wire.History{Stretch: *chain, Changes: [][]byte{{1}, {2, 3}}, Head: 2},
		&format.Root{Account: treasury.ID(home), Leaves: []format.Leaf{chain.Headers[1].Leaf(home)}, Proof: chain.Certificate.Proof},
		&wire.Fate{Consumed: true}, &wire.Health{Nodes: 1, Shards: 1024, Lag: 2, Deepest: 3, RootAge: 400, DiskFull: true},
		&wire.Standing{Account: treasury.ID(home), Teller: true, Begun: true, Fences: true, Recovered: 1_700_000_000_000},
		&wire.Clock{Time: 1_800_000_000_000},
		&wire.Stamped{
			Paid: []wire.PaidBy{{Number: 300, Time: 400}}, Cursor: wire.Cursor{Session: 1, Next: 2, End: 3}, More: true,
		},
	} {
		vectors = append(vectors, good(nameOf(body), encode(&wire.Replies{{ID: 1, Body: body}}), nil))
	}
	return append(vectors,
		good("a grant", encode(&wire.Replies{{Body: &wire.Grant{Windows: [2]uint32{300, 512}, Queued: [3]wire.Millis{200, 0, 7}, Disk: 1, Peers: 60_000, Gather: 20}}}), nil),
		good("a problem with a wait", encode(&wire.Replies{{ID: 1, Body: &wire.Problem{Reason: wire.Overloaded, WaitMs: 300}}}), nil),
		bad("an operator of 256", "010001"+"8002"+encode(&format.Hash{}), "malformed"),
		bad("a nonce cut short", "010001"+"00"+"0000", "malformed"),
		bad("an unknown tag", "01017f", "malformed"),
	)
}

func nameOf(body codec.Value) string { return reflect.TypeOf(body).Elem().Name() }
