package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

type countedChecks struct {
	format.Scheme
	count *atomic.Int64
}

func (c countedChecks) Verify(a format.Address, digest format.Hash, s format.Signature) bool {
	c.count.Add(1)
	return c.Scheme.Verify(a, digest, s)
}

func TestAClientChecksItsTokenUnlessItHasAPassForThatOne(t *testing.T) {
	w, wallet, checks := newWorld(t), client.GenerateKey(), new(atomic.Int64)
	network, options := w.Network.Afresh(), client.Options{Holder: &wallet, Memory: new(client.Memory)}
	network.Scheme = countedChecks{network.Scheme, checks}
	w.eventually("a start with no check", func() bool {
		before := checks.Load()
		c := try.Value(client.New(network, w.Token, options))
		defer c.Close()
		unchecked := checks.Load() == before
		if unchecked && before == 0 {
			t.Error("the first start checked nothing")
		}
		try.Value(c.HasMail(t.Context(), wallet))
		return unchecked
	})
	forged := w.Token
	forged.Rate--
	if _, err := client.New(network, forged, options); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a forged token gave %v", err)
	}
}
