package holder

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
)

func TestOnlyADirectNoteIsReturnedByItsRecipientsWord(t *testing.T) {
	part := client.Part{Via: client.Address{1}, NoteID: client.NoteID{2}}
	notice := deskd.Received{From: part.Via, Route: deskd.Route{Declines: part.NoteID}}
	for number, want := range map[uint64]client.Fate{0: client.Returned, 3: client.Consumed} {
		leg := client.Leg{Part: part, Number: number, Fate: client.Consumed}
		new(foundNote).markReturn(&leg, []deskd.Received{notice})
		if leg.Fate != want {
			t.Errorf("a note of transition %d is %v, want %v", number, leg.Fate, want)
		}
	}
}
