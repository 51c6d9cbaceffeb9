package client_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWriterIsNotCurrentOnceTheOperatorsHaveLostItsHead(t *testing.T) {
	w := newWorld(t)
	writer := w.writer(w.connect(client.Options{}), w.desk(100), client.WriterOptions{})
	w.losing(func() {
		try.Value(writer.Pay(t.Context(), "lost", usd(client.GenerateKey(), 1)))
		try.OK(t, writer.CheckCurrent(t.Context()))
	})
	w.eventually("word of the loss", func() bool {
		err := writer.CheckCurrent(t.Context())
		if err == nil {
			t.Fatal("it calls itself current")
		}
		return errors.Is(err, client.ErrAstray)
	})
}
