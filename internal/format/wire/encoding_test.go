package wire

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

type tagged struct {
	union *codec.Union
	body  codec.Value
}

func (m *tagged) Code(c *codec.Coder) { m.union.Code(c, &m.body) }

// membersOf finds a union's types by trying each tag, so a new message is tested without being listed.
func membersOf(union *codec.Union) (types []reflect.Type) {
	for tag := range 256 {
		m, tag := tagged{union: union}, uint8(tag)
		_ = codec.Decode(codec.Write(nil, func(c *codec.Coder) { codec.Uint(c, &tag) }), &m)
		if m.body != nil {
			types = append(types, reflect.TypeOf(m.body).Elem())
		}
	}
	return types
}

// bodiesOf lists what the Body of each type may hold.
var bodiesOf = map[reflect.Type][]reflect.Type{
	reflect.TypeFor[Request](): membersOf(requestBodies),
	reflect.TypeFor[Call]():    membersOf(requestBodies),
	reflect.TypeFor[Reply]():   membersOf(replyBodies),
	reflect.TypeFor[Message](): membersOf(peerBodies),
}

// decodable lists the frames and every body. Between them they hold every type of this package and of format.
var decodable = slices.Concat(
	[]reflect.Type{reflect.TypeFor[Hello](), reflect.TypeFor[Requests](), reflect.TypeFor[Replies](),
		reflect.TypeFor[Envelope](), reflect.TypeFor[format.Receipt]()},
	membersOf(requestBodies), membersOf(replyBodies), membersOf(peerBodies))

func blank(of reflect.Type) codec.Value { return reflect.New(of).Interface().(codec.Value) }

// anyValue fills every exported field, so a field that Code forgets fails the round trip.
func anyValue(of reflect.Type) *rapid.Generator[codec.Value] {
	return rapid.Custom(func(t *rapid.T) codec.Value {
		v := blank(of)
		rapid.Bool().Draw(t, "anything") // a generator must draw, even for a type with no fields
		fill(t, reflect.ValueOf(v).Elem(), false)
		return v
	})
}

func fill(t *rapid.T, v reflect.Value, required bool) {
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(rapid.Bool().Draw(t, "bool"))
	case reflect.String:
		v.SetString(rapid.StringN(0, 4, -1).Draw(t, "text"))
	case reflect.Array:
		if v.Type().Elem().Kind() != reflect.Uint8 {
			for i := range v.Len() {
				fill(t, v.Index(i), false)
			}
			return
		}
		reflect.Copy(v, reflect.ValueOf(bytes.Repeat([]byte{rapid.Byte().Draw(t, "bytes")}, v.Len())))
	case reflect.Slice:
		for i := range rapid.IntRange(0, 2).Draw(t, "length") {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			fill(t, v.Index(i), true)
		}
	case reflect.Pointer:
		if required || v.Type() == reflect.TypeFor[*format.Transition]() || rapid.Bool().Draw(t, "present") {
			v.Set(reflect.New(v.Type().Elem()))
			fill(t, v.Elem(), false)
		}
	case reflect.Struct:
		fillFields(t, v)
	default:
		v.SetUint(rapid.Uint64().Draw(t, "number"))
	}
}

func fillFields(t *rapid.T, v reflect.Value) {
	for field, value := range v.Fields() {
		switch {
		case !field.IsExported(), v.Type() == reflect.TypeFor[Append]() && field.Name == "Root":
		case value.Kind() == reflect.Interface:
			value.Set(reflect.New(rapid.SampledFrom(bodiesOf[v.Type()]).Draw(t, "body")))
			fill(t, value.Elem().Elem(), false)
		default:
			fill(t, value, false)
		}
	}
	switch m := v.Addr().Interface().(type) { // some fields exist only beside others
	case *format.Custody:
		m.Generation = max(m.Generation, 1)
	case *Hello:
		if m.Peer == nil {
			m.Handover = nil
		}
	case *Envelope:
		m.Missed = min(m.Missed, m.Mark.Last)
	case *Problem:
		if m.WaitMs != 0 {
			m.Reason = Overloaded
		}
	}
}

func TestEveryMessageSurvivesItsEncoding(t *testing.T) {
	if len(decodable) < 50 {
		t.Fatalf("found only %d types", len(decodable))
	}
	for _, of := range decodable {
		t.Run(of.Name(), rapid.MakeCheck(func(t *rapid.T) {
			want, got := anyValue(of).Draw(t, "message"), blank(of)
			encoded := codec.Encode(want)
			if err := codec.Decode(encoded, got); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v, %v", got, err)
			}
			runChecks(got)
			if len(encoded) > 0 {
				encoded[rapid.IntRange(0, len(encoded)-1).Draw(t, "place")] = rapid.Byte().Draw(t, "damage")
				decodeStrictly(t, of, encoded)
			}
		}))
	}
}

func TestFramesShareOutAnEnvelopesMessages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := anyValue(reflect.TypeFor[Envelope]()).Draw(t, "envelope").(*Envelope)
		var got Envelope
		var err error
		for rest, more := *want, true; more && err == nil; more = len(rest.Messages) > 0 {
			var frame []byte
			frame, rest.Messages = rest.Frame(nil, rapid.IntRange(1, 500).Draw(t, "size"))
			var part Envelope
			err = codec.Decode(slices.Clone(frame), &part)
			part.Messages = append(got.Messages, part.Messages...)
			got = part
		}
		if err != nil || !reflect.DeepEqual(&got, want) {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

// decodeStrictly checks that input is refused, or is the only encoding of a value that is safe to check.
func decodeStrictly(t rapid.TB, of reflect.Type, input []byte) {
	v := blank(of)
	if codec.Decode(input, v) != nil {
		return
	}
	if again := codec.Encode(v); !bytes.Equal(again, input) {
		t.Fatalf("%x is a second encoding of the %v %x", input, of, again)
	}
	runChecks(v)
}

// credulous takes any signature, so that a fuzzer reaches the checks behind them.
type credulous struct{ format.Scheme }

func (credulous) Verify(format.Address, format.Hash, format.Signature) bool { return true }

var credulousNet = func() *format.Network {
	net := newNetwork("home")
	net.Scheme = credulous{net.Scheme}
	return net
}()

// runChecks runs what a node or a client would on v, to show that none of it panics.
func runChecks(v codec.Value) {
	net := credulousNet
	_ = Check(net, v)
	switch v := v.(type) {
	case *Envelope:
		_ = v.Check(net, 0)
	case *Hello:
		if v.Token != nil {
			_ = v.Token.Verify(home)
		}
	case *Requests:
		for _, r := range *v {
			runChecks(r.Body)
			if r.Key != nil {
				new(format.Challenge).Accepts(home, r.Key)
			}
		}
	case *Replies:
		for _, r := range *v {
			runChecks(r.Body)
		}
	case *Receipts:
		for _, n := range v.Notes {
			_ = (&format.Receipt{Path: n.Path, Proof: v.Proof}).Verify(net, n.ID)
		}
	case *Page:
		_ = checkRuns(net, v.Runs)
	case *Claimed:
		runChecks(&v.Head)
	case *History:
		runChecks(&v.Stretch)
	case *format.Receipt:
		_ = v.Verify(net, format.NoteID{})
	case *format.Stretch:
		_, _ = v.Verify(net, v.Certificate.Partition), v.Certificate.Verify(net)
	case *format.Root:
		_ = v.Verify(net, &treasury)
	}
}

// FuzzDecode feeds every decoder.
func FuzzDecode(f *testing.F) {
	add := func(v codec.Value) { f.Add(uint8(slices.Index(decodable, reflect.TypeOf(v).Elem())), codec.Encode(v)) }
	for _, of := range decodable {
		add(anyValue(of).Example(1))
	}
	for _, m := range goodMessages() {
		add(m.Body)
		add(&Envelope{Messages: []Message{m}})
	}
	add(&Requests{{ID: 1, Key: new(format.Challenge).Answer(home, alice), Body: &Submit{Transition: step(alice, nil, 0, 0)}}})
	add(&Replies{{ID: 1, Body: accountState().Published}, {ID: 2, Body: &accountState().Cut[0]}})
	f.Fuzz(func(t *testing.T, kind uint8, input []byte) {
		decodeStrictly(t, decodable[int(kind)%len(decodable)], input)
	})
}
