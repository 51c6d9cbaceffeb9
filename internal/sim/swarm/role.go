package swarm

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// A role is one of the writers of a partition, in whichever process.
type role struct {
	*run
	*partition
	twin, dormant bool // during the storm; after it, a twin stops and the other reads its mailbox
}

// A partition is what its writers share.
type partition struct {
	key      format.Key
	binding  *format.Account // nil for a lone one
	history  []format.Run    // all that they have tried to consume
	leaving  bool            // its account is to remove it
	desks    []*liveDesk
	recovery *format.RecoveryKey // nil if the chain names none
}

func (r *role) stopped() bool { return r.twin && !r.storm }

// chooseKeep plays an application that handles notes late, and now and then all at once.
func (r *role) chooseKeep(last uint64) *format.Keep {
	lag := r.plan.Unhandled
	if lag == 0 || r.Chance(0.03) {
		return nil
	}
	return &format.Keep{After: last - min(last, lag/2+r.Rand.Uint64N(lag))}
}

// An inbox holds the notes that a writer has fetched, and lets each id through once.
type inbox struct {
	owner   *role
	reading int // replies and timers of an earlier reading are ignored
	runs    []format.Run
	taken   map[format.NoteID]bool
}

func newInbox(owner *role) inbox { return inbox{owner: owner, taken: map[format.NoteID]bool{}} }

// Waiting reports whether Take has anything to look at.
func (in *inbox) Waiting() bool { return len(in.runs) > 0 }

// Take picks notes from the inbox, sometimes only part of a run.
func (in *inbox) Take() (runs []format.Run) {
	const eagerRuns = 256
	eager := in.owner.plan.Eager
	for len(in.runs) > 0 && (len(runs) == 0 || eager && len(runs) < eagerRuns || !eager && in.owner.Chance(0.7)) {
		run := in.runs[0]
		if split := 1 + in.owner.Rand.IntN(4*len(run.Notes)); split < len(run.Notes) && !eager {
			run.Notes, in.runs[0].Notes = run.Notes[:split], run.Notes[split:]
		} else {
			in.runs = in.runs[1:]
		}
		run.Notes = slices.DeleteFunc(run.Notes, func(n format.Note) bool {
			seen := in.taken[n.ID]
			in.taken[n.ID] = true
			return seen
		})
		if len(run.Notes) > 0 {
			runs = append(runs, run)
		}
	}
	in.owner.history = append(in.owner.history, runs...)
	return runs
}
