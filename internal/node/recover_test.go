package node_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// agreeUntil renews every running node's consent to a merge, as 'node recover' does, until one machine's answer passes a test.
func (r *rig) agreeUntil(what string, m *machine, passes func(says string) bool) {
	r.Helper()
	r.await(what, func() (passed bool) {
		for _, machines := range r.machines {
			for _, each := range machines {
				wait, err := each.admin().AgreeToRecover(r.Context())
				if says := ""; each == m && err == nil {
					if wait != nil {
						says = wait.Text
					}
					passed = passes(says)
				}
			}
		}
		return passed
	})
}

// fallBehindItsCounter leaves a stopped machine with all its data, on a disk that its next start finds old.
func (m *machine) fallBehindItsCounter() {
	backup := filepath.Join(m.rig.TempDir(), "backup")
	m.rig.ok(os.CopyFS(backup, os.DirFS(m.Data)))
	m.rig.ok(os.RemoveAll(m.Runtime)) // so that the start writes
	m.ClearLog()
	m.Start()
	m.awaitLog("cannot vote yet")
	m.Stop()
	m.rig.ok(os.RemoveAll(m.Data))
	m.rig.ok(os.CopyFS(m.Data, os.DirFS(backup)))
}

func TestRecoveryMergesEveryNodesCopyAndNamesWhatItCannotRead(t *testing.T) {
	r := newRig(t, []int{2, 2, 2, 1, 1})
	r.Stop(3, 4)
	p := r.newPost()
	r.Stop(0, 1, 2)
	for operator := range 3 { // a sound replica would take its shard back
		r.first(operator).fallBehindItsCounter()
	}
	for operator := range 3 { // a node that takes itself for the only one claims its sibling's shards, with nothing in them
		m := r.machines[operator][1]
		gossip := m.Gossip
		m.Gossip = ""
		m.ClearLog()
		m.Start()
		m.awaitLog("cannot vote yet")
		m.Stop()
		m.Gossip = gossip
		m.Start()
	}
	r.Restart(3, 4)
	claimant := r.machines[0][1]
	claimant.awaitLog("Too many old disks")
	r.agreeUntil("the absent node is named", claimant, func(says string) bool { return strings.Contains(says, "operator's node 0, whose data") })

	damaged := filepath.Join(r.first(0).Data, "damaged-1")
	r.ok(os.Mkdir(damaged, 0o700))
	for operator := range 3 {
		r.first(operator).Start()
	}
	r.agreeUntil("the damaged store is named", r.first(0), func(says string) bool { return strings.Contains(says, damaged) })
	r.agreeUntil("its node is named", claimant, func(says string) bool { return strings.Contains(says, "agreement of this operator's node 0") })
	if r.status(0).Voting {
		t.Fatal("the merge went on without the damaged store")
	}

	r.ok(os.Remove(damaged))
	r.agreeUntil("all vote", claimant, func(string) bool { return r.status(0).Voting && r.status(1).Voting && r.status(2).Voting })
	p.expectAll(0, 1, 2, 3, 4)
}

func TestAResumptionFromThreeUnprovenDisksIsInTheLogTheStatusAndTheMetrics(t *testing.T) {
	r := newRig(t, oneEach, alone)
	r.Stop(0, 1, 2)
	for operator := range 3 {
		r.ok(os.RemoveAll(r.first(operator).Runtime))
	}
	r.Restart(0, 1, 2)
	witness := r.first(4)
	witness.awaitLog("resumed from disks that may be old")
	view, err := witness.admin().View(t.Context())
	r.ok(err)
	if u := view.Unvouched; u == nil || !strings.Contains(u.Text, "operators 0 (") || !strings.Contains(u.Advice, "noterelay audit") {
		t.Errorf("the status says %+v", u)
	}
	metrics, err := witness.admin().Metrics(t.Context())
	r.ok(err)
	if !regexp.MustCompile(`\nnoterelay_unproven_resume_timestamp_seconds [1-9]`).Match(metrics) {
		t.Error("the metrics give no time for it")
	}
}
