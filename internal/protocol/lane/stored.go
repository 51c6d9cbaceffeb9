package lane

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// A batch of payments makes hundreds of lanes one entry longer, and saving each length would be a
// key for each note. But the runs that a lane holds show its length just as well.
// So a lane's record may lag behind them, and is saved before one is removed.
const maxUnsaved = 32 // entries, which a start must read

func (l *Lanes) restore(sl *shardLanes) {
	var all, drained []format.Position
	sl.scan(func(p format.Position) { all = append(all, p) })
	for _, p := range all {
		if len(all) > sl.fewDead() && l.boxes.Drained(sl.ID, p.Lane) {
			drained = append(drained, p)
		} else {
			sl.lane(p.Lane).saved = p.Seq
		}
	}
	sl.dead, sl.deadCount = drained, len(drained)
	for _, ln := range sl.lanes {
		ln.length = l.boxes.LastFiled(sl.ID, format.Position{Lane: ln.name, Seq: ln.saved})
	}
}

// add stores the run that comes next in a lane.
func (l *Lanes) add(ln *lane, r *format.Run) {
	ln.length = r.Seq
	l.boxes.Add(r)
	l.h.Stir(ln.shard.Replica)
	l.repaired = l.repaired || len(l.unsigned) > 0 // a repeat may have overtaken its first copy
	if ln.saved == 0 || ln.length-ln.saved > maxUnsaved {
		l.grow(ln, r.Seq)
	}
}

// grow sets a lane's length, and has the round save it.
func (l *Lanes) grow(ln *lane, length uint64) {
	ln.length = length
	if !ln.dirty {
		ln.dirty = true
		l.h.Stir(ln.shard.Replica)
		l.dirty = append(l.dirty, ln)
	}
}

// onUnfile must come before a run is removed, or goes where a start does not look.
func (l *Lanes) onUnfile(shard format.Shard, p format.Position) {
	s := l.h.Shard(shard)
	if s == nil { // it is being erased
		return
	}
	ln := l.of(s).lane(p.Lane)
	if ln.saved < p.Seq {
		l.save(ln)
	}
}

func (l *Lanes) save(ln *lane) {
	end := ln.end()
	l.h.Disk.Save(host.TableLane.Key(ln.shard.ID).Lane(ln.name), &end)
	ln.saved = ln.length
}
