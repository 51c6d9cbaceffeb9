package front

import (
	"encoding/binary"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

// newRates returns shares that are their tokens' rates, and have rested unless they are 0.
func newRates() *Shares[uint32] {
	return NewShares(func(token *format.Token) uint32 { return token.Rate }, func(rate *uint32) bool { return *rate > 0 })
}

func TestARenewedTokenHasTheRateThatItStates(t *testing.T) {
	shares := newRates()
	first := shares.Hold(&format.Token{Rate: 5})
	if rate := shares.Hold(&format.Token{Rate: 500}).Share; rate != 500 {
		t.Errorf("a token that was renewed at a rate of 500 has %d", rate)
	}
	if shares.Hold(&format.Token{Rate: 5, Expires: 1}) != first {
		t.Error("a token that was renewed at its old rate has a second share")
	}
}

func TestACrowdOfTokensLeavesNoSharesAndFreesNoOthers(t *testing.T) {
	shares, connected, indebted := newRates(), &format.Token{Rate: 1}, &format.Token{Rate: 2}
	held, debt := shares.Hold(connected), shares.Hold(indebted)
	debt.Share = 0
	debt.Release()
	for i := range uint32(200_000) {
		token := format.Token{Rate: 3}
		binary.LittleEndian.PutUint32(token.ID[:], i)
		shares.Hold(&token).Release()
	}
	if shares.Hold(connected) != held || shares.Hold(indebted) != debt {
		t.Error("a share that was in use has been forgotten")
	}
	if kept := len(shares.shelves[0].known); kept > 2*leastKept {
		t.Errorf("one shelf keeps %d", kept)
	}
}
