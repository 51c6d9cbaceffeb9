package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Each change for a frozen wallet says that it is frozen. Only one that asked for that may stand beside a rival's thaw.
func TestAChangeOfLimitsAloneAsksForNoFreeze(t *testing.T) {
	n := newNetwork(t)
	c, tellers := n.library(), try.Value(files.ReadTellerKeys(n.tellers()))
	control := []string{"--key", n.tellers(), "--wallet", n.address(n.wallet)}
	slipsWait := func(want int) func() bool {
		return func() bool {
			count := 0
			for _, teller := range tellers {
				for _, note := range try.All(c.Inbox(t.Context(), teller.Key)) {
					if note.Kind == client.KindControl {
						count++
					}
				}
			}
			return count == want
		}
	}
	for flag, freezes := range map[string]bool{"--max-daily=USD=5": false, "--no-limits": false, "--freeze": true} {
		n.sub("teller", "control", slices.Concat(control, []string{"--freeze"})...).exits(0)
		eventually(t, "the freeze is consumed", slipsWait(0))
		n.killTellers() // so that both rivals read the same version

		// One operator keeps them in this order.
		for i, rival := range []string{"--thaw", flag} {
			p := n.start(slices.Concat([]string{"teller", "control", rival, "--via", "0", "--timeout", patience.String(),
				"--network", n.networkFile(), "--token", filepath.Join(n.dir, "token")}, control)...)
			eventually(t, "the slip waits", slipsWait(i+1))
			try.OK(t, p.cmd.Process.Kill())
			p.wait()
		}
		n.startTellers()
		eventually(t, "both are consumed", slipsWait(0))
		now := object[struct{ Frozen bool }](n.sub("teller", "control", control...).exits(0))
		equal(t, "frozen after a thaw beside "+flag, now.Frozen, freezes)
	}
}
