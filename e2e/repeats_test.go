package e2e

import "testing"

func TestARunWithNoIDDoesNotRepeatWhatADeskLeftInDoubt(t *testing.T) {
	n := newNetwork(t)
	shop, desk := n.newWallet("listed.key"), n.desk(0) // a payment to a bank is not signed in an outage
	n.fund(desk, 100)
	n.startDesk(desk, "--state", "running", "--timeout", "2s", "--credit-from", n.address(shop))
	pay := func(flags ...string) *process {
		return n.startTransfer("pay", desk, shop, 5, append(flags, "--state", "running")...)
	}
	var first struct{ Outcome, ID string }
	eventually(t, "a run reaches the desk before that misses its majority", func() bool {
		n.kill(0, 1, 2)
		first = object[struct{ Outcome, ID string }](pay().wait())
		if first.Outcome == "in_doubt" {
			pay().wait().exits(2, "in doubt", first.ID)
		}
		n.restart(0, 1, 2)
		n.awaitVoters(0, 1, 2, 3, 4)
		return first.Outcome == "in_doubt"
	})
	id := first.ID
	pay().wait().exits(2, "in doubt", id)
	settled := n.transfer("pay", desk, shop, 5, "--state", "running", "--id", id)
	n.waiting(shop, settled, n.transfer("pay", desk, shop, 5, "--state", "running"))
}

func TestADesksMessageAndItsPaymentShareNoID(t *testing.T) {
	n := newNetwork(t)
	shop, desk := n.shop(), n.desk(0)
	n.fund(desk, 100)
	var notes []string
	share := func(id string) {
		notes = append(notes, n.transfer("send", desk, shop, 0, "--id", "sent "+id, "--state", t.TempDir()))
		n.startTransfer("pay", desk, shop, 7, "--id", "sent "+id).wait().exits(2, "already used")
		notes = append(notes, n.transfer("pay", desk, shop, 7, "--id", "paid "+id))
		n.startTransfer("send", desk, shop, 0, "--id", "paid "+id, "--state", t.TempDir()).wait().exits(2, "already used")
	}
	share("alone")
	n.startDesk(desk)
	share("beside the desk")
	n.waiting(shop, notes...)
}

func TestNoFolderPaysTheIDThatARefusedRunPrinted(t *testing.T) {
	n := newNetwork(t)
	shop, desk := n.shop(), n.desk(0)
	n.fund(desk, 100)
	id := object[struct{ ID string }](n.startTransfer("pay", desk, shop, 101).wait().exits(3)).ID
	n.fund(desk, 100)
	n.startTransfer("pay", desk, shop, 101, "--id", id, "--state", t.TempDir()).wait().exits(3)
	n.holds(desk, 200)
}
