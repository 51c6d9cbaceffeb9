package e2e

import (
	"path/filepath"
	"testing"
)

// The guide shows one way to move a desk to its standby. These are the others.
func TestEveryWayToAStandbyPaysNothingTwice(t *testing.T) {
	for name, handOver := range map[string]func(n *network, standby string) (flags []string){
		"promote a folder that was never prepared": func(n *network, standby string) []string {
			n.sub("desk", "promote", "--key", n.desk(0), "--state", standby).exits(0)
			return []string{"--yield"}
		},
		"prepare, stop, and a plain run": func(n *network, standby string) []string {
			n.sub("desk", "prepare", "--key", n.desk(0), "--state", standby).exits(0)
			n.transfer("pay", n.desk(0), n.wallet, 0) // preparing has fenced nobody
			n.sub("desk", "stop", "--key", n.desk(0)).exits(0)
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			key, standby := n.desk(0), filepath.Join(n.home, "standby")
			url := func(flags ...string) string {
				return object[struct{ URL string }](n.sub("desk", "status", append(flags, "--key", key)...).exits(0)).URL
			}
			n.fund(key, 100)
			first := n.startDesk(key, "--yield", "--state", filepath.Join(n.home, "main"))
			paid := n.transfer("pay", key, n.wallet, 30, "--id", "a")

			n.startDesk(key, append(handOver(n, standby), "--state", standby)...)
			first.wait()
			if got := url("--state", standby); got != url() {
				t.Errorf("the status of the standby's folder names %s, and not the running desk", got)
			}
			equal(t, "the note of the repeated id", n.transfer("pay", key, n.wallet, 30, "--id", "a"), paid)
			equal(t, "balance", object[balance](n.client("balance", "--key", key).exits(0)).Balances["USD"], "70")
			n.sub("desk", "stop", "--key", key).exits(0)
		})
	}
}
