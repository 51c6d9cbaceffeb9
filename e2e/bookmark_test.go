package e2e

import (
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestALookWithReceiveHandlesNothing(t *testing.T) {
	n := newNetwork(t)
	key := n.desk(0)
	receive := func(flags ...string) []note {
		return objects[note](t, n.client("receive", append([]string{"--key", key}, flags...)...).exits(0).stdout)
	}
	first := n.startDesk(key, "--state", "first", "--credit-from", "anyone")
	seenAtTheDesk := n.transfer("send", n.wallet, key, 1)
	sameNotes(t, receive(), seenAtTheDesk)
	try.OK(t, first.cmd.Process.Kill())
	first.wait()
	seenWithNoDesk := n.transfer("send", n.wallet, key, 2)
	sameNotes(t, receive("--state", "first", "--take-over"), seenWithNoDesk)

	n.startDesk(key, "--state", "standby")
	sameNotes(t, objects[note](t, n.client("statement", "--key", key).exits(0).stdout), seenAtTheDesk, seenWithNoDesk)
	sameNotes(t, receive(), seenAtTheDesk, seenWithNoDesk)
	sameNotes(t, receive("--handled"), seenAtTheDesk, seenWithNoDesk)

	n.startDesk(key, "--state", "third") // the standby tells the operators its bookmark as it stops
	sameNotes(t, receive())
}

func TestABankThatLosesItsFolderStillHasItsPayouts(t *testing.T) {
	n := newNetwork(t)
	receive := func(flags ...string) []note {
		return objects[note](t, n.client("receive", append(flags, "--key", n.bankKey(), "--state", t.TempDir())...).exits(0).stdout)
	}
	n.fund(n.desk(0), 100)
	payout := n.transfer("pay", n.desk(0), n.bankKey(), 40, "--memo", "account 1234")
	eventually(t, "the payout waits", func() bool { return len(n.inbox(n.bankKey())) == 1 })
	sameNotes(t, receive(), payout)
	again := receive("--handled")
	sameNotes(t, again, payout)
	equal(t, "the memo", again[0].Memo, "account 1234")
	sameNotes(t, receive())
}

func TestABanksFirstFolderPrintsNoPayoutThatItsSecondHasHandled(t *testing.T) {
	n := newNetwork(t)
	receive := func(state string, flags ...string) []note {
		return objects[note](t, n.client("receive", append(flags, "--key", n.bankKey(), "--state", state)...).exits(0).stdout)
	}
	n.fund(n.desk(0), 100)
	payout := n.transfer("pay", n.desk(0), n.bankKey(), 40)
	eventually(t, "the payout waits", func() bool { return len(n.inbox(n.bankKey())) == 1 })
	sameNotes(t, receive("first"), payout)
	sameNotes(t, receive("second", "--handled"), payout)
	sameNotes(t, receive("first", "--handled"))
}
