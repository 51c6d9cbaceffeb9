package lane

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Each crash, reboot and move leaves lanes behind. One that holds no run is only a length, so it is called dead, and leaves memory.
// Its record stays. It is not sealed: a restored disk may bring more of it years later, and it then lives again.
//
// What a peer has told of the dead lanes shrinks to one fact: that it reaches them all. Until it has said that in
// its present epoch, they are all listed to it.

// lookPerLane spaces a shard's looks for lanes that have died, since each may read the disk.
const lookPerLane = 100 * time.Millisecond

type deadLanes struct {
	deadCount int
	dead      []format.Position // in the order of their names; read from the disk when needed, and otherwise nil
	nextDead  int               // in those, after the last that length found
	lookAt    time.Duration
}

// fewDead is how many drained lanes may as well stay. Those in use are drained too, between their notes.
func (sl *shardLanes) fewDead() int { return 2 * len(sl.Epochs()) }

func (sl *shardLanes) scan(visit func(format.Position)) {
	sl.disk.ScanAll(host.TableLane.Key(sl.ID), func(_, value []byte) {
		var p format.Position
		host.MustDecode(value, &p)
		visit(p)
	})
}

func (sl *shardLanes) readDead() []format.Position {
	if sl.dead == nil && sl.deadCount > 0 {
		sl.dead = make([]format.Position, 0, sl.deadCount)
		sl.scan(func(p format.Position) {
			if _, lives := sl.find(p.Lane); !lives {
				sl.dead = append(sl.dead, p)
			}
		})
	}
	return sl.dead
}

// length returns how much of a lane this replica holds, without bringing it to life.
func (sl *shardLanes) length(name format.Lane) (length uint64, isDead bool) {
	if i, found := sl.find(name); found {
		return sl.lanes[i].length, false
	}
	dead := sl.readDead()
	i, found := sl.nextDead, sl.nextDead < len(dead) && dead[sl.nextDead].Lane == name // peers list them in order
	if !found {
		i, found = slices.BinarySearchFunc(dead, name, byLane)
	}
	if !found {
		return 0, false
	}
	sl.nextDead = i + 1
	return dead[i].Seq, true
}

// revive takes a lane that is not in memory off the dead, and returns its length, or 0 if it is new.
func (sl *shardLanes) revive(name format.Lane) (length uint64) {
	if i, found := slices.BinarySearchFunc(sl.readDead(), name, byLane); found {
		length = sl.dead[i].Seq
		sl.dead, sl.deadCount = slices.Delete(sl.dead, i, i+1), sl.deadCount-1
	}
	return length
}

// reachesDead reports whether an operator is known to hold all of every dead lane.
func (sl *shardLanes) reachesDead(operator uint8) bool {
	told, _ := sl.told.Get(sl.Replica, operator)
	return sl.deadCount == 0 || told.allDead
}

// buryDead takes the lanes out of memory that are drained, and that every peer holds just as this replica does.
func (l *Lanes) buryDead(sl *shardLanes) {
	if l.h.Now < sl.lookAt {
		return
	}
	sl.dead, sl.lookAt = nil, l.h.Now+time.Second+time.Duration(len(sl.lanes))*lookPerLane
	if len(sl.lanes) <= sl.fewDead() {
		return
	}
	agreed := map[format.Position]int{}
	for _, told := range sl.told.Replies(sl.Replica) {
		for _, p := range told.lengths {
			agreed[p]++
		}
	}
	dying := map[format.Lane]bool{}
	for _, ln := range sl.lanes {
		if agreed[ln.end()] == len(sl.Epochs())-1 && ln.atRest() && l.boxes.Drained(sl.ID, ln.name) {
			dying[ln.name] = true
		}
	}
	if len(dying) <= sl.fewDead() {
		return
	}
	for operator := range l.h.Operators() {
		if told, counts := sl.told.Get(sl.Replica, operator); counts {
			told.allDead = sl.reachesDead(operator)
			told.lengths = slices.Clone(slices.DeleteFunc(told.lengths, func(p format.Position) bool { return dying[p.Lane] }))
			sl.told.Add(host.Source{NodeID: l.h.Home(operator, sl.ID), Epochs: sl.Epochs()}, told)
		}
	}
	sl.names = slices.Clone(slices.DeleteFunc(sl.names, func(name format.Lane) bool { return dying[name] }))
	sl.lanes = slices.Clone(slices.DeleteFunc(sl.lanes, func(ln *lane) bool { return dying[ln.name] }))
	sl.deadCount += len(dying)
}

// atRest reports whether a lane's record has all of it, and nothing else points to it.
func (ln *lane) atRest() bool {
	return ln.length > 0 && ln.saved == ln.length && ln.wanted <= ln.length && !ln.dirty && !ln.due && !ln.slot.Busy() && len(ln.early) == 0
}

// addDead takes lanes that are new to this replica, and drained.
func (l *Lanes) addDead(sl *shardLanes, ends []format.Position) {
	for i := range ends {
		sl.disk.Insert(host.TableLane.Key(sl.ID).Lane(ends[i].Lane), &ends[i])
	}
	sl.dead = append(sl.readDead(), ends...)
	sl.deadCount = len(sl.dead)
	slices.SortFunc(sl.dead, func(a, b format.Position) int { return byLane(a, b.Lane) })
	sl.told = host.Tally[told]{} // nobody has said that it reaches these
}

// Live counts the lanes that are in memory.
func (l *Lanes) Live() (lanes int) {
	for _, sl := range l.shards {
		if sl != nil {
			lanes += len(sl.lanes) + len(sl.dead)
		}
	}
	return lanes
}
