package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet"
)

func TestLowDisksAreAskedToKeepNoNoteThatNobodyAwaits(t *testing.T) {
	var disks testnet.FillingDisks
	d := &keepingDesk{world: newWorld(t, disks.Fit), key: client.GenerateKey()}
	writer := d.claim(client.WriterOptions{Account: soleDesk(d.key), Accept: client.AcceptAll})
	d.order(writer, "a")
	disks.Fill(t.Context(), d.client)
	paid := make(chan client.Result, 1)
	writer.PayAsync("", usd(client.GenerateKey(), 1), func(r client.Result) { paid <- r }) // which the disks turn down
	d.eventually("the note is let go", func() bool { return writer.Unhandled().Notes == 0 })
	disks.Empty()
	<-paid
}
