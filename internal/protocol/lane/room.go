package lane

import (
	"time"

	"noterelay.example/noterelay/internal/protocol/host"
)

// Space says how much room the disk has left.
type Space uint8

// The levels of Space. Transitions that free room go on at all of them.
const (
	Roomy     Space = iota
	Low             // admit no notes
	Critical        // the floor: store only what frees room, or what a recipient cannot consume without
	Exhausted       // store no notes at all
)

// readerWaits is how long after a read its lanes are fetched onto a full disk. A reader that is held up asks far more often.
const readerWaits = time.Second

// Takes reports whether this replica takes on writes that add to the disks. The others must store them too.
func (l *Lanes) Takes(s *host.Replica) bool { return l.Space == Roomy && l.h.MajorityHasRoom(s) }

// Spared reports whether this disk is full, and a majority can go on without it.
func (l *Lanes) Spared(s *host.Replica) bool { return l.Space >= Critical && l.h.MajorityHasRoom(s) }

// Frugal reports whether a replica fetches only what is waited for. One whose vote is needed must finish its catch-up.
func (l *Lanes) Frugal(s *host.Replica) bool {
	return l.Space >= Critical && s.Current() || l.Spared(s)
}

// SetSpace says how much room the disk has left.
func (l *Lanes) SetSpace(space Space) {
	l.Space, l.h.Full = space, space >= Critical
	if !l.h.Full {
		l.leftOut = nil
	}
}

// LeaveOut notes that a replica lacks something for want of room.
func (l *Lanes) LeaveOut(s *host.Replica) { l.leftOut.Add(s.ID) }

// StaysBehind reports whether a replica will not fetch what a call would wait for, so that the caller must go elsewhere.
func (l *Lanes) StaysBehind(s *host.Replica) bool { return l.leftOut.Has(s.ID) && l.Spared(s) }

// noteReader is for each survey that a read waits for.
func (l *Lanes) noteReader(sl *shardLanes) { sl.readUntil = l.h.Now + readerWaits }

// fetches reports whether there is room for the entries that a replica lacks. A note is served only
// once a majority holds it, so a full disk that a majority needs gives up some of its reserve.
func (l *Lanes) fetches(sl *shardLanes) bool {
	awaited := l.h.Now < sl.readUntil && !l.Spared(sl.Replica)
	return l.Space < Exhausted && (awaited || !l.Frugal(sl.Replica))
}

// StoresPage reports whether there is room for a page of a lane. Many were asked for at once, when there may have been more.
// One that is dropped is asked for again.
func (l *Lanes) StoresPage(s *host.Replica) bool { return !l.boxes.Crowded() && l.fetches(l.of(s)) }
