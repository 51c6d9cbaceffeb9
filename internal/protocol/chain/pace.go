package chain

import (
	"math"
	"time"

	"noterelay.example/noterelay/internal/format"
)

// A note that is awaited begins work which only its recipient can finish, and its sender holds a socket until then.
// So while that recipient is behind, its mailbox takes such notes only as fast as it consumes. Every replica
// sees all arrivals and all commits, so each judges alone. See journal/surge.md.
const (
	// lateAfter is how long a note may wait in the mailbox of an owner that keeps up. That includes its fetch, signing
	// and commit, however short the queue. An owner whose round takes longer is held below what it could finish.
	lateAfter = time.Second
	// pacedFor is how long a write shows that its owner runs. An absent owner is never behind.
	pacedFor = 2 * time.Second
	// longestExcuse bounds how far an overload prolongs that, since it may be keeping the owner's writes out.
	longestExcuse = 30 * time.Second
	// leastWaiting always fit, so that a slow owner, or one that has just begun, can get quicker.
	leastWaiting = 128
	// maxLandings bounds the memory for an owner that has gone. Later runs count as part of the last.
	maxLandings = 4096
)

// A pace follows a mailbox's owner through the runs that have arrived. It counts only those past the newest that the owner
// has consumed, so second copies, kept notes and notes that the owner leaves waiting are no backlog.
type pace struct {
	ahead   []landing
	waiting int // notes in those, but for the ones that were there when the pacing began

	finished fading // notes consumed
	shares   shares

	wrote     time.Duration // when the owner last did
	runsUntil time.Duration // it counts as running
	looked    time.Duration // at the operators' strain

	paced    bool          // while the owner runs
	calmAt   time.Duration // from when a commit that is on time ends that
	declined bool          // since the last commit
}

type landing struct {
	arrival uint64
	notes   int
	at      time.Duration
}

// KeepsUp reports whether a mailbox may take a direct note. One that nobody awaits is paced only where orders are.
func (cs *Chains) KeepsUp(name format.Address, from Sender) bool {
	c := cs.loaded[name]
	if c == nil || !from.Awaits && (c.pace == nil || !c.isTellers()) {
		return true
	}
	if c.pace == nil {
		c.pace = new(pace)
	}
	p, now := c.pace, cs.h.Now
	if cs.h.Strained(c.shard) {
		p.excuse(now)
	}
	p.looked = now
	// A node that is cut off has a better reason to decline.
	if !p.pacing(now) || cs.h.CutOff(c.shard) {
		return true
	}
	finished := p.finished.lately(now)
	hasRoom := p.waiting < leastWaiting+int(finished)
	if hasRoom || p.shares.allow(from, finished/float64(len(cs.h.Net.Operators)), now) {
		p.shares.count(from, now)
		return true
	}
	p.declined = true
	return false
}

func (c *chain) isTellers() bool { return c.shard.Current() && c.binding().IsTeller(c.name) }

// SawWrite reports whether a mailbox's owner has just written. If not, this replica's own strain may be hiding its commits.
func (cs *Chains) SawWrite(name format.Address) bool {
	c := cs.loaded[name]
	return c != nil && c.pace != nil && cs.h.Now < c.pace.wrote+pacedFor
}

// OnArrival is told of the run that was last added to any mailbox.
func (cs *Chains) OnArrival(r *format.Run) {
	c := cs.loaded[r.Mailbox()]
	if c == nil || c.pace == nil {
		return
	}
	p := c.pace
	if len(p.ahead) < maxLandings {
		p.ahead = append(p.ahead, landing{at: cs.h.Now})
	}
	last := &p.ahead[len(p.ahead)-1]
	last.arrival, last.notes = cs.boxes.Arrived()-1, last.notes+len(r.Notes)
	p.waiting += len(r.Notes)
}

// keepPace takes a transition that has just committed, and whose runs are still in the mailbox.
func (c *chain) keepPace(e *entry) {
	p, now := c.pace, c.h.Now
	if p == nil || len(e.Sources) == 0 {
		return
	}
	_, newest, found := c.boxes.FindIDs(c.name, e.Sources[len(e.Sources)-1].Position)
	if !found {
		return
	}
	for len(p.ahead) > 0 && p.ahead[0].arrival <= newest.Arrival {
		p.waiting, p.ahead = p.waiting-p.ahead[0].notes, p.ahead[1:]
	}
	p.finished = p.finished.plus(len(e.Consumed), now)
	p.ownerRuns(now)
	switch {
	case p.declined: // an owner may keep up only because of the pacing
		p.paced, p.calmAt, p.declined = true, now+pacedFor, false
	case p.late(now):
		p.begin(now)
	case now >= p.calmAt:
		p.paced = false
	}
}

// ownerRuns follows a write of the owner's, even one that is yet to commit. p may be nil.
func (p *pace) ownerRuns(now time.Duration) {
	if p != nil {
		p.paced, p.wrote, p.runsUntil = p.pacing(now), now, now+pacedFor
	}
}

// excuse follows a time of strain, in which an owner that was running is taken to be held up, and not gone.
func (p *pace) excuse(now time.Duration) {
	if !p.running(now) {
		return
	}
	p.runsUntil = min(p.runsUntil+now-p.looked, now+pacedFor, p.wrote+longestExcuse)
	if p.late(now) {
		p.begin(now)
	}
}

// running reports whether the owner counts as running. p may be nil.
func (p *pace) running(now time.Duration) bool { return p != nil && now < p.runsUntil }

func (p *pace) pacing(now time.Duration) bool { return p.paced && p.running(now) }

func (p *pace) late(now time.Duration) bool { return len(p.ahead) > 0 && now-p.ahead[0].at > lateAfter }

func (p *pace) begin(now time.Duration) {
	if !p.paced {
		p.forgive()
	}
	p.paced, p.calmAt = true, now+pacedFor
}

// forgive keeps what waits already from filling the room. It may have come while the owner was away, and so it does not show
// that notes come faster than they are finished.
func (p *pace) forgive() {
	for i := range p.ahead {
		p.ahead[i].notes = 0
	}
	p.waiting = 0
}

// A fading counts notes, each of which fades over lateAfter. So it is about how many come in that time.
type fading struct {
	notes float64
	at    time.Duration
}

func (f fading) lately(now time.Duration) float64 {
	return f.notes * math.Exp(-float64(now-f.at)/float64(lateAfter))
}

func (f fading) plus(notes int, now time.Duration) fading {
	return fading{f.lately(now) + float64(notes), now}
}
