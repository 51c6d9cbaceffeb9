package traps

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// datedLike returns a new note with the date of one that has been archived.
func (p past) datedLike(old format.Note) format.Note {
	old.Sealed = p.NewNote(old.To, 0).Sealed
	old.Identify(p.Net)
	return old
}

// unjudged returns a new note that a node, whose archive is down, cannot tell from a spent one.
func (p past) unjudged(n *sim.Node) format.Note {
	for _, old := range slices.Repeat(p.notes, 256) { // only an id that falls between two of one block will do
		note := p.datedLike(old)
		if _, failed := p.Await(p.lookUp(n, note.ID)).(*wire.Problem); failed {
			return note
		}
	}
	p.t.Fatal("no note needs the archive")
	return format.Note{}
}

func slowArchives(delay time.Duration, nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Archive.Delay = delay
	}
}

func (p past) follow(n *sim.Node, cursor *wire.Cursor) *wire.Page {
	page := scene.Reply[*wire.Page](p.Scene, p.owner.Call(n, &wire.Fetch{Cursor: *cursor, Wait: true}))
	*cursor = page.Cursor
	return page
}

func TestBackdatedNotesDelayNoFreshOne(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	slowArchives(1500*time.Millisecond, n...)
	var cursor wire.Cursor
	for _, old := range p.notes {
		p.saved(p.Offer(n[1], p.datedLike(old)))
		fresh, began := p.Save(n[0], p.owner.Address), p.Now
		for given := false; !given; {
			runs := p.follow(n[0], &cursor).Runs
			given = slices.Contains(ids(notesOf(runs)), fresh.ID)
			p.Commit(n[0], p.owner, p.owner.Next(runs))
		}
		p.want(p.Now-began < 100*time.Millisecond, "the fresh note waits for no archive")
	}
}

func TestALateNoteIsConsumedWithoutASecondSearch(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n[0]) // which owns the term
	p.saved(p.Offer(n[1], p.unjudged(n[0])))
	runs := p.follow(n[2], new(wire.Cursor)).Runs
	p.want(len(runs) == 1, "the note is given")
	p.Commit(n[0], p.owner, p.owner.Next(runs))
}

// The oracle judges every page, and the end of every pass.
func TestAFollowerGetsEveryLateNoteAndNoSpentOne(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p, n := withPast(t, sim.Config{Seed: seed})
			slowArchives(time.Second, n...)
			p.sendAgain(n[1], p.notes[0])
			var cursor wire.Cursor
			waiting, consumedBy := map[format.NoteID]bool{}, map[format.NoteID]uint64{}
			for round := 0; round < 40 || len(waiting) > 0; round++ {
				p.want(round < 400, "every note is given")
				if round < 40 {
					notes := []format.Note{p.datedLike(p.notes[p.Rand.IntN(4)]), p.NewNote(p.owner.Address, 0)}[:1+p.Rand.IntN(2)]
					p.saved(p.Offer(n[p.Rand.IntN(5)], notes...))
					for _, note := range notes {
						waiting[note.ID] = true
					}
				}
				fetch := &wire.Fetch{Cursor: cursor, Wait: p.Chance(0.9), MaxBytes: uint32(p.Rand.IntN(2))}
				page := scene.Reply[*wire.Page](p.Scene, p.owner.Call(n[2], fetch))
				cursor = page.Cursor
				var runs []format.Run
				for _, run := range page.Runs { // a page knows the chain only up to its number
					run.Notes = slices.DeleteFunc(slices.Clone(run.Notes), func(note format.Note) bool { return consumedBy[note.ID] > page.Number })
					if len(run.Notes) > 0 {
						runs = append(runs, run)
					}
				}
				next := p.owner.Next(runs)
				p.Commit(n[0], p.owner, next)
				for _, note := range notesOf(runs) {
					delete(waiting, note.ID)
					consumedBy[note.ID] = next.Number
				}
			}
		})
	}
}

func TestAPassThatHasLeftANoteOutDoesNotEnd(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n...)
	late := p.unjudged(n[2])
	p.saved(p.Offer(n[0], late))
	p.Save(n[0], p.owner.Address)
	page := scene.Reply[*wire.Page](p.Scene, p.owner.Call(n[2], &wire.Fetch{}))
	p.want(page.More && len(page.Runs) == 1, "the page has the fresh note, and is not the last")
	archivesDown(false, n[2])
	var given []format.Run
	for page.More {
		page = p.follow(n[2], &page.Cursor)
		given = append(given, page.Runs...)
	}
	p.want(slices.Contains(ids(notesOf(given)), late.ID), "a follower goes back for the old one")
}

func TestAGlanceWaitsForNoArchive(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n...)
	p.saved(p.Offer(n[0], p.unjudged(n[2])))
	sees := func() bool {
		return len(scene.Reply[*wire.Page](p.Scene, p.owner.Call(n[2], &wire.Fetch{MaxBytes: wire.Glance})).Runs) > 0
	}
	p.want(!sees(), "it passes over the old note")
	archivesDown(false, n[2])
	p.Run(ages)
	p.want(sees(), "it sees the note once a sweep has judged it")
}

func TestManyOldNotesTakeFewSearches(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	for range 100 { // so that no sweep reaches the old ones
		p.Save(n[0], p.owner.Address)
	}
	for range 500 {
		p.saved(p.Offer(n[0], p.backdated(p.owner.Address)))
	}
	pages := 1
	for cursor := new(wire.Cursor); p.follow(n[0], cursor).More; {
		pages++
	}
	p.want(pages < 12, "the searches grow")
}
