package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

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

func TestAnotherFolderDoesNotDenyANoteWhoseIDWasDrawn(t *testing.T) {
	n := newNetwork(t)
	id := object[struct{ ID string }](n.startTransfer("send", n.bankKey(), n.desk(0), 5, "--state", "first").wait().exits(0)).ID
	for _, command := range [][]string{{"save", "receipt", "--out", "receipt"}, {"fate"}} {
		got := n.run(append(command, "--network", filepath.Join(n.dir, "network.toml"), "--token", filepath.Join(n.dir, "token"),
			"--key", n.bankKey(), "--id", id, "--state", "second")...).exits(2, "give its --state too")
		if strings.Contains(got.String(), "no note was sent") {
			t.Errorf("it denies a saved note: %v", got)
		}
	}
}
