package wire

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A pipe is both ends of a stream.
type pipe struct{ writer, reader Stream }

// carry checks that some messages arrive as they were sent, and returns the size of their frame.
func (p *pipe) carry(t rapid.TB, bodies ...codec.Value) int {
	t.Helper()
	want := new(Envelope)
	for _, body := range bodies {
		want.Messages = append(want.Messages, Message{Body: body})
	}
	frame, _ := p.writer.Frame(nil, Route{From: 2, To: 7}, want, MaxPeerFrame)
	route, got, err := p.reader.Read(frame)
	if err != nil || route != (Route{From: 2, To: 7}) || !bytes.Equal(codec.Encode(got), codec.Encode(want)) {
		t.Fatalf("another envelope came, on %v: %v", route, err)
	}
	return len(frame)
}

func outputsOf(number uint64, count, size int) (outputs []format.Note) {
	for i := range count {
		n := format.NewNote(format.Address{1}, time.Unix(1, 0), &format.Stamp{Number: number, Index: uint16(i)})
		n.Sealed = bytes.Repeat([]byte{byte(i)}, size)
		n.Identify(credulousNet)
		outputs = append(outputs, n)
	}
	return outputs
}

func acceptOf(outputs []format.Note) *Accept {
	return &Accept{Entries: []*format.Transition{{Outputs: outputs}}}
}

func appendOf(notes []format.Note) *Append { return &Append{Runs: []format.Run{{Notes: notes}}} }

func TestAStreamCarriesAnyEnvelopes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var p pipe
		for _, e := range rapid.SliceOfN(anyValue(reflect.TypeFor[Envelope]()), 1, 4).Draw(t, "envelopes") {
			for _, m := range e.(*Envelope).Messages {
				p.carry(t, m.Body, m.Body)
			}
		}
	})
}

func TestEpochsAndAddressesCrossAStreamOnce(t *testing.T) {
	var p pipe
	epochs := format.Epochs{1 << 60, 2 << 60, 3 << 60, 4 << 60, 5 << 60}
	vote := &Vote{Attestation: format.Attestation{Epochs: epochs}}
	vote.Partition = format.GenerateKey().Address()
	if first, second := p.carry(t, vote), p.carry(t, vote); first-second < 30+5*8 {
		t.Errorf("a vote took %d bytes, and then %d", first, second)
	}
}

func TestAnOutputCrossesAStreamOnce(t *testing.T) {
	var p pipe
	outputs := outputsOf(1, 100, 500)
	p.carry(t, acceptOf(outputs))
	p.writer.Age()
	if size := p.carry(t, appendOf(outputs)); size > 200 {
		t.Errorf("100 outputs took %d bytes the second time", size)
	}
	if size := p.carry(t, appendOf(outputs)); size < 100*500 {
		t.Errorf("a resend took only %d bytes, so the outputs were never let go", size)
	}
}

func TestAStreamForgetsOutputsThatAreOldOrTooMany(t *testing.T) {
	var p pipe
	outputs := outputsOf(1, 10, 500)
	p.carry(t, acceptOf(outputs))
	p.writer.Age()
	p.writer.Age()
	if size := p.carry(t, appendOf(outputs)); size < 10*500 {
		t.Errorf("old outputs took only %d bytes", size)
	}
	p.carry(t, acceptOf(outputs), acceptOf(outputsOf(2, 100, 100<<10)))
	if size := p.carry(t, appendOf(outputs)); size < 10*500 {
		t.Errorf("outputs from 10 MB ago took only %d bytes", size)
	}
}

func TestBothEndsOfAStreamRecallTheSame(t *testing.T) {
	all := outputsOf(1, 24, format.MaxSealed)
	all[1].ID = all[0].ID // as no notes have that were checked
	rapid.Check(t, func(t *rapid.T) {
		var p pipe
		for range 12 {
			some := rapid.SliceOfN(rapid.IntRange(0, len(all)-1), 1, 8).Draw(t, "outputs")
			var notes []format.Note
			for _, i := range some {
				notes = append(notes, all[i])
			}
			switch rapid.IntRange(0, 8).Draw(t, "step") {
			case 0:
				p.writer.Age()
			case 1, 2:
				p.carry(t, appendOf(notes))
			default:
				p.carry(t, acceptOf(notes))
			}
		}
	})
}

func TestAFrameOutOfItsStreamIsRefused(t *testing.T) {
	var p pipe
	outputs := outputsOf(1, 3, 50)
	p.carry(t, acceptOf(outputs))
	frame, _ := p.writer.Frame(nil, Route{}, &Envelope{Messages: []Message{{Body: appendOf(outputs[1:])}}}, MaxPeerFrame)
	if _, _, err := new(Stream).Read(frame); err == nil {
		t.Error("a reader recalled outputs that it never had")
	}
	if _, _, err := p.reader.Read(frame); err != nil {
		t.Fatal(err)
	}
	if _, _, err := p.reader.Read(frame); err == nil {
		t.Error("a reader recalled outputs twice")
	}
}

func TestADamagedFrameIsRefusedOrSafeToCheck(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var p pipe
		outputs := outputsOf(1, 3, 4)
		p.carry(t, acceptOf(outputs))
		e := anyValue(reflect.TypeFor[Envelope]()).Draw(t, "envelope").(*Envelope)
		e.Messages = append(e.Messages, Message{Body: appendOf(outputs)})
		frame, _ := p.writer.Frame(nil, Route{}, e, MaxPeerFrame)
		frame[rapid.IntRange(0, len(frame)-1).Draw(t, "place")] = rapid.Byte().Draw(t, "damage")
		if _, got, err := p.reader.Read(frame); err == nil {
			runChecks(got)
		}
	})
}
