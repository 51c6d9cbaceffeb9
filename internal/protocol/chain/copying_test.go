package chain

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

func TestATokenHasOneAllowanceAtAllLoops(t *testing.T) {
	loops := []*Chains{{h: new(host.Host)}, {h: new(host.Host)}}
	loops[0].OnDebit, loops[1].OnDebit = loops[1].Debit, loops[0].Debit
	var token format.TokenID
	second := func(cs *Chains) func() { return func() { cs.Copied(freeCopy + copyRate) } }
	served := 0
	for cs := loops[0]; cs.Afford(token, second(cs)) == nil; cs = loops[served%2] {
		served++
	}
	if want := int(copyCredit/time.Second) + 1; served != want {
		t.Errorf("two loops in turn gave a token %d seconds of its rate at once, want %d", served, want)
	}
	if problem := loops[1].Afford(format.TokenID{1}, second(loops[1])); problem != nil {
		t.Errorf("another token was told %v", problem)
	}
}
