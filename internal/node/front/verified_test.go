package front

import (
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAGoodDelegationVouchesForNoOtherSignature(t *testing.T) {
	operator, issuer, stranger := format.GenerateKey(), format.GenerateKey(), format.GenerateKey()
	net := try.Value(format.NewNetwork("test", 1, []format.Operator{{Key: operator.Address()}}))
	f, good := New(net, 0, frameRoom), format.Delegate(net, operator, issuer.Address(), 50, 1)
	raised, diverted := good, good
	raised.Rate, diverted.Issuer = 500, stranger.Address()
	holder := format.GenerateKey().Address()
	for range 2 {
		if tenure, err := f.Verify(new(good.Issue(net, issuer, holder, 1))); err != nil || tenure != net.Tenure(0) {
			t.Fatalf("a good token: %v", err)
		}
		for name, token := range map[string]format.Token{
			"that a stranger signed":     good.Issue(net, stranger, holder, 1),
			"with a higher rate":         raised.Issue(net, issuer, holder, 1),
			"of another issuer":          diverted.Issue(net, stranger, holder, 1),
			"of a seat that is not here": {Operator: 1},
		} {
			if _, err := f.Verify(&token); err == nil {
				t.Errorf("a token %s was taken", name)
			}
		}
	}
}

func TestWhatIsInUseIsVerifiedOnceAndTheRestIsForgotten(t *testing.T) {
	var v verified
	checks := 0
	for i := range 3 * mostVerified {
		try.OK(t, v.once(format.Hash{}, func() error { checks++; return nil }))
		try.OK(t, v.once(format.Hash{1, byte(i), byte(i >> 8), byte(i >> 16)}, func() error { return nil }))
	}
	if kept := len(v.young) + len(v.old); checks != 1 || kept > 2*mostVerified {
		t.Errorf("it made %d checks, and keeps %d digests", checks, kept)
	}
}
