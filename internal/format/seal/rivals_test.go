package seal

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A rival is one way to seal the transfers that a transition has for one recipient. journal/slips.md has their times.
type rival struct {
	name string
	seal func(slips []slip.Slip) []*format.Note
	open func(o *Opener, notes []*format.Note) error
}

func plainNote(index int, memo []byte) *format.Note {
	note := unsealed(bob.Address(), index, nil).Note
	_ = Output(net, alice, alicesKey, note, Content{Memo: memo}, nil)
	return note
}

var rivals = []rival{
	{"apart", func(slips []slip.Slip) (notes []*format.Note) {
		for i, s := range slips {
			notes = append(notes, plainNote(i, codec.Encode(s)))
		}
		return notes
	}, func(o *Opener, notes []*format.Note) error { return o.Open(notes)[0].Err }},

	{"one-note", func(slips []slip.Slip) []*format.Note {
		var all []byte
		for _, s := range slips {
			all = codec.Append(all, s)
		}
		return []*format.Note{plainNote(0, all)}
	}, func(o *Opener, notes []*format.Note) error { return o.Open(notes)[0].Err }},

	{"one-exchange", func(slips []slip.Slip) (notes []*format.Note) {
		var head bundleHead
		try.Value(rand.Read(head[encBytes:]))
		keys := try.Value(sendBundle(net, alicesKey, unsealed(bob.Address(), 0, nil).Note, &head))
		for i, s := range slips {
			note := unsealed(bob.Address(), i, nil).Note
			plain, envelope := sealedSlip{from: alice.Address(), Any: slip.Any{Slip: s}, path: format.Path{Size: 1}}, note.Envelope(net)
			plain.signature = net.Sign(alice, bundleDigest(net, &head, 1, format.RootOf([]format.Hash{plain.leaf(net, envelope)})))
			note.Sealed = keys.box(envelope[:]).seal(head[:], codec.Encode(&plain))
			note.Identify(net)
			notes = append(notes, note)
		}
		return notes
	}, func(o *Opener, notes []*format.Note) error { return o.OpenSlips(notes)[0].Err }},

	{"bundle", func(slips []slip.Slip) []*format.Note { return bundled(new(testing.B), bob, slips...) },
		func(o *Opener, notes []*format.Note) error { return o.OpenSlips(notes)[0].Err }},
}

func perSlip(b *testing.B, slips int) {
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*slips)/1e3, "µs/slip")
}

func BenchmarkRivalSealings(b *testing.B) {
	const page = 128 // slips that are opened together
	for _, size := range []int{1, 4, 32, 128} {
		slips := transfers(size)
		for _, r := range rivals {
			b.Run(fmt.Sprintf("seal/%s/%d", r.name, size), func(b *testing.B) {
				bytes := 0
				for b.Loop() {
					bytes = 0
					for _, note := range r.seal(slips) {
						bytes += note.Size()
					}
				}
				perSlip(b, size)
				b.ReportMetric(float64(bytes/size), "bytes/slip")
			})
			b.Run(fmt.Sprintf("open/%s/%d", r.name, size), func(b *testing.B) {
				var notes []*format.Note
				for range page / size {
					notes = append(notes, r.seal(slips)...)
				}
				for opener := NewOpener(net, bob); b.Loop(); {
					if err := r.open(opener, notes); err != nil {
						b.Fatal(err)
					}
				}
				perSlip(b, page)
			})
		}
	}
}

// BenchmarkWhatNoBundleSaves times the steps of a purchase that have a wallet at one end.
func BenchmarkWhatNoBundleSaves(b *testing.B) {
	memo, opener, teller := []byte("order 17"), NewOpener(net, bob), NewOpener(net, carol)
	enclosure := try.Value(Enclose(net, alice, purchase, memo))
	order := func() *format.Note {
		note := format.NewNote(carol.Address(), time.Now(), nil)
		_ = Direct(net, alice, &note, &slip.Order{Payee: bob.Address(), Asset: "USD", Amount: 300, Enclosure: enclosure})
		return &note
	}
	var orders []*format.Note
	for range 128 {
		orders = append(orders, order())
	}
	for _, step := range []struct {
		name  string
		slips int
		run   func()
	}{
		{"enclose", 1, func() { try.Value(Enclose(net, alice, purchase, memo)) }},
		{"seal-order", 1, func() { order() }},
		{"open-orders", len(orders), func() { teller.OpenSlips(orders) }},
		{"open-enclosure", 1, func() { try.Value(opener.OpenEnclosure(purchase, enclosure)) }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
			perSlip(b, step.slips)
		})
	}
}
