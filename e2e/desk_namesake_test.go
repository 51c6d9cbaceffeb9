package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

// Two folders take turns at one path, as the volumes of one pod's name do in two clusters.
func TestADeskYieldsToAnotherFolderOfTheSameHostNameAndPath(t *testing.T) {
	n := newNetwork(t)
	state := filepath.Join(n.home, "volume")
	runAndKill := func() {
		desk := n.startDesk(n.desk(0), "--yield", "--state", state)
		try.OK(t, desk.cmd.Process.Kill())
		desk.wait()
	}
	staysOut := func() {
		n.sub("desk", "run", "--yield", "--key", n.desk(0), "--state", state).exits(5, "another folder")
	}
	runAndKill()
	records := try.Value(filepath.Glob(filepath.Join(state, "running", "*.announced")))
	try.OK(t, os.Remove(records[0])) // as an earlier release left it
	runAndKill()

	try.OK(t, os.Rename(state, state+".first"))
	staysOut()
	staysOut()
	n.sub("desk", "promote", "--key", n.desk(0), "--state", state).exits(0)
	runAndKill()

	try.OK(t, os.RemoveAll(state))
	try.OK(t, os.Rename(state+".first", state))
	staysOut()
}
