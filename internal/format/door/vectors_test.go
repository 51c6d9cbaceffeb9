package door

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/testnet/try"
)

const vectorsFile = "testdata/visits.json"

var update = flag.Bool("update", false, "rewrite "+vectorsFile)

var doorPrivate = [32]byte(bytes.Repeat([]byte{3}, 32))

// fixedDoor has the same key each time.
func fixedDoor(s *street) {
	s.door = &Door{keys: []*key{keyOf(doorPrivate, [16]byte{4}, s.now())}}
	s.wait(0)
	s.ask()
}

// Clients in other languages check themselves against the file. A pass is opaque to them, so any bytes stand for one.
func TestVectors(t *testing.T) {
	s := newStreet(t)
	fixedDoor(s)
	text := hex.EncodeToString
	answer, _ := s.door.AppendCard(nil, s.now())
	vectors := []map[string]any{{
		"name": "card", "network_id": s.net.ID, "operator_key": text(new(s.signer.Address())[:]), "unix_time": s.wall().Unix(),
		"door_private": text(doorPrivate[:]), "door_time": s.now(), "answer": text(answer),
	}}
	random, nonce := [32]byte(bytes.Repeat([]byte{5}, 32)), [16]byte(bytes.Repeat([]byte{6}, 16))
	for _, pass := range []seal.PSK{{}, {ID: bytes.Repeat([]byte{7}, 128), Secret: bytes.Repeat([]byte{8}, 32)}} {
		guest := try.Value(knockWith(random, s.known.card.Key, s.now(), pass))
		requests, replies := [][]byte{[]byte("first"), bytes.Repeat([]byte("second "), 10)}, [][]byte{[]byte("one"), []byte("two")}
		host := &Host{stream: guest.stream}
		host.answerUnder(nonce)
		vectors = append(vectors, map[string]any{
			"name": "visit", "door_public": text(s.known.card.Key[:]), "date": s.now(), "ikm": text(random[:]),
			"pass": text(pass.ID), "pass_secret": text(pass.Secret),
			"request_chunks": []string{text(requests[0]), text(requests[1])}, "request": text(guest.Seal(guest.Seal(nil, requests[0]), requests[1])),
			"challenge": text(new(guest.Challenge())[:]), "next_pass_secret": text(new(guest.PassSecret())[:]), "response_nonce": text(nonce[:]),
			"response_chunks": []string{text(replies[0]), text(replies[1])}, "response": text(host.Seal(host.Seal(nil, replies[0]), replies[1])),
		})
	}
	greeting := Greeting{Now: s.now(), Card: s.known.card, Pass: &Pass{[]byte("opaque"), TimeAfter(24 * time.Hour)}}
	vectors = append(vectors, map[string]any{
		"name": "greeting", "door_time": greeting.Now, "pass": text(greeting.Pass.Sealed), "until": greeting.Pass.Until, "frame": text(codec.Encode(&greeting)),
	})
	got := append(try.Value(json.MarshalIndent(vectors, "", " ")), '\n')
	if *update {
		try.OK(t, os.WriteFile(vectorsFile, got, 0o644))
	}
	if !bytes.Equal(got, try.Value(os.ReadFile(vectorsFile))) {
		t.Errorf("the bytes differ from %s; if that is meant, run with -update", vectorsFile)
	}
}

// Whatever comes, an end gives out no plaintext that the other did not seal, and asks for no more than MaxPiece.
func FuzzEnds(f *testing.F) {
	s := newStreet(f)
	fixedDoor(s)
	knock := func() *Guest { return try.Value(knockWith([32]byte{5}, s.known.card.Key, s.now(), seal.PSK{})) }
	const sealed = "order, and more"
	guest := knock()
	packet := guest.Seal(guest.Seal(nil, []byte(sealed[:5])), []byte(sealed[5:]))
	host := &Host{stream: guest.stream}
	host.answerUnder([16]byte{})
	card, _ := s.door.AppendCard(nil, s.now())
	for _, seed := range [][]byte{
		packet, append([]byte(Ask), packet...), append(AskFor(ID{}), packet...), host.Seal(nil, []byte(sealed)), card,
	} {
		f.Add(seed, uint8(3))
	}
	f.Fuzz(func(t *testing.T, data []byte, step uint8) {
		host := (&Door{keys: s.door.keys}).Host()
		for _, open := range []func([]byte) ([]byte, int, error){knock().Open, func(data []byte) ([]byte, int, error) { return host.Open(data, s.now()) }} {
			plain, _ := readAll(func(data []byte) ([]byte, int, error) {
				plain, used, err := open(data)
				if used == 0 && err == nil && len(data) >= MaxPiece {
					t.Fatalf("it waits for more than %d bytes", len(data))
				}
				return plain, used, err
			}, data, int(step)+1)
			if !bytes.HasPrefix([]byte(sealed), plain) {
				t.Fatalf("it opened %q", plain)
			}
		}
		if shown, _ := ReadShown(data); shown != nil && shown.Card != *s.known.card && shown.Card.Verify(s.net, 0, s.net.Tenure(0), s.wall()) == nil {
			t.Fatalf("the card %v holds", shown.Card)
		}
	})
}
