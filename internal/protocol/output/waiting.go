package output

import (
	"math"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	// MaxBlocked is how many of a writer's outputs may wait for one full mailbox.
	MaxBlocked = 256
	// MaxWaiting is how many of a writer's transitions may have outputs waiting. See Admits for those that wait for room.
	MaxWaiting = 16384
	// MaxWaitingOfToken is how many may at one owner, over all the partitions that one token writes.
	MaxWaitingOfToken = 4 * MaxWaiting

	// What MayHold looks through, before it says yes.
	maxSearched      = 4096 // transitions
	maxSearchedBytes = 4 << 20
)

type route struct{ from, to format.Address }

// A tally counts transitions by their writer, and by the token that submitted them.
type tally struct {
	ofWriter map[format.Address]int
	ofToken  map[format.TokenID]int
}

func newTally() tally { return tally{map[format.Address]int{}, map[format.TokenID]int{}} }

func (t tally) add(p *pending, n int) {
	add(t.ofWriter, p.partition, n)
	add(t.ofToken, p.token, n)
}

func add[K comparable](counts map[K]int, key K, n int) {
	counts[key] += n
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// block records the recipient of each output that now waits for room.
func (o *Outputs) block(p *pending, recipients []format.Address) {
	o.countBlocked(p, -1)
	p.blocked = recipients
	o.countBlocked(p, 1)
	for i, to := range recipients {
		if i == 0 || to != recipients[i-1] {
			o.OnBlocked(to)
		}
	}
}

func (o *Outputs) countBlocked(p *pending, n int) {
	if len(p.blocked) > 0 {
		o.stuck.add(p, n)
	}
	for _, to := range p.blocked {
		add(o.blocked, route{p.partition, to}, n)
		add(o.full, to, n)
	}
}

// Admits returns why a transition's outputs cannot be taken on, or nil.
//
// Transitions that wait for full mailboxes use up a writer's limit only for payments to full mailboxes.
// Otherwise a customer who never collects could stop all that a desk pays. They are still bounded,
// since past the limit a mailbox takes no more of them once it is known to be full.
//
// A desk that is leaving has only that bound. It must send its returns before it can go, so a stranger's full mailbox would keep it.
func (o *Outputs) Admits(t *format.Transition, token format.TokenID) *wire.Problem {
	ofWriter, ofToken := o.waiting.ofWriter[t.Partition], o.waiting.ofToken[token]
	atLimit := ofWriter >= MaxWaiting || ofToken >= MaxWaitingOfToken
	ofWriter -= o.stuck.ofWriter[t.Partition]
	ofToken -= o.stuck.ofToken[token]
	if len(t.Outputs) > 0 && (ofWriter >= MaxWaiting || ofToken >= MaxWaitingOfToken) {
		return wire.Problemf(wire.Overloaded, "too many of the partition's or the token's payments wait for delivery")
	}
	var refused []format.Note
	for _, n := range t.Outputs {
		if o.full[n.To] > 0 && (atLimit || o.blocked[route{t.Partition, n.To}] >= MaxBlocked) {
			refused = append(refused, n)
		}
	}
	if refused == nil || !atLimit && t.Public().Leaving != nil {
		return nil
	}
	return wire.Problemf(wire.RecipientFull, "too many payments already wait for the recipient's full mailbox").About(refused)
}

// Blocked reports whether an output of a writer is known to wait for room in a mailbox.
func (o *Outputs) Blocked(from, to format.Address) bool { return o.blocked[route{from, to}] > 0 }

// MayWait reports whether a writer may have outputs for a mailbox that are not delivered yet.
// Those that wait for room in another mailbox do not count.
func (o *Outputs) MayWait(from, to format.Address) bool {
	return o.waiting.ofWriter[from] > o.stuck.ofWriter[from] || o.Blocked(from, to)
}

// MayHold is MayWait for a writer that may never be idle. It reads so many bytes of the latest transitions' outputs.
func (o *Outputs) MayHold(from, to format.Address) (may bool, bytes int) {
	number, bytes := o.LastFor(from, to, math.MaxUint64)
	return number > 0, bytes
}

// LastFor returns a writer's last transition, up to some number, that may have an output to deliver to a mailbox, or 0.
func (o *Outputs) LastFor(from, to format.Address, through uint64) (number uint64, bytes int) {
	left, last := o.waiting.ofWriter[from]-o.stuck.ofWriter[from], o.committed(from)
	if o.Blocked(from, to) {
		return min(last, through), 0
	}
	for number = last; left > 0 && number > 0 && last-number < maxSearched && bytes < maxSearchedBytes; number-- {
		if p := o.pending[source{from, number}]; p == nil || len(p.blocked) > 0 {
			continue
		}
		left--
		if number > through {
			continue
		}
		outputs := o.Load(from, number)
		bytes += format.SizeOf(outputs)
		if slices.Contains(recipients(outputs), to) {
			return number, bytes
		}
	}
	if left > 0 {
		return min(max(number, 1), through), bytes
	}
	return 0, bytes
}
