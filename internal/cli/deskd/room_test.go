package deskd

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestADesksFirstStartOnLowDisksConsumes(t *testing.T) {
	var disks testnet.FillingDisks
	w := newWorld(t, disks.Fit)
	w.key = client.GenerateKey()
	joining := try.Value(w.client.OpenWriter(t.Context(), w.key, client.WriterOptions{Recovery: client.GenerateKey().Address(), Account: &client.Account{Partitions: []client.Address{w.key.Address()}}, Accept: client.AcceptAll}))
	w.send(w.bank, w.key, 1)
	try.OK(t, errors.Join(joining.Receive(t.Context()), joining.Close()))
	w.send(w.bank, w.key, 2)
	disks.Fill(t.Context(), w.client)

	w.start()
	try.Until(t, "the note is credited", func() bool {
		return try.Value(w.client.Balance(t.Context(), w.key)).Balances.Of("USD").Equals64(3)
	})
}
