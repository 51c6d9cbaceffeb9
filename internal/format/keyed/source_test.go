package keyed

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

func TestADrawnIDNamesOneSourceAndOnePayment(t *testing.T) {
	net, owner, terms, now := new(format.Network), format.GenerateKey(), format.Hash{9}, time.Now()
	first, twin := format.Hash{1}, format.Hash{1, 31: 1} // which begin alike
	for _, treasury := range []format.Hash{{}, first, twin} {
		want := NewSource(treasury, now)
		id := want.ID(net, owner, terms)
		if got, err := SourceOf(net, owner, id, terms, []format.Hash{first, twin}); got != want || err != nil || got.Ref.Time() != slip.At(now) {
			t.Errorf("%s has source %v, %v; want %v", id, got, err, want)
		}
		if _, err := SourceOf(net, owner, id, format.Hash{8}, []format.Hash{first, twin}); !errors.Is(err, ErrOtherPayment) {
			t.Errorf("with other terms: %v", err)
		}
		if _, err := SourceOf(net, format.GenerateKey(), id, terms, []format.Hash{first, twin}); !errors.Is(err, ErrOtherPayment) {
			t.Errorf("with another key: %v", err)
		}
	}
	if _, err := SourceOf(net, owner, NewSource(first, now).ID(net, owner, terms), terms, []format.Hash{{2}}); !errors.Is(err, ErrOtherTreasury) {
		t.Errorf("with another network file: %v", err)
	}
}

func TestAnIDThatWasRecordedEarlierStaysWithTheOwnBalance(t *testing.T) {
	record := Record{Paid: true, Terms: format.Hash{9}, Note: format.NoteID{1}}
	var binding Binding
	if err := codec.Decode(codec.Encode(&record), &binding); err != nil {
		t.Fatal(err)
	}
	if source, err := binding.Source(record.Terms); err != nil || source.Treasury != (format.Hash{}) {
		t.Errorf("its source is %v, %v", source, err)
	}
	for name, other := range map[string]Record{
		"a direct note": {Terms: record.Terms}, "a refusal": *record.Refusing(), "a saved note": {Paid: true, Saved: true, Terms: record.Terms},
	} {
		if _, err := (&Binding{Record: other}).Source(record.Terms); err == nil {
			t.Errorf("the id of %s has a source", name)
		}
	}
}

// FuzzBinding checks that a binding has one encoding.
func FuzzBinding(f *testing.F) {
	f.Add(codec.Encode(Source{}.Bind(format.Address{1}, format.Hash{2})))
	f.Add(codec.Encode(Source{format.Hash{3}, slip.Ref{4}}.Bind(format.Address{1}, format.Hash{2})))
	f.Add(append(codec.Encode(new(Record)), make([]byte, 32)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		var b Binding
		if codec.Decode(input, &b) == nil && !bytes.Equal(codec.Encode(&b), input) {
			t.Errorf("%x decodes, and encodes as %x", input, codec.Encode(&b))
		}
	})
}
