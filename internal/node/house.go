package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/cluster"
	"noterelay.example/noterelay/internal/node/disk"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/node/serve"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Each loop that a node runs by default needs this much of its memory and files.
const (
	loopMemory = 128 << 20
	loopFiles  = 1024
)

// LoopsFor returns how many loops suit so many cores. The loops do a third of a node's work, but unevenly,
// and every write waits for the fullest. See journal/real-day-faster.md.
func LoopsFor(cores int) int { return min(max(cores/2, 1), wire.MaxLoops) }

func (cfg Config) defaultLoops() int {
	if cfg.Index > wire.MaxSplitNode {
		return 1
	}
	memory := min(cmp.Or(cfg.OwnMemory, math.MaxInt64), cmp.Or(cfg.Memory, math.MaxInt64), wire.MaxLoops*loopMemory)
	return max(min(LoopsFor(runtime.GOMAXPROCS(0)), int(memory/loopMemory), cmp.Or(cfg.Files, math.MaxInt)/loopFiles), 1)
}

func (cfg Config) checkLoops() error {
	switch {
	case cfg.Loops < 0 || cfg.Loops > wire.MaxLoops:
		return fmt.Errorf("loops (%d) must be from 1 to %d, or 0 to go by the cores", cfg.Loops, wire.MaxLoops)
	case cfg.Files != 0 && cfg.Files < cfg.Loops*leastFiles:
		return fmt.Errorf("%d loops need %d open files, and the node may have %d: lower loops, or raise ulimit -n or LimitNOFILE", cfg.Loops, cfg.Loops*leastFiles, cfg.Files)
	case cfg.Loops > 1 && cfg.ownMemory() < int64(cfg.Loops)*host.LeastMemory:
		return fmt.Errorf("%d loops need %d MiB of memory, and the node has %d: lower loops, or give it more",
			cfg.Loops, cfg.Loops*host.LeastMemory>>20, cfg.ownMemory()>>20)
	case cfg.Loops > 1 && cfg.Index > wire.MaxSplitNode:
		return fmt.Errorf("a node whose index is above %d has one loop: for more, add a new node and retire this one", wire.MaxSplitNode)
	}
	return nil
}

// sharers is by how much the kth loop divides the node's memory and files. One that rests needs little, once its shards have left.
func (cfg Config) sharers(k int) int {
	if k >= cfg.Loops {
		return 2 * wire.MaxLoops
	}
	return cfg.Loops
}

// A house is the loops of one start of a node. If one of them fails, all start again, so that
// connections close and no call is left with a loop that has forgotten it.
type house struct {
	Config
	members []*member
}

// A member is one loop, and its folder.
type member struct {
	folder disk.Config
	disk   *disk.Disk // nil unless it is open
	loop   *loop.Loop

	mu    sync.Mutex
	cause error // its first failure
}

// A loopFailure is an error of one loop, whose folder is what may need mending.
type loopFailure struct {
	error
	folder disk.Config
}

func (f loopFailure) Unwrap() error { return f.error }

// A missedLoop ends a start that lacks a loop which the operator remembers. Its folder was lost while the node was
// down, and the node came back with fewer cores. Its siblings and peers may wait for its word, so it must run, if only empty.
type missedLoop int

func (k missedLoop) Error() string {
	return fmt.Sprint("the operator remembers this node's loop ", int(k))
}

// watchForMissedLoop returns a function that ends a group with a missedLoop.
func watchForMissedLoop(ctx context.Context, group *errgroup.Group) func(k int) {
	missed := make(chan missedLoop, 1)
	group.Go(func() error {
		select {
		case k := <-missed:
			return k
		case <-ctx.Done():
			return nil
		}
	})
	return func(k int) {
		select {
		case missed <- missedLoop(k):
		default:
		}
	}
}

// failed notes an error as the member's own, and returns it as such. It returns nil for nil.
func (m *member) failed(err error) error {
	if err == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cause = cmp.Or(m.cause, err)
	return loopFailure{err, m.folder}
}

// openDisks opens the folders of so many loops. With start, it also starts each one's protocol.
// Loop 0 comes first, so that neither a second process nor another node's settings add anything to the folder.
func (h *house) openDisks(count int, start func(k int, m *member) error) error {
	had := h.forDisk(0).Loops()
	for k := range count {
		folder := h.forDisk(k)
		folder.Added = k >= had
		h.members = append(h.members, &member{folder: folder})
	}
	open := func(k int, m *member) (err error) {
		m.disk, err = disk.Open(m.folder)
		if err != nil || start == nil {
			return err
		}
		return start(k, m)
	}
	if err := h.each(0, 1, open); err != nil {
		return err
	}
	return h.each(1, count, open)
}

// each has some members do something at once, and returns the first failure.
func (h *house) each(from, to int, do func(k int, m *member) error) error {
	var group errgroup.Group
	for k := from; k < to; k++ {
		group.Go(func() error { return h.members[k].failed(do(k, h.members[k])) })
	}
	return group.Wait()
}

// open starts the protocol of at least so many loops, and of every one that has a folder.
func (h *house) open(least int, meter *meter.Meter) (loops loop.House, err error) {
	err = h.openDisks(max(least, h.forDisk(0).Loops()), func(k int, m *member) (err error) {
		rules := h.forProtocol(k, m.disk)
		rules.Tiers, err = h.tiers(k, m.folder)
		if err == nil {
			m.loop, err = loop.New(rules, m.disk, meter)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, m := range h.members {
		loops = append(loops, m.loop)
	}
	loops.Join()
	return loops, nil
}

// run has a group run each loop, and the tasks that look after its folder.
func (h *house) run(ctx context.Context, group *errgroup.Group, view *cluster.Cluster, peers *peer.Peers, server *serve.Server) {
	progress := &loop.ProgressLog{Loops: server.Loops, Placement: view, Log: h.Log}
	for k, m := range h.members {
		post := func(mail host.Mail) {
			for _, letter := range mail.Peers {
				peers.Send(k, letter.To, letter.Envelope)
			}
			server.Answer(mail.Answers)
		}
		group.Go(func() error { return m.failed(m.loop.Run(ctx, post)) })
		group.Go(func() error { return m.failed(m.loop.WatchDisk(ctx, progress, k >= h.Loops)) })
		group.Go(func() error { return m.failed(m.disk.Store.Watch(ctx)) })
		group.Go(func() error { return m.failed(m.disk.Scrub(ctx)) })
	}
}

// close closes the folders that are open.
func (h *house) close() error {
	return h.each(0, len(h.members), func(_ int, m *member) error {
		if m.disk == nil {
			return nil
		}
		return m.disk.Close(m.cause)
	})
}

// mend deals with the error that ended a start. It returns nil if the node can start again.
func mend(ctx context.Context, whole disk.Config, err error) error {
	if failure, ok := errors.AsType[loopFailure](err); ok {
		return failure.folder.Recover(ctx, failure.error)
	}
	return whole.Recover(ctx, err)
}
