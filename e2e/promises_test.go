package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

func TestNoteSentThroughTwoOperatorsIsConsumedOnce(t *testing.T) {
	n := newNetwork(t)
	desk := n.desk(0)
	through := func(operator string) string {
		return n.transfer("send", n.wallet, desk, 125, "--id", "order-1", "--memo", "rent", "--via", operator)
	}
	id := through("0")
	equal(t, "id through a second operator", through("3"), id)
	sameNotes(t, n.inbox(desk), id)
	equal(t, "note", n.receive(desk, id)[0], note{id, "125", "USD", "rent", n.address(n.wallet)})

	equal(t, "id after it was consumed", through("4"), id)
	n.receive(desk)
	n.holds(desk, 125)
	n.settle()
}

func TestWritesAndRootsContinueWithAnyTwoOperatorsKilled(t *testing.T) {
	n := newNetwork(t)
	var rounds uint64
	for first := range 5 {
		for second := range first {
			t.Log("killing operators", first, second)
			n.kill(first, second)
			n.fund(n.desk(0), 10)
			n.receive(n.desk(1), n.transfer("pay", n.desk(0), n.desk(1), 7))
			n.settle()
			n.restart(first, second)
			n.awaitVoters(0, 1, 2, 3, 4)
			rounds++
		}
	}
	n.holds(n.desk(0), 3*rounds)
	n.holds(n.desk(1), 7*rounds)
}

func TestWritesWithThreeKilledAreRefusedAndNeverAppear(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 100)
	before := n.settle()
	n.kill(0, 2, 4)
	n.awaitVoters(1, 3)

	send := n.startTransfer("send", n.wallet, n.desk(1), 5, "--timeout", "5s")
	pay := n.startTransfer("pay", n.desk(0), n.desk(1), 6, "--timeout", "5s")
	type drawn struct{ Outcome, ID string }
	lostSend, lostPay := object[drawn](send.wait().exits(3)), object[drawn](pay.wait().exits(3))
	equal(t, "send", lostSend.Outcome, "refused")
	equal(t, "pay", lostPay.Outcome, "refused")
	n.account("root", "--timeout", "2s").exits(3)

	n.restart(0, 2, 4)
	n.awaitVoters(0, 1, 2, 3, 4)
	equal(t, "root", n.settle().Root, before.Root)
	// Writes that come later show that the mailbox and the chain have moved on without the refused ones.
	later := []string{n.transfer("send", n.wallet, n.desk(1), 1), n.transfer("pay", n.desk(0), n.desk(1), 2)}
	equal(t, "repeated send", object[outcome](n.startTransfer("send", n.wallet, n.desk(1), 5, "--id", lostSend.ID).wait().exits(3)).Outcome, "refused")
	equal(t, "repeated pay", object[outcome](n.startTransfer("pay", n.desk(0), n.desk(1), 6, "--id", lostPay.ID).wait().exits(3)).Outcome, "refused")
	n.receive(n.desk(1), later...)
	for operator := range 5 {
		sameNotes(t, n.inbox(n.desk(1), "--via", strconv.Itoa(operator)))
	}
	n.holds(n.desk(0), 98)
	n.holds(n.desk(1), 3)
}

// A job is run again from an empty state folder, and cannot ask what became of its ids.
func TestAnIDThatMayBeSavedIsNeverCalledRefused(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 100)
	job := func(status int, flags ...string) {
		flags = append(flags, "--id", "invoice-9", "--state", t.TempDir())
		send, pay := n.startTransfer("send", n.wallet, n.desk(1), 5, flags...), n.startTransfer("pay", n.desk(0), n.desk(1), 6, flags...)
		send.wait().exits(status)
		pay.wait().exits(status)
	}
	job(0)
	n.kill(0, 2, 4)
	job(4, "--timeout", "1s")
	n.restart(0, 2, 4)
	n.awaitVoters(0, 1, 2, 3, 4)
	job(0)
	n.holds(n.desk(0), 94)

	issuer := n.nodeConfig(1, 0)
	token := object[struct{ ID string }](n.run("token", "issue", "--json", "--config", issuer, "--out", "dead.token").exits(0))
	n.run("token", "revoke", "--config", issuer, "--id", token.ID).exits(0)
	job(4, "--token", "dead.token", "--timeout", "1s")
}

func TestANewIDInAnOutageIsInDoubtAndTakesEffectOnce(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 100)
	job := func(status int, flags ...string) (notes []string) {
		flags = append(flags, "--id", "invoice-9")
		send, pay := n.startTransfer("send", n.wallet, n.desk(1), 5, flags...), n.startTransfer("pay", n.desk(0), n.desk(1), 6, flags...)
		return []string{object[outcome](send.wait().exits(status)).NoteID, object[outcome](pay.wait().exits(status)).NoteID}
	}
	n.kill(0, 2, 4)
	n.awaitVoters(1, 3)
	job(4, "--timeout", "1s")
	n.restart(0, 2, 4)
	n.awaitVoters(0, 1, 2, 3, 4)
	sameNotes(t, n.inbox(n.desk(1)))
	n.holds(n.desk(0), 100)
	n.receive(n.desk(1), job(0)...)
	n.holds(n.desk(0), 94)
	n.holds(n.desk(1), 11)
}

// The survivors heard from the others a moment ago, and must not take that for a majority.
func TestSendRightAfterTheMajorityDiedIsRefused(t *testing.T) {
	n := newNetwork(t)
	flags := []string{"--key", n.wallet, "--to", n.address(n.desk(0)), "--amount", "1", "--asset", "USD", "--via", "4"}
	n.client("send", flags...).exits(0)
	n.kill(0, 1, 2)
	n.client("send", append(flags, "--timeout", "2s")...).exits(3)
}

func TestKillingAllFiveLosesNothing(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 100)
	before := n.settle()
	waiting := []string{n.transfer("send", n.wallet, n.desk(1), 5), n.transfer("pay", n.desk(0), n.desk(1), 30)}
	n.kill(0, 1, 2, 3, 4)
	n.restart(0, 1, 2, 3, 4)

	if after := object[root](n.account("root").exits(0)); after.Height < before.Height {
		t.Fatalf("the root went back from height %d to %d", before.Height, after.Height)
	}
	n.holds(n.desk(0), 70, "--state", t.TempDir()) // from the operators alone
	n.receive(n.desk(0))
	n.receive(n.desk(1), waiting...)
	n.settle()
}

func TestTwinWritersCannotForkOrWedgeAChain(t *testing.T) {
	n := newNetwork(t)
	desk, payee := n.desk(0), n.desk(1)
	n.fund(desk, 1<<20)
	n.kill(4) // four voters can split two to two

	// Each payment is a different power of two, so a sum shows which took effect.
	var saved, refused uint64
	states := []string{t.TempDir(), t.TempDir()}
	for round := range 6 {
		var twins []*process
		for twin, state := range states {
			twins = append(twins, n.startTransfer("pay", desk, payee, 1<<(2*round+twin), "--state", state, "--via", strconv.Itoa(2*twin)))
		}
		for twin, process := range twins {
			switch ended := process.wait(); ended.status {
			case 0:
				saved |= 1 << (2*round + twin)
			case 3:
				refused |= 1 << (2*round + twin)
			default:
				ended.exits(4)
			}
		}
	}
	n.transfer("pay", desk, payee, 1<<15)

	left, _ := n.balance(desk, "--state", t.TempDir())
	paid := 1<<20 - left
	if saved == 0 || paid&saved != saved || paid&refused != 0 {
		t.Fatalf("paid %b, but saved %b and refused %b", paid, saved, refused)
	}
	for twin, state := range states {
		n.holds(desk, left, "--state", state, "--via", strconv.Itoa(2*twin+1))
	}
	eventually(t, "the payee has all that was debited", func() bool {
		n.client("receive", "--key", payee).exits(0)
		got, _ := n.balance(payee)
		return got == paid
	})
	n.settle()
}

func TestStandbyFencesTheRunningWriter(t *testing.T) {
	n := newNetwork(t)
	first := n.startClient("receive", "--key", n.desk(0), "--follow")
	id := n.transfer("send", n.wallet, n.desk(0), 10)
	sameNotes(t, objects[note](t, first.line()), id)

	n.transfer("pay", n.desk(0), n.desk(1), 4, "--state", t.TempDir())
	id = n.transfer("send", n.wallet, n.desk(0), 1)
	equal(t, "output of the fenced writer", first.wait().exits(1, "writer").stdout, "")
	n.receive(n.desk(0), id)
	n.holds(n.desk(0), 7)
}

func TestFollowEndsCleanlyOnInterrupt(t *testing.T) {
	n := newNetwork(t)
	follow := n.startClient("receive", "--key", n.desk(0), "--follow")
	id := n.transfer("send", n.wallet, n.desk(0), 10)
	sameNotes(t, objects[note](t, follow.line()), id)
	try.OK(t, follow.cmd.Process.Signal(os.Interrupt))
	follow.wait().exits(0)
	n.receive(n.desk(0))
}

func TestOutputsArriveAfterTheDeskIsKilled(t *testing.T) {
	n := newNetwork(t)
	n.fund(n.desk(0), 100)
	state := t.TempDir()
	pay := n.startTransfer("pay", n.desk(0), n.desk(1), 40, "--state", state, "--via", "1")
	paid := objects[outcome](t, pay.line())[0]
	_ = pay.cmd.Process.Kill() // it may have just ended
	n.kill(1)                  // nor does delivery need the operator that committed it
	pay.wait()
	equal(t, "outcome", paid.Outcome, "saved")

	equal(t, "note", n.receive(n.desk(1), paid.NoteID)[0], note{paid.NoteID, "40", "USD", "", n.address(n.desk(0))})
	n.holds(n.desk(0), 60)
}

func TestNodesHoldNoMemoOrAmount(t *testing.T) {
	n := newNetwork(t)
	const sent, paid uint64 = 0x3a5c_7e19_b2d4_f681, 0x1b3d_5f72_94a6_c8e3
	memo := "memo-" + rand.Text()
	n.receive(n.desk(0), n.transfer("send", n.wallet, n.desk(0), sent, "--memo", memo))
	waiting, err := hex.DecodeString(n.transfer("pay", n.desk(0), n.desk(1), paid, "--memo", memo))
	try.OK(t, err)
	eventually(t, "the output arrives", func() bool { return len(n.inbox(n.desk(1))) == 1 })
	nodes := n.nodes()
	n.kill(0, 1, 2, 3, 4) // so that nothing is compacted or compressed away

	secrets := [][]byte{[]byte(memo)}
	for _, amount := range []uint64{sent, paid, sent - paid} {
		secrets = append(secrets, fmt.Append(nil, amount), binary.AppendUvarint(nil, amount),
			binary.BigEndian.AppendUint64(nil, amount), binary.LittleEndian.AppendUint64(nil, amount))
	}
	holders := 0
	for _, node := range nodes {
		disk := readTree(t, filepath.Dir(node.DataDir))
		if bytes.Contains(disk, waiting) {
			holders++
		}
		for _, secret := range secrets {
			if bytes.Contains(disk, secret) {
				t.Errorf("operator %d holds %q", node.Operator, secret)
			}
		}
	}
	if holders < 3 {
		t.Errorf("the search found the note's public id at only %d operators, so it proves nothing", holders)
	}
}

func readTree(t *testing.T, dir string) (all []byte) {
	try.OK(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		all = append(all, content...)
		return err
	}))
	return all
}

func TestWipedOperatorDoesNotMakeAMajority(t *testing.T) {
	n := newNetwork(t)
	id := n.transfer("send", n.wallet, n.desk(0), 9)
	n.kill(0, 1, 2)
	try.OK(t, os.RemoveAll(n.nodes()[2].DataDir))
	n.restart(2)
	n.startTransfer("send", n.wallet, n.desk(0), 1, "--timeout", "3s").wait().exits(3)
	n.awaitVoters(3, 4)

	n.restart(0, 1)
	n.awaitVoters(0, 1, 2, 3, 4)
	sameNotes(t, n.inbox(n.desk(0), "--via", "2"), id)
}

func TestAWalletsPaymentWithADrawnIDIsRefusedWithoutAMajority(t *testing.T) {
	n := newNetwork(t)
	n.payWallet(0, 9)
	n.kill(0, 2, 4)
	n.awaitVoters(1, 3)
	n.startTransfer("pay", n.wallet, n.desk(1), 2, "--timeout", "5s").wait().exits(3)
	n.restart(0, 2, 4)
	n.awaitVoters(0, 1, 2, 3, 4)
	n.transfer("pay", n.wallet, n.desk(1), 1)
	n.holds(n.wallet, 8)
}
