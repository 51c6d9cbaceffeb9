package swarm_test

import (
	"cmp"
	"crypto/sha256"
	"flag"
	"runtime"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/sim/swarm"
	"noterelay.example/noterelay/internal/testnet/try"
)

var seeds = flag.Uint64("seeds", 1000, "run the seeds from 1 to this")

// paths are what the seeds must reach, or passing them would say little.
var paths = []string{
	"start unproven", "start bad", "start trusted", "Stale", "blackout", "wipe", "roll back",
	"replica marked", "image replayed", "reboot in a bare majority", "start trusted after a clean stop",
	"crash before fsync", "crash after fsync", "crash after the write counter", "crash after a start",
	"replica bad to current", "replica unproven to current", "replica bad to unproven",
	"move ended", "node replaced", "replica erased", "wrong view", "node retired or added", "shards pinned by load", "bare majority",
	"long outage", "gossip cut", "siblings apart", "late boots", "placement lost", "reboot during a move",
	"handover", "mail from a key with no seat", "mail between nodes that lack a handover",
	"pack written", "archive read", "archive lost", "archive damaged", "archive restored", "archive shared", "old note sent again",
	"base for hot history", "base for dropped history", "tail set aside",
	"ailment: slow", "Overloaded",
	"InDoubt", "NoMajority", "NotReady", "MailboxFull", "DiskFull", "Invalid", "Fenced", "Gap", "Spent", "UnknownNote",
	"note sent again", "note refused", "payment refused", "payment in doubt", "desk fenced", "desk rebuilt", "head presumed", "transition recovered", "rival takeover",
	"transition beaten", "fetch of several pages", "seen note skipped", "Runs", "Delivered", "Root", "Fate", "History", "KeptPage", "leaver paid",
}

func TestSeeds(t *testing.T) { sweep(t, 1, *seeds, paths) }

func TestNodesWithSeveralLoops(t *testing.T) {
	sweep(t, swarm.FirstWithLoops, *seeds/10, []string{
		"loops recounted", "one loop's folder lost", "wipe", "roll back", "blackout", "late boots", "placement lost",
		"node retired or added", "replica marked", "reboot during a move", "bare majority",
	})
}

func sweep(t *testing.T, first, count uint64, paths []string) {
	try.Long(t)
	reached := map[string]bool{}
	swarm.Sweep(first, count, runtime.GOMAXPROCS(0), func(r swarm.Result) bool {
		for name := range r.Counts {
			reached[name] = true
		}
		if r.Report != nil && !slices.Contains(unrecoveredSeeds, r.Seed) {
			r.Err = cmp.Or(r.Err, r.Report.Unrecovered)
		}
		if r.Err != nil {
			t.Errorf("%v\nreplay it: go run ./internal/sim/seeds -trace %d", r.Err, r.Seed)
		}
		return !t.Failed()
	})
	for _, path := range paths {
		if !reached[path] && !t.Failed() {
			t.Errorf("no seed reached %q", path)
		}
	}
}

// In this seed a dead writer's counter is just ahead of the time, which passes it while two standbys claim.
func TestStandbysDoNotGiveWayToACounterThatTheyHaveOutbid(t *testing.T) {
	if err := swarm.Run(52932, nil).Err; err != nil {
		t.Error(err)
	}
}

// In this seed a node is about to replace its sibling just as that returns, and only a bare majority is left.
func TestAnOrderToReplaceLapsesWhenTheHolderReturns(t *testing.T) {
	if err := swarm.Run(71707, nil).Err; err != nil {
		t.Error(err)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	try.Long(t)
	for seed := uint64(1); seed <= 12; seed++ {
		first, second := sha256.New(), sha256.New()
		traced, silent := swarm.Run(seed, first), swarm.Run(seed, nil)
		swarm.Run(seed, second)
		if string(first.Sum(nil)) != string(second.Sum(nil)) {
			t.Errorf("seed %d gave two traces", seed)
		}
		if traced.Time != silent.Time || traced.Counts["Vote"] != silent.Counts["Vote"] {
			t.Errorf("seed %d runs differently when it is traced", seed)
		}
	}
}

// In these seeds a desk works off a backlog, and its transitions are refused once.
func TestADeskIsNotKeptFromAnIdleOperator(t *testing.T) {
	try.Long(t)
	for _, seed := range []uint64{41000, 56800} {
		r := swarm.Run(seed, nil)
		if err := cmp.Or(r.Err, r.Report.Unrecovered); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// In this seed a restored disk brings back the ticket of a move, after its node has claimed that shard. The source is still frozen, and only two operators vote.
func TestARestoredTicketKeepsNoShardVacant(t *testing.T) {
	if err := swarm.Run(9169, nil).Err; err != nil {
		t.Error(err)
	}
}

// In this seed that happens between two loops of a node, and their table never heard of the heir's last epoch.
func TestARestoredTicketKeepsNoShardVacantBetweenLoops(t *testing.T) {
	if err := swarm.Run(swarm.FirstWithLoops+226, nil).Err; err != nil {
		t.Error(err)
	}
}
