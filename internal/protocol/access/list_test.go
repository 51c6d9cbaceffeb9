package access

import (
	"encoding/binary"
	"errors"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

var (
	keys   = []format.Key{format.GenerateKey(), format.GenerateKey()}
	net, _ = format.NewNetwork("test", 1, []format.Operator{{Key: keys[0].Address()}, {Key: keys[1].Address()}})
)

func TestOnlyTheIssuerRevokes(t *testing.T) {
	var l List
	name := Name{0, format.TokenID{7}}
	l.insert(Sign(net, keys[1], Name{1, name.ID}))
	other, _ := format.NewNetwork("other", 1, net.Operators)
	for _, forged := range []Revocation{Sign(net, keys[1], name), Sign(other, keys[0], name), Sign(net, keys[0], Name{Operator: 200})} {
		if !errors.Is(l.admits(net, &forged), errForged) {
			t.Errorf("took %v", forged.Name)
		}
	}
	if l.Has(name) {
		t.Error("another operator's token with the same id is revoked")
	}
}

func fullList() *List {
	l := new(List)
	for i := range MaxPerKey {
		var r Revocation
		binary.BigEndian.PutUint32(r.ID[8:], uint32(i))
		l.insert(r)
	}
	return l
}

func TestAFullListSparesTheOtherOperators(t *testing.T) {
	l, id := fullList(), format.TokenID{1}
	own, others := l.admits(net, new(Sign(net, keys[0], Name{0, id}))), l.admits(net, new(Sign(net, keys[1], Name{1, id})))
	if own == nil || errors.Is(own, errForged) || others != nil {
		t.Errorf("its own operator's is refused with %v, and another's with %v", own, others)
	}
}

func TestASuccessorInheritsTheListAndHasRoomOfItsOwn(t *testing.T) {
	founders := append([]format.Key{format.GenerateKey()}, keys...)
	net, err := format.NewNetwork("test", 1, []format.Operator{{Key: founders[0].Address()}, {Key: keys[0].Address()}, {Key: keys[1].Address()}})
	if err != nil {
		t.Fatal(err)
	}
	l, heir := fullList(), format.GenerateKey()
	h := format.Handover{Generation: 1, Holder: format.Operator{Name: "heir", Key: heir.Address(), Seeds: []string{"127.0.0.1:1"}}}
	for _, signer := range founders[1:] {
		h.Sign(net, signer)
	}
	if err := net.Adopt(h); err != nil {
		t.Fatal(err)
	}
	for _, key := range []format.Key{founders[0], heir} {
		if err := l.admits(net, new(Sign(net, key, Name{ID: format.TokenID{1}}))); err != nil {
			t.Error(err)
		}
	}
}
