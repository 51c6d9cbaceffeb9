package holder

import (
	"testing"

	"noterelay.example/noterelay/client"
)

func TestReceiveWaitsOnlyForNotesThatTheDeskIsSureToConsume(t *testing.T) {
	desk, leaver := client.GenerateKey().Address(), client.GenerateKey().Address()
	returnTo := func(payer client.Address) *client.Incoming {
		return &client.Incoming{Stamp: new(client.Stamp), Route: client.Route{Returns: &client.Origin{Partition: payer}}}
	}
	if own, inherited := isDue(returnTo(desk), desk, false), isDue(returnTo(leaver), desk, false); !own || inherited {
		t.Errorf("it waits for its own return: %v, and for a leaver's: %v", own, inherited)
	}
	if isDue(&client.Incoming{Stamp: new(client.Stamp), Kind: client.KindOffers}, desk, false) {
		t.Error("it waits for a list of prices, which no event shows")
	}
}
