package e2e

import "testing"

func TestAFolderWithNoReceiptDoesNotDenyTheNote(t *testing.T) {
	n := newNetwork(t)
	save := func(id string) result {
		return n.sub("save", "receipt", "--key", n.bankKey(), "--id", id, "--out", "receipt", "--state", "second")
	}
	n.transfer("send", n.bankKey(), n.desk(0), 5, "--id", "deposit", "--state", "first")
	save("other").exits(2, "no note was sent")
	save("deposit").exits(2, "this state folder has no receipt")
	n.transfer("send", n.bankKey(), n.desk(0), 5, "--id", "deposit", "--state", "second")
	save("deposit").exits(0)
}
