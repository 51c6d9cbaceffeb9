package replica

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Leaps is how often a replica leaps before it votes.
//
// A lost disk's claim may arrive at any time, and must not outrank a catch-up
// that began after the loss. An epoch leaps only from one that enough peers have
// recorded, so that claim is at most one leap past what a later catch-up hears of.
const Leaps = 2

// catchUpLeap is more than a disk's restarts add to its count while no peers answer.
const catchUpLeap = 256

// maxContests bounds the duel of two sound disks, such as two made from one image.
const maxContests = 4

// MereClaim reports whether an epoch lies only some claims above an earlier one. No life can
// have voted in it, since a catch-up leaps first, and an heir's epoch is next to its source's.
func MereClaim(earlier, epoch format.Epoch) bool {
	const heirs = 1 << 16 // in a row; a claim's random half is hardly ever this close
	return epoch > earlier+heirs && count(epoch)-count(earlier) <= maxReboots
}

func count(e format.Epoch) uint64 { return uint64(e >> 32) }

// Superseded reports whether the replica has been outranked by a life that has leapt, and so may have voted.
func (r *Replica) Superseded() bool {
	return r.last != 0 && count(r.epochs[r.node.Operator])-count(r.last) > maxReboots
}

// draw returns an epoch whose count is step above the operator's newest.
func (r *Replica) draw(step uint64) format.Epoch {
	return format.Epoch((count(r.epochs[r.node.Operator])+step)<<32 | uint64(r.node.Rand.Uint32()))
}

// Claim starts a new life of a replica that is not current. The peers must record it before it votes.
func (r *Replica) Claim() {
	r.assert(!r.Current(), "a current replica claims no epoch")
	r.lineage.suspect = r.kind == wire.Bad && !r.Blank() && (r.lineage.suspect || r.mine == 0)
	r.take(r.draw(1))
	r.claimedSinceStart = true
}

func (r *Replica) take(epoch format.Epoch) {
	r.become(epoch)
	r.setTicket(0)
	r.heir, r.claimedSinceStart = 0, false
	r.unsaved++
	r.save()
	r.node.AfterSync(func() { r.unsaved-- })
}

func (r *Replica) become(epoch format.Epoch) {
	r.epochs = slices.Clone(r.epochs)
	r.epochs[r.node.Operator], r.mine, r.last, r.leap = epoch, epoch, epoch, 0
}

// Leap saves a far higher epoch, unless it is doing so already. Enough peers must have recorded the present one.
func (r *Replica) Leap(landed func()) {
	r.assert(!r.Marked(), "a catch-up begins by dropping the mark")
	r.leapTo(r.draw(catchUpLeap), func() {
		r.claimedSinceStart = true
		landed()
	})
}

// leapTo takes the new epoch only once it is durable, and then calls landed. Placement gossips
// Mine at any moment, and a leap that a crash undid would come back to outrank it.
func (r *Replica) leapTo(epoch format.Epoch, landed func()) {
	if r.leap != 0 {
		return
	}
	r.leap = epoch
	r.save()
	r.node.AfterSync(func() {
		if r.mine != 0 && r.leap == epoch {
			r.become(epoch)
			landed()
		}
	})
}

// LearnEpoch raises an operator's epoch. A replica that is outranked stops.
//
// A mere claim takes nothing from a sound replica but its vote, as a reboot would, so that one claims again. Its
// rival leaps only once enough peers have recorded the claim, and they then know of each other operator's rival that
// came first. So however many operators replace a node at once, only a minority of sound replicas turn bad.
func (r *Replica) LearnEpoch(operator uint8, epoch format.Epoch) {
	if epoch <= r.epochs[operator] {
		return
	}
	contests := operator == r.node.Operator && r.kind != wire.Bad && MereClaim(r.mine, epoch) && !r.Spending() && r.contests < maxContests
	r.epochs = slices.Clone(r.epochs)
	r.epochs[operator] = epoch
	if operator == r.node.Operator {
		r.kind, r.mine = wire.Bad, 0
		r.mark, r.counted = stopMark{}, 0
	}
	r.save()
	r.node.OnEpoch(r, operator)
	if contests {
		r.kind = wire.Unproven
		r.contests++
		r.Claim()
	}
}

// LearnEpochs merges the epochs in a message from an operator, and reports
// whether the sender is in its newest known life.
func (r *Replica) LearnEpochs(from uint8, epochs format.Epochs) bool {
	for operator, epoch := range epochs {
		r.LearnEpoch(uint8(operator), epoch)
	}
	return epochs[from] == r.epochs[from]
}
