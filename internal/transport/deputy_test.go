package transport

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestACertificateThatHasExpiredByTheDialersClockNamesThatClock(t *testing.T) {
	operator, signer, _ := ed25519.GenerateKey(nil)
	public, key, _ := ed25519.GenerateKey(nil)
	l, deputy, serving := listen(t), &Deputy{Key: key}, new(sync.WaitGroup)
	try.OK(t, deputy.Renew(try.Value(Certify(signer, public, time.Now().Add(-time.Hour)))))
	serving.Go(func() { _ = NodeEntrance().ServeAs(t.Context(), l, deputy, roomFor(8), echo) })
	t.Cleanup(serving.Wait)
	_, err := Dial(t.Context(), l.Addr().String(), operator, nil)
	if !errors.Is(err, ErrExpired) || !strings.Contains(err.Error(), "clock") {
		t.Errorf("the dial ended with %v", err)
	}
}
