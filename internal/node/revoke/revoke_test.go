package revoke

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

var (
	keys   = []format.Key{format.GenerateKey(), format.GenerateKey()}
	net, _ = format.NewNetwork("test", 1, []format.Operator{{Key: keys[0].Address()}, {Key: keys[1].Address()}})
)

func entry(operator uint8, id byte) Entry {
	return Sign(net, keys[operator], Name{operator, format.TokenID{id}})
}

func setOf(t *testing.T, entries ...Entry) *Set {
	s := NewSet(net)
	if _, err := s.Add(entries...); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOnlyTheIssuerRevokes(t *testing.T) {
	s, name := setOf(t, entry(1, 7)), Name{0, format.TokenID{7}}
	other, _ := format.NewNetwork("other", 1, net.Operators)
	for _, forged := range []Entry{Sign(net, keys[1], name), Sign(other, keys[0], name), Sign(net, keys[0], Name{Operator: 200})} {
		if added, err := s.Add(forged); err == nil || len(added) > 0 {
			t.Errorf("took %v", forged.Name)
		}
	}
	if s.Has(name) {
		t.Error("another operator's token with the same id is revoked")
	}
}

func TestCopiesConvergeThroughOffers(t *testing.T) {
	a, b := setOf(t, entry(0, 1), entry(0, 2), entry(1, 3)), setOf(t, entry(0, 4), entry(0, 1))
	for range 3 { // one list a turn
		for _, pair := range [][2]*Set{{a, b}, {b, a}} {
			var offer Offer
			if err := codec.Decode(codec.Encode(&Offer{pair[0].Digests(), pair[0].Missing(pair[1].Digests())}), &offer); err != nil {
				t.Fatal(err)
			}
			if _, err := pair[1].Add(offer.Entries...); err != nil || offer.Digests != pair[0].Digests() {
				t.Fatalf("a changed offer: %v", err)
			}
		}
	}
	if a.Len() != 4 || b.Len() != 4 || a.Digests() != b.Digests() || a.Missing(b.Digests()) != nil {
		t.Errorf("the copies hold %d and %d", a.Len(), b.Len())
	}
}

func TestAFullListFitsANoticeAndSparesTheOthers(t *testing.T) {
	s := NewSet(net)
	for i := range MaxPerOperator {
		var e Entry
		binary.BigEndian.PutUint32(e.ID[8:], uint32(i))
		if err := s.insert(e); err != nil {
			t.Fatal(err)
		}
	}
	if size := len(codec.Encode(&Offer{s.Digests(), s.Missing(Digests{})})); size > wire.MaxFrame-100 {
		t.Errorf("the offer has %d bytes", size)
	}
	if added, err := s.Add(entry(1, 1), entry(0, 1)); err == nil || len(added) != 1 {
		t.Errorf("added %d: %v", len(added), err)
	}
}

func TestASuccessorInheritsTheListAndHasRoomOfItsOwn(t *testing.T) {
	founders := append([]format.Key{format.GenerateKey()}, keys...)
	net, err := format.NewNetwork("test", 1, []format.Operator{{Key: founders[0].Address()}, {Key: keys[0].Address()}, {Key: keys[1].Address()}})
	if err != nil {
		t.Fatal(err)
	}
	s, heir := NewSet(net), format.GenerateKey()
	for i := range MaxPerOperator - 1 {
		var e Entry
		binary.BigEndian.PutUint32(e.ID[8:], uint32(i))
		if err := s.insert(e); err != nil {
			t.Fatal(err)
		}
	}
	h := format.Handover{Generation: 1, Holder: format.Operator{Name: "heir", Key: heir.Address(), Seeds: []string{"127.0.0.1:1"}}}
	for _, signer := range founders[1:] {
		h.Sign(net, signer)
	}
	if err := net.Adopt(h); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Add(Sign(net, founders[0], Name{ID: format.TokenID{1}}), Sign(net, heir, Name{ID: format.TokenID{2}})); err != nil {
		t.Fatal(err)
	}
	offered := map[int]bool{}
	for range 64 {
		offered[len(s.Missing(Digests{}))] = true
	}
	if len(offered) != 2 || !offered[MaxPerOperator] || !offered[1] {
		t.Errorf("the list is offered in parts of %v", offered)
	}
}

func TestTheFileIsKeptOrRefusedWhole(t *testing.T) {
	path, saved, loaded := filepath.Join(t.TempDir(), "revoked"), setOf(t, entry(0, 1), entry(1, 2)), NewSet(net)
	for _, err := range []error{loaded.Load(path), saved.Save(path), loaded.Load(path)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if loaded.Digests() != saved.Digests() {
		t.Error("the file read back differently")
	}
	data, _ := os.ReadFile(path)
	data[5] ^= 1
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	if s := NewSet(net); s.Load(path) == nil || s.Len() > 0 {
		t.Error("a damaged file was loaded")
	}
}
