package replica

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A stopMark is what a clean stop leaves on a current replica. It says "this disk
// has forgotten nothing", and it is good for one start only.
//
// The mark alone proves nothing, since a stopped machine may be imaged and the
// image put back after it has voted again. So the mark names some peers, its
// referees, and the next start spends it before it votes: it leaps to higher
// epochs, which the referees record. If the image is ever replayed, it asks the
// same referees, finds itself outranked, and is bad. Every start must do so, even
// one whose write counter proves the disk, or the image would still hold an unspent mark.
//
// The count of the replica's epoch, above that of the mark, says how far it has come:
//
//	  0 to  63   unspent; each reboot adds one
//	192 to 255   spending: no quorum of referees knew of a later life
//	384 to 447   spending: a quorum knew of the first leap
//	512 and up   where any catch-up ends
//
// So each stage outranks all that an image of an earlier stage can claim, and a
// catch-up by another disk, which may have voted meanwhile, outranks them all.
// A reboot in the middle of spending drops the mark. Its first claim would be high
// enough to hide a later life, and the disk may be an image of that moment.
type stopMark struct {
	epoch    format.Epoch     // at the stop
	referees wire.OperatorSet // empty if there is no mark
	proven   bool             // the write counter has vouched for the disk ever since
}

const (
	maxReboots = 63
	resumeLeap = 192
)

func (m *stopMark) code(c *codec.Coder) {
	codec.Uint(c, &m.epoch)
	codec.Uint(c, &m.referees)
	c.Bool(&m.proven)
}

// MarkStop ends a current replica's voting, and leaves a mark that names some other operators.
func (r *Replica) MarkStop(referees wire.OperatorSet) {
	r.assert(r.Current() && referees != 0 && !referees.Has(r.node.Operator), "a current replica names other operators")
	r.kind, r.mark = wire.Unproven, stopMark{r.mine, referees, true}
	r.save()
}

// Marked reports whether the replica has the mark of a clean stop, which it has yet to finish spending.
func (r *Replica) Marked() bool { return r.mark.referees != 0 }

// Referees returns the operators that the mark names.
func (r *Replica) Referees() wire.OperatorSet { return r.mark.referees }

// StoppedIn returns the epoch of the stop that left the mark.
func (r *Replica) StoppedIn() format.Epoch { return r.mark.epoch }

// Proven reports whether the write counter shows that a marked replica is no image.
func (r *Replica) Proven() bool { return r.mark.proven }

// Spending reports whether the replica has begun to spend its mark.
func (r *Replica) Spending() bool { return r.Marked() && r.sinceStop() >= resumeLeap }

func (r *Replica) sinceStop() uint64 { return count(r.mine) - count(r.mark.epoch) }

// Resume takes the next step in spending the mark: a leap, which calls landed,
// or after the last leap the vote. The referees must have recorded the present epoch.
func (r *Replica) Resume(landed func()) {
	r.assert(r.Marked(), "only a marked replica resumes")
	switch r.sinceStop() / resumeLeap {
	case 0:
		r.leapTo(r.draw(resumeLeap), landed)
	case 1:
		r.leapTo(r.mine+resumeLeap<<32, landed) // the low half stays, and names the spender
	default:
		r.mark = stopMark{}
		r.CaughtUp()
	}
}

// Spends returns the epoch of the stop whose mark the replica is spending, or 0.
func (r *Replica) Spends() format.Epoch {
	if !r.Spending() {
		return 0
	}
	return r.mark.epoch
}

// A Spender is what a peer keeps of the first machine that it saw spend a mark.
//
// Two machines that boot from one image at the same moment could pass each stage in
// turn, and the higher one would then vote without what the lower one had voted for.
// So a peer answers for the first alone. Any two sets of peers that suffice share one.
type Spender struct {
	stop format.Epoch
	name uint32
}

// SpenderOf names the machine that spends the mark of a stop, and has come to an epoch.
func SpenderOf(stop, epoch format.Epoch) Spender { return Spender{stop, uint32(epoch)} }

// SameMark reports whether both spend one mark.
func (s Spender) SameMark(other Spender) bool { return s.stop == other.stop }

// Code implements codec.Value.
func (s *Spender) Code(c *codec.Coder) {
	codec.Uint(c, &s.stop)
	codec.Uint(c, &s.name)
}

// DropMark leaves the replica unproven, like one that lost power.
func (r *Replica) DropMark() {
	r.mark = stopMark{}
	r.save()
}

// doubtMark keeps a mark through a reboot, if the claim that follows still leaves it unspent.
func (r *Replica) doubtMark() {
	r.mark.proven = false
	if r.kind == wire.Bad || r.sinceStop() >= maxReboots {
		r.mark = stopMark{}
	}
}

// Quorum is how many of a mark's referees must answer for it.
//
// With the replica itself they are a majority, so they include one that any catch-up
// has heard from. And any two such sets share as many operators as may lose data at once.
// If the replica is one of those, another of the shared ones remembers what it recorded.
func Quorum(net *format.Network, referees int) int {
	minority := len(net.Operators) - net.Majority()
	return max((referees+minority+1)/2, net.Majority()-1)
}
