package client_test

import (
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADeskThatStartsOnLowDisksHasEveryFolderKeepNotes(t *testing.T) {
	var disks testnet.FillingDisks
	d := &keepingDesk{world: newWorld(t, disks.Fit), key: client.GenerateKey()}
	plain := client.WriterOptions{Account: &client.Account{Partitions: []client.Address{d.key.Address()}}, Accept: client.AcceptAll}
	desk := plain
	desk.KeepUnhandled = true
	try.OK(t, d.claim(plain).Close()) // it joins
	disks.Fill(t.Context(), d.client)
	d.claim(desk).Crash()
	disks.Empty()

	d.order(d.claim(plain), "a")
	d.expectStory(d.claim(desk), "gap", "a")
}

func TestADeskRecordsWhereItRunsOnLowDisks(t *testing.T) {
	var disks testnet.FillingDisks
	w, key := newWorld(t, disks.Fit), client.GenerateKey()
	disks.Fill(t.Context(), w.client)
	for _, host := range []string{"first", "second"} {
		try.OK(t, w.client.UpdatePresence(t.Context(), key, func(p *client.Presence) bool {
			*p = client.Presence{Host: host, State: "state", Since: time.Now()}
			return true
		}))
		if got := try.Value(w.client.Presence(t.Context(), key)).Host; got != host {
			t.Errorf("it runs on %q, not on %q", got, host)
		}
	}
}
