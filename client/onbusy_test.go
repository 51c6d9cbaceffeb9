package client_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

func TestOnBusyNamesTheKeyThatWasTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, asked := newPipedStage(t), 0
		s.play(func(int, codec.Value) codec.Value {
			asked++
			if asked == 2 {
				return wire.Busy(20*ms, "no room")
			}
			return &wire.Page{}
		})
		var told []client.Address
		c := s.connect(client.Options{OnBusy: func(key client.Address) { told = append(told, key) }})
		served, delayed := client.GenerateKey(), client.GenerateKey()
		for _, key := range []client.Key{served, delayed, served} {
			for _, err := range c.Inbox(t.Context(), key) {
				t.Fatalf("the empty mailbox yielded something: %v", err)
			}
		}
		if !slices.Equal(slices.Compact(told), []client.Address{delayed.Address()}) {
			t.Errorf("it was told of %v", told)
		}
	})
}
