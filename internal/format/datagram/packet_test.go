package datagram

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
	"testing"
	"time"
)

var examples = []struct {
	Packet
	first, rest string
}{
	{Packet{Kind: Ask, Body: make([]byte, 47)}, "c0", strings.Repeat("00", 47)},
	{Packet{Kind: Ask, FromNode: true, Usual: 0x102, Body: []byte{0xf2}}, "e0", "0102f2"},
	{Packet{Kind: Ask, FromNode: true, Usual: 3, Unready: true, Body: []byte{0xf2}}, "e0", "8003f2"},
	{Packet{Kind: Opening, Number: 1, Body: []byte{0xf1}}, "c1", "00000001f1"},
	{Packet{Kind: Data, FromNode: true, Prompt: true, Next: 2, Number: 0x304, Body: []byte{9}}, "f2", "0002030409"},
	{Packet{Kind: Ack, Next: 5, Held: 6}, "c3", "000500000006"},
	{Packet{Kind: Moved, FromNode: true}, "e4", ""},
	{Packet{Kind: End}, "c5", ""},
}

func TestTheBytesOfEachKind(t *testing.T) {
	for _, e := range examples {
		e.ID, e.Cookie = ID{1, 2, 3, 4, 5, 6, 7, 8}, Cookie{7: 0xcc}
		data := e.Append(nil)
		if got, want := hex.EncodeToString(data), e.first+"0102030405060708"+"00000000000000cc"+e.rest; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		if p, ok := Parse(data); !ok || !bytes.Equal(p.Append(nil), data) {
			t.Errorf("%x was read as %+v", data, p)
		}
	}
}

func TestMalformedDatagramsAreRefused(t *testing.T) {
	for name, p := range map[string]Packet{
		"an ask that is not padded": {Kind: Ask, Body: make([]byte, 8)},
		"an empty piece":            {Kind: Data},
		"a long piece":              {Kind: Data, Body: make([]byte, MaxPiece+1)},
		"a node's opening":          {Kind: Opening, FromNode: true, Body: []byte{1}},
		"a wallet's move":           {Kind: Moved},
		"an end with more":          {Kind: End, Body: []byte{1}},
		"an unknown kind":           {Kind: End + 1},
	} {
		if _, ok := Parse(p.Append(nil)); ok {
			t.Errorf("%s was taken", name)
		}
	}
}

// FuzzDatagrams feeds a stream that has much to send. Each datagram follows its length, which is also its delay.
func FuzzDatagrams(f *testing.F) {
	var all []byte
	for _, e := range examples {
		data := e.Append(nil)
		all = append(append(all, byte(len(data))), data...)
		f.Add(slices.Clone(all))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		now, room := time.Second, make([]byte, 3*MaxPiece)
		s := NewStream(now, 0)
		for len(input) > 0 {
			size := min(int(input[0]), len(input)-1)
			data := input[1 : 1+size]
			input, now = input[1+size:], now+time.Duration(size)*10*time.Millisecond
			if p, ok := Parse(data); ok {
				if !bytes.Equal(p.Append(nil), data) {
					t.Fatalf("%x was read as %+v", data, p)
				}
				s.Take(&p, now)
			}
			s.Read(room[:size], now)
			s.Write(room)
			sent := 0
			for p, ok := s.Next(now); ok; p, ok = s.Next(now) {
				if _, valid := Parse(p.Append(nil)); !valid || sent > Span {
					t.Fatalf("datagram %d is %+v", sent, p)
				}
				sent++
			}
			if len(s.in) > Span || len(s.out) > Span || s.Due(time.Hour) <= now {
				t.Fatalf("it holds %d and %d pieces, and is due in %v", len(s.in), len(s.out), s.Due(time.Hour)-now)
			}
		}
	})
}

func TestACookieProvesOneVisitAtOneAddressForAWhile(t *testing.T) {
	cookies, at, now := NewCookies(), Address{IP: [16]byte{15: 1}, Port: 7}, time.Hour
	p := Packet{ID: ID{1}}
	p.Cookie = cookies.For(p.ID, at, now)
	if !cookies.Prove(&p, at, now) || !cookies.Prove(&p, at, now+cookieTurn) {
		t.Error("it does not hold")
	}
	for name, proved := range map[string]bool{
		"later":             cookies.Prove(&p, at, now+2*cookieTurn),
		"at another port":   cookies.Prove(&p, Address{at.IP, 8}, now),
		"at another host":   cookies.Prove(&p, Address{Port: 7}, now),
		"for another visit": cookies.Prove(&Packet{Cookie: p.Cookie}, at, now),
		"at another node":   NewCookies().Prove(&p, at, now),
	} {
		if proved {
			t.Errorf("it holds %s", name)
		}
	}
}
