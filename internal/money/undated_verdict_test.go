package money

import (
	"testing"

	"noterelay.example/noterelay/internal/format/slip"
)

func TestARepeatPutsAVerdictWithNoTimeBeforeTheLastRecovery(t *testing.T) {
	const mark = 5000
	home, tea := newChain(teller), purchase(alice, 1, shop, "USD", 30)
	home.book(t, Credited, wages(alice, "USD", 100))
	home.book(t, Paid, tea)
	key := verdictKey(slip.WalletOf(alice), refAt(1))
	verdict, _ := load[pastVerdict](home.draft(), key)
	verdict.at = 0 // as an earlier release recorded it
	home.record(t, key, &verdict)
	if advice := only[*slip.Advice](t, home.book(t, Read, tea)); advice.First != 0 {
		t.Errorf("with no recovery it is dated %d", advice.First)
	}

	home.record(t, ReconciledKey, &Reconciled{Mark: mark})
	if advice := only[*slip.Advice](t, home.book(t, Read, tea)); advice.First == 0 || !MayBeLost(advice.First, mark) {
		t.Errorf("after a recovery at %d it is dated %d", mark, advice.First)
	}
}
