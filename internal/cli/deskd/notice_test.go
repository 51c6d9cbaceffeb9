package deskd

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADeskIsFoundAfterSomeSeedsChangeButNotFromACopyOfItsNetwork(t *testing.T) {
	keys, desk, state := []client.Key{client.GenerateKey(), client.GenerateKey()}, client.Address{1}, t.TempDir()
	networkAt := func(first, second string) *client.Network {
		return try.Value(format.NewNetwork("n", 1, []format.Operator{
			{Key: keys[0].Address(), Seeds: []string{first}}, {Key: keys[1].Address(), Seeds: []string{second}},
		}))
	}
	p := try.Value(pinTo(t.Context(), NewBoard(networkAt("a:1", "b:1"), desk, state)[0]))
	defer p.remove()
	try.OK(t, p.post(notice{}))
	if try.Value(NewBoard(networkAt("a:1", "heir:1"), desk, state).Find(t.Context())) == nil {
		t.Error("a new seed hid the desk")
	}
	elsewhere := networkAt("a:2", "b:2")
	if try.Value(NewBoard(elsewhere, desk, state).Find(t.Context())) != nil {
		t.Error("a command for a copy of the network found the original's desk")
	}
	if !Runs(elsewhere, desk, state) {
		t.Error("with other seeds, the desk is taken for dead")
	}
}
