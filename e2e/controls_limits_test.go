package e2e

import (
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/testnet/try"
)

// Each change for a frozen wallet says that it is frozen. Only one that asked for that may stand beside a rival's thaw.
func TestAChangeOfLimitsAloneAsksForNoFreeze(t *testing.T) {
	n := newNetwork(t)
	n.killTellers() // so that the slips wait
	c, wallet, tellers := n.library(), n.address(n.wallet), try.Value(files.ReadTellerKeys(n.tellers()))
	seen := map[client.Ref]bool{}
	var sent slip.Control
	hasNext := func() bool {
		for _, teller := range tellers {
			for _, note := range try.All(c.Inbox(t.Context(), teller.Key)) {
				if note.Kind == client.KindControl && !seen[note.Ref] {
					seen[note.Ref], sent.Ref, sent.Frozen = true, note.Ref, true
					return true
				}
			}
		}
		return false
	}
	for flag, freezes := range map[string]bool{"--max-daily=USD=5": false, "--no-limits": false, "--freeze": true} {
		p := n.start("teller", "control", flag, "--key", n.tellers(), "--wallet", wallet,
			"--timeout", patience.String(), "--network", n.networkFile(), "--token", filepath.Join(n.dir, "token"))
		eventually(t, "the slip waits", hasNext)
		try.OK(t, p.cmd.Process.Kill())
		p.wait()
		equal(t, "that "+flag+" asks for a freeze", sent.Freezes(), freezes)
	}
}
