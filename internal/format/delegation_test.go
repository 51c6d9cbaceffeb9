package format_test

import (
	"errors"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

func TestADelegationLapsesWithItsOperatorsKey(t *testing.T) {
	b, issuer := newBoard(t, 3), format.GenerateKey()
	delegation := format.Delegate(b.net, b.keys[0], issuer.Address(), 50, 1)
	token := delegation.Issue(b.net, issuer, format.GenerateKey().Address(), 1)
	b.accepts("a delegated token", token.Verify(b.net))
	b.handOver(0, 1, 2)
	if err := token.Verify(b.net); !errors.Is(err, format.ErrTokenLapsed) {
		t.Errorf("after the handover: %v", err)
	}
}

// BenchmarkToken times what a node spends on a token that it has not seen lately.
func BenchmarkToken(b *testing.B) {
	operator, issuer := format.GenerateKey(), format.GenerateKey()
	net, err := format.NewNetwork("test", 1, []format.Operator{{Key: operator.Address()}})
	if err != nil {
		b.Fatal(err)
	}
	delegation := format.Delegate(net, operator, issuer.Address(), 50, 1)
	for name, token := range map[string]format.Token{
		"plain":     format.IssueToken(net, operator, 50),
		"delegated": delegation.Issue(net, issuer, format.GenerateKey().Address(), 1),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := token.Verify(net); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
