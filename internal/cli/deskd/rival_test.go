package deskd

import (
	"testing"

	"noterelay.example/noterelay/client"
)

func TestARivalsTransitionIsToldFromOneThatWasDropped(t *testing.T) {
	var signed signedSet
	signed.committed(4)
	signed.add(&client.Event{Header: client.Header{Number: 5}, Hash: client.Hash{1}})
	if !signed.mayHold(5, client.Hash{1}) || !signed.mayHold(4, client.Hash{3}) || signed.mayHold(5, client.Hash{2}) {
		t.Error("only the rival's transition 5 is not the desk's")
	}
}
