package front

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
)

func TestARenewedTokenHasTheRateThatItStates(t *testing.T) {
	shares := NewShares(func(token *format.Token) *uint32 { return new(token.Rate) })
	first := shares.Of(&format.Token{Rate: 5})
	if rate := *shares.Of(&format.Token{Rate: 500}); rate != 500 {
		t.Errorf("a token that was renewed at a rate of 500 has %d", rate)
	}
	if shares.Of(&format.Token{Rate: 5, Expires: 1}) != first {
		t.Error("a token that was renewed at its old rate has a second share")
	}
}
