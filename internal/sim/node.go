package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/protocol/pack"
	"noterelay.example/noterelay/internal/sim/disk"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// A Node is one machine, or one of its loops. Its orders, its view of placement and its disk's space outlast a restart.
type Node struct {
	WrongBy time.Duration // how far its wall clock is ahead

	ID      wire.NodeID
	Core    *protocol.Core  // nil while the node is down
	Durable *oracle.Replica // reads what a crash would leave
	Archive *Archive

	DurableCounter bool // its write counter outlasts a PowerCut
	Written        int  // bytes, to the disk of its Hardware

	w        *World
	place    int // in World.nodes
	key      format.Key
	net      *format.Network                  // with the handovers that it knows of
	file     format.Handovers                 // those in its network file, which outlast its disk
	imaged   map[*disk.Image]format.Handovers // those that each snapshot of its data folder holds
	disk     disk.Disk
	counter  *wire.DiskStamp
	rebooted bool // since its durable counter last heard
	swapped  bool // the disk was wiped or rolled back since the write counter last heard
	orders   []catchup.Order
	homes    [][]uint32
	space    lane.Space
	links    []link    // to each node
	hardware *Hardware // or nil, if work is free

	everArchived Files // as each was written
	process
}

// process is what a crash ends.
type process struct {
	life     uint64
	epoch    time.Duration // the world's time at which the node's clock read zero
	timer    time.Duration // when the next Advance is scheduled, or 0
	busy     bool          // a round is open
	paused   bool
	stopping bool
	backlog  []func()
	stalled  bool
	fsync    func() // that waits for the stall to end
	trap     func(Point) bool
	machine  *machine // if it has Hardware
	rest     rest
	doorway  *doorway // once a wallet has visited

	sendingAhead bool // that is scheduled
}

func (w *World) newNode(place int, key format.Key) *Node {
	n := &Node{
		ID: wire.NodeID{Operator: uint8(place / w.Nodes), Index: w.number(uint8(place/w.Nodes), place%w.Nodes)}, w: w, place: place, key: key,
		orders: make([]catchup.Order, w.Shards), links: make([]link, w.Operators*w.Nodes),
	}
	n.imaged = map[*disk.Image]format.Handovers{}
	n.readFile()
	n.Durable = w.Oracle.Watch(n.ID, &n.disk.Durable)
	n.Archive, n.everArchived = &Archive{Files: Files{}}, Files{}
	n.Durable.Archive, n.Durable.EverArchived = func() pack.Bucket { return n.Archive.Files }, n.everArchived
	for operator := range uint8(w.Operators) {
		homes := make([]uint32, w.Shards)
		for shard := range homes {
			homes[shard] = w.number(operator, shard%w.Nodes)
			n.orders[shard].Hold = shard%w.Nodes == place%w.Nodes
		}
		n.homes = append(n.homes, homes)
	}
	return n
}

func (n *Node) String() string { return fmt.Sprintf("n%d.%d", n.ID.Operator, n.place%n.w.Nodes) }

// Key returns the key of the node's operator.
func (n *Node) Key() format.Key { return n.key }

// indexBytes differ between the operators, so that in every world some never write a sheet, and some often or always do.
var indexBytes = [...]int{0, 4 << 10, 1}

func (n *Node) config() protocol.Config {
	return protocol.Config{
		Wall:    func() time.Time { return dawn.Add(n.w.Now + n.WrongBy) },
		Network: n.net, Key: n.key, Self: n.ID, Disk: &n.disk, WriteCounter: n.counter, MailboxQuota: n.w.Quota, KeptLimit: n.w.KeptLimit,
		Rand: rand.New(rand.NewPCG(n.w.Rand.Uint64(), 2)), IndexBytes: indexBytes[int(n.ID.Operator)%len(indexBytes)], Tiers: n.tiers(),
	}
}

// diskIsBound has every other operator write its notes straight to segments, every other second. Hardware would not charge for those.
func (n *Node) diskIsBound() bool {
	return n.hardware == nil && n.ID.Operator%2 == 1 && n.w.Now/time.Second%2 == 0
}

func (n *Node) found() {
	var shards []format.Shard
	for shard, order := range n.orders {
		if order.Hold {
			shards = append(shards, format.Shard(shard))
		}
	}
	round, err := protocol.Found(n.config(), shards)
	if err != nil {
		panic(err)
	}
	n.disk.Close()
	n.Durable.Wrote(n.disk.Sync())
	n.counter = &round.Stamp
}

// Start starts a node that is down.
func (n *Node) Start() { n.start(false) }

// StartTrusted is Start with the administrator's statement that the disk is current.
func (n *Node) StartTrusted() { n.start(true) }

func (n *Node) start(trusted bool) {
	for _, mate := range n.Mates() {
		mate.startLoop(trusted)
	}
}

func (n *Node) startLoop(trusted bool) {
	if n.Up() {
		return
	}
	n.w.Guard(func() {
		n.disk.BindWhile(n.diskIsBound)
		cfg := n.config()
		cfg.DiskIsCurrent, cfg.Rebooted = trusted, n.rebooted
		core, err := protocol.Start(cfg)
		if err != nil {
			panic(err)
		}
		n.Core, n.epoch = core, n.w.Now
		n.stir()
		n.note("start " + kindNames[core.Verdict])
		if core.Verdict != wire.Current && n.HasCounter() && !n.swapped {
			oracle.Fail("false alarm", "node %v distrusts a disk that lost nothing", n)
		}
		core.SetSpace(n.space)
		core.OnRewrite(n.w.Oracle.Rewritten)
		if core.Verdict == wire.Current && !n.rebooted {
			n.Durable.Believed()
		}
		for operator, homes := range n.homes {
			core.SetHomes(uint8(operator), homes)
		}
		for shard, order := range n.orders {
			core.Place(format.Shard(shard), order)
		}
		n.pump()
	})
}

// Up reports whether the process exists. It may be paused.
func (n *Node) Up() bool { return n.Core != nil }

// Replica returns the running process's replica of a shard, or nil.
func (n *Node) Replica(id format.Shard) *host.Replica {
	if !n.Up() {
		return nil
	}
	return n.Core.Shard(id)
}

// Voting reports whether the node is up, and current in every shard that it is ordered to hold.
func (n *Node) Voting() bool {
	if !n.Up() {
		return false
	}
	current, wanted := n.Core.Progress()
	return current == wanted
}

// Place gives the node an order for a shard.
func (n *Node) Place(shard format.Shard, order catchup.Order) {
	n.orders[shard] = order
	n.tell(func() { n.Core.Place(shard, order) })
}

// Erase has the node delete its replica of a shard, unless it is down or current in it.
func (n *Node) Erase(shard format.Shard) {
	n.orders[shard] = catchup.Order{}
	n.tell(func() { n.Core.Erase(shard) })
}

// Outrank tells the node of a sibling's epoch, as its operator's gossip would.
func (n *Node) Outrank(shard format.Shard, epoch format.Epoch) {
	n.tell(func() { n.Core.Outrank(shard, epoch) })
}

// SetHome changes the node's view of where an operator keeps a shard.
func (n *Node) SetHome(shard format.Shard, home wire.NodeID) {
	homes := slices.Clone(n.homes[home.Operator])
	homes[shard] = home.Index
	n.homes[home.Operator] = homes
	n.tell(func() { n.Core.SetHomes(home.Operator, homes) })
}

// SetSpace says how much room the disk has left.
func (n *Node) SetSpace(space lane.Space) {
	n.space = space
	n.tell(func() { n.Core.SetSpace(space) })
}

// Steer lends step the running Core, as an input of its own. Unlike Place, nothing of it outlasts a restart.
func (n *Node) Steer(step func(*protocol.Core)) { n.tell(func() { step(n.Core) }) }

// tell is input from a script, which runs outside the world's own steps.
func (n *Node) tell(step func()) { n.w.Guard(func() { n.input(step) }) }

// input runs a step of the process: now, or when its pause ends, or never if it is down.
func (n *Node) input(step func()) {
	switch {
	case !n.Up():
	case n.paused:
		n.backlog = append(n.backlog, step)
	default:
		if n.machine == nil || !n.machine.turning { // a real turn is not interrupted, so its timers are as late as it is long
			n.Core.Advance(n.w.Now - n.epoch)
		}
		step()
		if n.Up() {
			n.pump()
		}
	}
}

// after schedules a step that a crash cancels.
func (n *Node) after(d time.Duration, step func()) {
	life := n.life
	n.w.After(d, func() {
		if n.life == life {
			step()
		}
	})
}

// pump does what the owner of a Core must, after each input. With Hardware the real turn does
// that. Without, each duty comes at a random time, which covers any turn that could be written.
func (n *Node) pump() {
	if n.machine == nil && n.hardware != nil && !n.busy {
		n.machine = n.newMachine()
	}
	if n.machine != nil {
		n.machine.Wake()
		return
	}
	n.checkRest()
	n.postUrgent()
	n.sendAheadSoon()
	if !n.busy && n.Core.Pending() {
		n.busy = true
		n.after(time.Microsecond+n.w.Within(n.w.Weather.Gather), func() { n.input(n.closeRound) })
	}
	if at := max(n.Core.NextTimer()+n.epoch, n.w.Now+1); n.timer == 0 || at < n.timer {
		n.timer = at
		n.after(at-n.w.Now, func() {
			if n.timer == at {
				n.timer = 0
				n.input(func() {})
			}
		})
	}
}

func (n *Node) closeRound() {
	round := n.Core.Close()
	n.disk.Close()
	n.postUrgent()
	n.save(round, func() {
		n.busy = false
		n.Core.Synced()
	})
}

// save makes a closed round durable, sends its mail, and calls saved.
func (n *Node) save(round host.Round, saved func()) {
	sealed := n.seal(round.Mail)
	finish := func() {
		if round.Wrote {
			n.counter, n.swapped, n.rebooted = &round.Stamp, false, false
			if n.trips(AfterCounter) {
				return
			}
		}
		n.checkSeal(round.Mail, sealed)
		n.post(round.Mail)
		saved()
	}
	if !round.Wrote {
		finish()
		return
	}
	if n.trips(BeforeFsync) {
		return
	}
	fsync := func() {
		n.sync()
		if !n.trips(AfterFsync) {
			n.arrive(finish)
		}
	}
	n.after(n.w.Weather.Fsync.draw(n.w)+n.writing(), func() {
		if n.stalled {
			n.fsync = fsync
		} else {
			fsync()
		}
	})
}

func (n *Node) sync() {
	before := n.kinds()
	n.Durable.Wrote(n.disk.Sync())
	n.noteKinds(before)
}

// BytesRead is how much the node has read from its tables since it started.
func (n *Node) BytesRead() int { return n.disk.Read }
