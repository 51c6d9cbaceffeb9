package status

import (
	"cmp"
	"context"
	"math"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/tier"
)

const (
	weighEvery = 5 * time.Second

	// A store shrinks once an hour, so a shorter trend would mislead.
	trendStep  = 10 * time.Minute
	trendLeast = 2 * time.Hour
	trendMost  = 24 * time.Hour

	noEnd = math.MaxUint64
)

// storage is what a node, or an operator, has on its disks and in its archive.
type storage struct {
	hot, archived uint64 // bytes
	unread        uint64 // of those archived, by the last check for a guard
	owed          uint64 // chains, and packs whose chains are not counted yet
	failing       bool
	spare         uint64 // bytes, until the fullest disk declines notes; noEnd before the first weighing
	hoursLeft     uint64 // until the first disk is low, or noEnd
	tooEarly      bool   // some disk has not been watched for long enough to tell
}

func (s *storage) Code(c *codec.Coder) {
	codec.Uint(c, &s.hot)
	codec.Uint(c, &s.archived)
	codec.Uint(c, &s.unread)
	codec.Uint(c, &s.owed)
	c.Bool(&s.failing)
	codec.Uint(c, &s.spare)
	codec.Uint(c, &s.hoursLeft)
	c.Bool(&s.tooEarly)
}

func (s *storage) add(more *storage) {
	s.tooEarly, s.unread = s.tooEarly || more.tooEarly, s.unread+more.unread
	s.hot, s.archived, s.owed = s.hot+more.hot, s.archived+more.archived, s.owed+more.owed
	s.failing, s.spare, s.hoursLeft = s.failing || more.failing, min(s.spare, more.spare), min(s.hoursLeft, more.hoursLeft)
}

func (s *storage) forView() web.Storage {
	view := web.Storage{HotBytes: s.hot, ArchiveBytes: s.archived, Owed: s.owed, ArchiveFailing: s.failing, TooEarly: s.tooEarly}
	view.UnreadBytes = s.unread
	if s.spare != noEnd {
		view.SpareBytes = &s.spare
	}
	if s.hoursLeft != noEnd {
		view.DaysLeft = new(s.hoursLeft / 24)
	}
	return view
}

// weighed is the last weighing of the node's stores.
func (n *Node) weighed() storage {
	return storage{hot: n.hotBytes.Load(), spare: n.spareBytes.Load(), hoursLeft: n.hoursLeft.Load(), tooEarly: !n.hasTrend.Load()}
}

// archived is what one loop has in the archive.
func archived(core *protocol.Core) storage {
	f := core.Archive()
	return storage{
		archived: f.Bytes, unread: f.Unread, owed: uint64(f.Owed + f.Gone), failing: f.Trouble != nil,
		spare: noEnd, hoursLeft: noEnd,
	}
}

// archive adds up the loops' figures. It is unchecked unless all of them answer.
func (n *Node) archive(ctx context.Context) tier.Figures {
	loops, all := loop.GetAll(ctx, n.Loops, (*protocol.Core).Archive)
	sum := tier.Figures{Unchecked: !all}
	for _, f := range loops {
		sum.Packs, sum.Bytes, sum.Gone, sum.Owed = sum.Packs+f.Packs, sum.Bytes+f.Bytes, sum.Gone+f.Gone, sum.Owed+f.Owed
		sum.Relisted += f.Relisted
		sum.NoRoom, sum.Trouble, sum.Unchecked = sum.NoRoom || f.NoRoom, cmp.Or(sum.Trouble, f.Trouble), sum.Unchecked || f.Unchecked
	}
	return sum
}

// usage returns the bytes that the node's stores take, and by how many they can grow before the disk is low.
func (n *Node) usage() (used, spare int64, _ error) {
	spare = math.MaxInt64
	for _, m := range n.members {
		own, room, err := m.Disk.Usage()
		if err != nil {
			return 0, 0, err
		}
		used, spare = used+own, min(spare, room)
	}
	return used, spare, nil
}

// A trend is the disk's spare bytes at each trendStep, the oldest first.
type trend []spareAt

type spareAt struct {
	at    time.Time
	spare int64
}

// hoursLeft takes the present, and returns how long the disk lasts at the trend's rate.
func (t *trend) hoursLeft(now spareAt) uint64 {
	if len(*t) == 0 || now.at.Sub((*t)[len(*t)-1].at) >= trendStep {
		*t = append((*t)[max(len(*t)-int(trendMost/trendStep), 0):], now)
	}
	first := (*t)[0]
	span, taken := now.at.Sub(first.at), first.spare-now.spare
	if span < trendLeast || taken <= 0 {
		return noEnd
	}
	return uint64(span.Hours() * float64(max(now.spare, 0)) / float64(taken))
}

// watchStorage weighs the store, and logs each change in the archive's health. Only the log and the admin port have the reason, which may name a host.
func (n *Node) watchStorage() {
	var room trend
	var was tier.Figures
	warned := false
	for going := true; going; going = pause.For(n.life, weighEvery) {
		if used, spare, err := n.usage(); err == nil {
			n.hotBytes.Store(uint64(used))
			n.spareBytes.Store(uint64(max(spare, 0)))
			now := time.Now()
			n.hoursLeft.Store(room.hoursLeft(spareAt{now, spare}))
			n.hasTrend.Store(now.Sub(room[0].at) >= trendLeast)
		}
		f := n.archive(n.life)
		if len(n.Loops) > 1 && f.Packs > 0 && (was.Packs == 0 || f.Relisted != was.Relisted) {
			n.countRepeats()
		}
		switch {
		case n.life.Err() != nil:
		case f.Trouble != nil && was.Trouble == nil:
			n.Log.Error("cannot use the archive; history stays in the store meanwhile", "error", f.Trouble)
		case f.NoRoom && !was.NoRoom:
			n.Log.Warn("history is owed, and the disk has no room for it; grow the disk, or move the archive", "chains", f.Owed)
		case f.Owed > 0 && was.Owed == 0:
			n.Log.Warn("history is owed, since it was skipped or the archive has lost it; fetching it from the other operators", "chains", f.Owed)
		case f.Whole() && warned:
			n.Log.Info("the archive is whole again")
		}
		was, warned = f, !f.Whole() && (warned || f.Trouble != nil || f.Owed > 0)
	}
}
