package mailbox

import (
	"math/bits"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// DefaultQuota is what one mailbox may hold: hours of a busy desk's notes.
const DefaultQuota = 64 << 30

const (
	maxShares = 1 << 16
	walkStep  = 1024    // records of mailboxes
	fadeSteps = 64      // the shares fall each time that this part of the quota has been consumed
	maxIntake = 1 << 30 // bytes, far more than a round admits
)

// quota remembers who has filled the mailboxes that are over half full.
type quota struct {
	limit  uint64
	shares map[format.Address]map[format.TokenID]uint64
	freed  map[format.Address]uint64 // bytes consumed there, that the shares do not show yet
	count  int

	most []uint64  // by shard: no mailbox has more bytes under keys. It only ever rises.
	walk host.Walk // raises it for the mailboxes that a start finds
}

func (b *Boxes) startQuota(limit uint64) {
	q := &b.quota
	q.limit, q.most = limit, make([]uint64, b.h.Net.Shards)
	q.walk = host.Walk{Host: b.h, Table: host.TableMailbox, Step: walkStep, Visit: func(mailbox format.Address, value []byte) {
		var u Usage
		host.MustDecode(value, &u)
		shard := b.h.Net.ShardOf(mailbox)
		b.shards[shard].keyedBytes += u.Bytes
		q.most[shard] = max(q.most[shard], u.Bytes)
	}}
	q.walk.Start()
}

// roughUsage returns a mailbox's bytes, or more if that is too far from the quota to matter. So it seldom reads the disk.
func (b *Boxes) roughUsage(mailbox format.Address) uint64 {
	s := b.shardOf(mailbox)
	bound := b.quota.most[s.id] + b.catalog.most + s.tallied
	if box := s.box(&mailbox); box != nil {
		bound += box.bytes
	}
	if b.quota.walk.Passed(s.id) && bound+maxIntake <= b.quota.limit/2 {
		return bound
	}
	return b.Usage(mailbox).Bytes
}

// Room reports whether a mailbox may take size more bytes from a sender, and if
// so adds them to *taken: the mailbox's bytes so far this round, or 0 at first.
//
// Past half of the quota, a sender may have added only as much as is still
// free. So the heaviest are refused first, and always leave room for the rest.
func (b *Boxes) Room(mailbox format.Address, sender format.TokenID, taken *uint64, size int) bool {
	if *taken == 0 {
		*taken = b.roughUsage(mailbox)
	}
	ok := b.quota.allows(mailbox, sender, *taken+uint64(size), uint64(size))
	if ok {
		*taken += uint64(size)
	}
	return ok
}

// RoomForPayment is Room for a note that is committed already. One that exceeds the whole quota
// would wait for ever, so it gets in while the mailbox is at most half full.
func (b *Boxes) RoomForPayment(mailbox format.Address, sender format.TokenID, taken *uint64, size int) bool {
	if b.Room(mailbox, sender, taken, size) {
		return true
	}
	if uint64(size) <= b.quota.limit || *taken > b.quota.limit/2 {
		return false
	}
	*taken += uint64(size)
	return true
}

// RoomBesideConsumed follows a Room that has failed, for a mailbox in which up to a whole quota may be consumed already.
func (b *Boxes) RoomBesideConsumed(taken *uint64, size int) bool {
	ok := (*taken+uint64(size))/2 <= b.quota.limit
	if ok {
		*taken += uint64(size)
	}
	return ok
}

func (q *quota) allows(mailbox format.Address, sender format.TokenID, used, size uint64) bool {
	if used <= q.limit/2 {
		q.count -= len(q.shares[mailbox])
		delete(q.shares, mailbox)
		delete(q.freed, mailbox)
		return true
	}
	if used > q.limit || q.shares[mailbox][sender] > q.limit-used {
		return false
	}
	if q.shares == nil || q.count > maxShares { // forgetting costs fairness, never the limit
		q.shares, q.freed, q.count = map[format.Address]map[format.TokenID]uint64{}, map[format.Address]uint64{}, 0
	}
	if q.shares[mailbox] == nil {
		q.shares[mailbox] = map[format.TokenID]uint64{}
	}
	if _, counted := q.shares[mailbox][sender]; !counted {
		q.count++
	}
	q.shares[mailbox][sender] += size
	return true
}

// fadeShares follows the removal of runs. Nothing says whose they were, so every share falls as the part past half the quota has.
func (b *Boxes) fadeShares(mailbox format.Address, removed []Ref) {
	q := &b.quota
	shares := q.shares[mailbox]
	if shares == nil {
		return
	}
	for _, r := range removed {
		q.freed[mailbox] += r.Bytes
	}
	freed := q.freed[mailbox]
	if freed <= q.limit/fadeSteps {
		return
	}
	delete(q.freed, mailbox)
	left := max(b.Usage(mailbox).Bytes, q.limit/2) - q.limit/2
	for sender, share := range shares {
		high, low := bits.Mul64(share, left)
		shares[sender], _ = bits.Div64(high, low, left+freed)
	}
}
