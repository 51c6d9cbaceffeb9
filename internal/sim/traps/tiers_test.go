package traps

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/protocol/pack"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

const hotWindow = time.Second

// A past is a chain whose first transitions, and the notes that they consumed, have left every store.
type past struct {
	stage
	owner *sim.Writer
	first *format.Transition
	notes []format.Note // the first is the oldest
}

func withPast(t *testing.T, cfg sim.Config) (past, []*sim.Node) {
	cfg.HotWindow = hotWindow
	s, n := fiveWith(t, cfg)
	p := past{stage: s, owner: s.Writer()}
	for i := range 8 {
		p.notes = append(p.notes, s.Save(n[0], p.owner.Address))
		next := p.owner.Next(s.Fetch(n[0], p.owner.Client))
		s.Commit(n[0], p.owner, next)
		if i == 0 {
			p.first = next
		}
		s.Run(hotWindow)
	}
	s.untilCold(p.owner, 1)
	return p, n
}

// untilCold waits until a transition has left the stores of all the operators' first nodes.
func (s stage) untilCold(w *sim.Writer, number uint64) {
	s.t.Helper()
	s.Run(ages)
	for _, n := range s.N {
		s.want(n.Durable.Entry(w.Address, number) == format.Hash{}, n.String()+" has dropped the transition")
	}
}

// grow commits transitions that do nothing, a window apart.
func (s stage) grow(w *sim.Writer, count int) {
	for range count {
		s.Commit(s.N[0], w, w.Next(nil))
		s.Run(hotWindow)
	}
}

func (p past) lookUp(n *sim.Node, id format.NoteID) *sim.Call {
	return p.owner.Call(n, &wire.Lookup{Mailbox: p.owner.Address, Note: id})
}

func (p past) readChain(n *sim.Node, from uint64) *sim.Call {
	return p.owner.Call(n, &wire.ReadChain{Partition: p.owner.Address, From: from, Changes: true})
}

// remembers checks that a node gives the whole chain, and knows every note to be consumed.
func (p past) remembers(n *sim.Node) {
	p.t.Helper()
	for from := uint64(1); from <= p.owner.Last.Number; {
		page := scene.Reply[*wire.History](p.Scene, p.readChain(n, from))
		p.want(page.Stretch.Headers[0].Number == from && slices.Equal(page.Changes[0], p.Oracle.Committed(p.owner.Address, from).Change), "the page begins where it was asked to")
		from = page.Stretch.Certificate.Number + 1
	}
	for _, note := range p.notes {
		p.want(scene.Reply[*wire.Fate](p.Scene, p.lookUp(n, note.ID)).Consumed, "an old note is consumed")
	}
}

// backdated returns a new note that claims to be older than all others.
func (s stage) backdated(to format.Address) format.Note {
	note := s.NewNote(to, 0)
	old := format.NewNote(to, note.ID.Time().Add(-time.Hour), nil)
	old.Sealed = note.Sealed
	old.Identify(s.Net)
	return old
}

// sendAgain saves a note, and returns its new run.
func (s stage) sendAgain(via *sim.Node, note format.Note) (runs []format.Run) {
	restart(via) // or it would remember the note's first place
	s.Run(time.Second)
	s.watch(func(p sim.Packet) {
		if m, ok := p.Body.(*wire.Append); ok && runs == nil && len(m.Runs) > 0 {
			runs = slices.Clone(m.Runs)
		}
	})
	s.saved(s.Offer(via, note))
	s.want(len(runs) == 1, "the note is in a lane again")
	return runs
}

func archivesDown(down bool, nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Archive.Down = down
	}
}

func TestHistoryLeavesTheStoreAndIsStillRead(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	keys := func() (count int) {
		for _, table := range []host.Table{host.TableTransition, host.TableWaypoint, host.TableSpent, host.TableForest} {
			count += n[0].Durable.Keys(table, 0)
		}
		return count
	}
	before := keys()
	for range 80 { // enough packs for two levels above them
		p.notes = append(p.notes, p.Save(n[0], p.owner.Address))
		p.Commit(n[0], p.owner, p.owner.Next(p.Fetch(n[0], p.owner.Client)))
		p.Run(2 * hotWindow)
	}
	p.Run(ages)
	p.want(keys() == before, "the store has not grown")
	each(restart, n...)
	for _, node := range n {
		p.remembers(node)
	}
	p.Commit(n[1], p.owner, p.first) // a repeat gets its certificate at any age
	p.Converge()
}

func TestANoteFromBeyondTheHorizonIsNotDeliveredAgain(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n...)
	p.sendAgain(n[1], p.notes[0])
	p.Run(ages)
	p.fails(p.owner.Call(n[2], &wire.Fetch{}), wire.NotReady)
	p.fails(p.lookUp(n[2], p.notes[0].ID), wire.NotReady)
	p.fails(p.readChain(n[2], 1), wire.NotReady)
	archivesDown(false, n[2])
	p.waiting(n[2], p.owner)
	archivesDown(false, n...)
	p.Converge() // which has every copy deleted
}

func TestAnOldNoteHoldsUpNoFreshOneWhileTheArchivesAreDown(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n...)
	p.sendAgain(n[1], p.notes[0])
	late := p.notes[3] // a new note, of a time that only the archive knows about
	late.Sealed = []byte("late")
	late.Identify(p.Net)
	p.saved(p.Offer(n[0], late))
	var cursor wire.Cursor
	gives := func(note format.Note) {
		t.Helper()
		page := scene.Reply[*wire.Page](p.Scene, p.owner.Call(n[2], &wire.Fetch{Cursor: cursor, Wait: true}))
		p.want(slices.Equal(ids(notesOf(page.Runs)), []format.NoteID{note.ID}), "the page has just that note")
		p.Commit(n[2], p.owner, p.owner.Next(page.Runs))
		cursor = page.Cursor
	}
	for range 2 {
		gives(p.Save(n[0], p.owner.Address))
		p.fails(p.owner.Call(n[2], &wire.Fetch{Cursor: cursor, Wait: true}), wire.NotReady)
	}
	archivesDown(false, n[2])
	gives(late)
}

func TestANoteFromBeyondTheHorizonIsNotConsumedAgain(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n...) // or the sweeps would delete the copy
	again := p.twin(p.owner).Next(p.sendAgain(n[0], p.notes[0]))
	p.fails(p.owner.Submit(n[0], again), wire.NotReady)
	archivesDown(false, n[0])
	p.fails(p.owner.Submit(n[0], again), wire.Spent)
}

func TestAnOldNoteNeedsOnlyTheArchiveOfTheOperatorThatIsCalled(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n[1:]...)
	late := p.backdated(p.owner.Address)
	p.saved(p.Offer(n[1], late))
	p.want(!scene.Reply[*wire.Fate](p.Scene, p.lookUp(n[0], late.ID)).Consumed, "it is not consumed yet")
	p.waiting(n[0], p.owner, late)
	p.Commit(n[0], p.owner, p.owner.Next(p.Fetch(n[0], p.owner.Client)))

	archivesDown(true, n[0])
	p.Save(n[1], p.owner.Address)
	p.Commit(n[1], p.owner, p.owner.Next(p.Fetch(n[1], p.owner.Client))) // a new note needs none
}

// The first answer, that the archive lacks the note, is out of date once its consumption has been archived.
func TestAnOldNoteThatIsConsumedLateIsConsumedOnce(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	late := p.backdated(p.owner.Address)
	p.saved(p.Offer(n[0], late))
	p.Commit(n[0], p.owner, p.owner.Next(p.Fetch(n[0], p.owner.Client)))
	p.grow(p.owner, 4)
	p.Run(ages)
	p.sendAgain(n[1], late)
	p.waiting(n[0], p.owner)
}

// Operator 1 archives only two transitions at a time, so its last one is not in a pack when it prunes.
func TestPruningKeepsAnOldIDThatIsNotArchivedYet(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archived := func() uint64 { _, archived := n[1].Durable.Tiers(p.owner.Address); return archived }
	for archived() < p.owner.Last.Number {
		p.grow(p.owner, 1)
		p.Run(ages)
	}
	p.Commit(n[0], p.owner, p.owner.Next(nil))
	p.Commit(n[0], p.owner, p.owner.Next(nil))
	late := p.backdated(p.owner.Address)
	p.saved(p.Offer(n[0], late))
	runs := p.Fetch(n[0], p.owner.Client)
	p.Until("those two are archived", func() bool { return archived() == p.owner.Last.Number })
	p.Commit(n[0], p.owner, p.owner.Next(runs))
	restart(n[1]) // which forgets its searches
	p.Run(ages)
	p.want(archived() < p.owner.Last.Number, "the last transition is only in the store")
	p.want(scene.Reply[*wire.Fate](p.Scene, p.lookUp(n[1], late.ID)).Consumed, "the note is consumed")
}

func TestABacklogAndTheFutureStayAboveTheHorizon(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: hotWindow})
	owner := s.Writer()
	waits := s.Save(n[0], owner.Address)
	ahead := format.NewNote(owner.Address, waits.ID.Time().Add(time.Hour), nil)
	ahead.Sealed = []byte("from a clock that is fast")
	ahead.Identify(s.Net)
	s.Run(2 * time.Second)
	s.saved(s.Offer(n[0], ahead))
	s.saved(s.Offer(n[0], s.backdated(owner.Address))) // so that no search could pass over its block
	for range 6 {
		s.Save(n[0], owner.Address)
		s.Commit(n[0], owner, owner.Next(s.Fetch(n[0], owner.Client)[1:]))
		s.Run(hotWindow)
	}
	s.untilCold(owner, 1)
	archivesDown(true, n...)
	restart(n[1]) // which forgets its searches
	s.Run(time.Second)
	s.waiting(n[1], owner, waits, s.Save(n[0], owner.Address))
	s.Commit(n[1], owner, owner.Next(s.Fetch(n[1], owner.Client)))
}

func TestNothingIsDroppedForAPackThatDoesNotReadBack(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: hotWindow})
	n[0].Archive.Garbles, n[1].Archive.Down = true, true
	n[0].SetSpace(lane.Low) // which drops at once what it has archived
	w := s.Writer()
	for range 6 {
		s.Commit(n[2], w, w.Next(nil))
		s.Run(hotWindow)
	}
	for _, node := range n[:2] {
		s.want(node.Durable.Entry(w.Address, 1) != format.Hash{} && node.Core.Archive().Trouble != nil, "it keeps its history, and says why")
		*node.Archive = sim.Archive{Files: node.Archive.Files}
	}
	s.untilCold(w, 1)
	s.Converge()
}

func TestAnArchiveThatHangsIsReported(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	n[0].Archive.Delay = 1000 * time.Hour
	p.fails(p.readChain(n[0], 1), wire.NotReady)
	p.Until("the node says so", func() bool { return errors.Is(n[0].Core.Archive().Trouble, host.ErrArchiveHung) })
	p.Commit(n[0], p.owner, p.owner.Next(nil))
}

func TestAnArchiveThatHasLostSomethingGetsItBack(t *testing.T) {
	for name, harm := range map[string]func(now, old sim.Files) sim.Files{
		"lost":     func(_, _ sim.Files) sim.Files { return sim.Files{} },
		"restored": func(_, old sim.Files) sim.Files { return old },
		"damaged": func(now, old sim.Files) sim.Files {
			now.Damage(old.Packs()[0], 0.5)
			return now
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, n := withPast(t, sim.Config{})
			old := maps.Clone(n[0].Archive.Files)
			p.grow(p.owner, 12)
			archivesDown(true, n[1:]...)
			n[0].Archive.Files = harm(n[0].Archive.Files, old)
			p.Run(ages)
			p.want(n[0].Core.Archive().Owed == 1 && votes(n[0]), "it owes the chain, and votes")
			restart(n[0])
			p.want(n[0].Core.Archive().Owed == 1, "a restart forgets no debt")
			p.grow(p.owner, 2)

			archivesDown(false, n[3]) // whose packs end at other numbers
			p.Until("it owes nothing", func() bool { return n[0].Core.Archive().Owed == 0 })
			archivesDown(true, n[3])
			p.remembers(n[0])
		})
	}
}

func TestWhatIsOwedIsNeitherDeniedNorDropped(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n[1:]...)
	*n[0].Archive = sim.Archive{Files: sim.Files{}, Full: true, Cramped: true} // so it can archive nothing again, and drops all that it may
	p.Run(ages)
	p.fails(p.lookUp(n[0], p.notes[0].ID), wire.NotReady)
	p.fails(p.readChain(n[0], 1), wire.NotReady)
	dropped, _ := n[0].Durable.Tiers(p.owner.Address)
	p.grow(p.owner, 6)
	after, _ := n[0].Durable.Tiers(p.owner.Address)
	p.want(after == dropped, "the store keeps what the archive has lost")

	n[0].Archive.Full, n[0].Archive.Cramped = false, false
	for range 6 {
		p.grow(p.owner, 1)
		for number := dropped + 1; number <= p.owner.Last.Number; number++ {
			_, given := p.Await(p.readChain(n[0], number)).(*wire.History)
			p.want(given, "the store keeps it until the archive has it again")
		}
	}
	p.fails(p.lookUp(n[0], p.notes[0].ID), wire.NotReady)
	p.fails(p.readChain(n[0], 1), wire.NotReady)
}

func TestAnArchiveThatWasOnlyAwayIsMendedWithNoPeer(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n[1:]...)
	files := n[0].Archive.Files
	n[0].Archive.Files = sim.Files{}
	p.Run(ages)
	maps.Copy(n[0].Archive.Files, files)
	p.Until("it owes nothing", func() bool { return n[0].Core.Archive().Owed == 0 })
	p.remembers(n[0])
}

func TestANodeWritesNothingToAnotherOperatorsArchive(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: hotWindow})
	s.Run(ages)
	n[1].Archive = n[0].Archive
	w := s.Writer()
	s.grow(w, 8)
	s.want(errors.Is(n[1].Core.Archive().Trouble, pack.ErrForeign), "it says whose the archive is")
	s.want(n[1].Core.Archive().Packs == 0 && n[1].Durable.Entry(w.Address, 1) != format.Hash{}, "it keeps its history")
}

func TestAWipedReplicaCatchesUpFromTheOneArchiveThatAnswers(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n[0], n[1], n[4])
	n[2].Wipe()
	n[2].Archive.Files = sim.Files{}
	n[2].Start()
	p.untilVoting(n[2])
	p.untilCold(p.owner, 1)
	p.remembers(n[2])
}

func TestAShardMovesWithItsArchivedHistory(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	p.Isolate(n[0], heir)
	move(n[0], heir)
	p.untilVoting(heir)
	n[0].Erase(0)
	n[0].Archive.Files = sim.Files{}
	p.Heal()
	p.Run(ages)
	p.want(n[0].Durable.Keys(host.TableForest, 0) == 0 && n[0].Core.Archive().Owed == 0, "the source keeps nothing, and owes nothing")
	p.remembers(heir)
}

func TestAMoveWaitsForRoomForItsHistory(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	heir.Archive.Cramped = true
	move(n[0], heir)
	p.Run(ages)
	p.want(heir.Core.Archive().Owed > 0 && votes(n[0]), "the history stays owed, and the source serves")
	p.remembers(n[0])
	heir.Archive.Cramped = false
	p.untilVoting(heir)
	p.remembers(heir)
}

func TestACrampedNodeSharesAndTiersButFetchesOnlyWhatFits(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	n[0].Archive.Cramped, heir.Archive = true, n[0].Archive
	earlier := p.owner.Last.Number
	p.grow(p.owner, 6)
	p.untilCold(p.owner, earlier+1)
	move(n[0], heir)
	p.untilVoting(heir)
	n[0].Erase(0)
	heir.Archive.Files = sim.Files{}
	p.Run(ages)
	p.want(heir.Core.Archive().NoRoom, "a voter fetches nothing into its reserve, and says so")
	p.cannotRead(heir)
	heir.Archive.Cramped = false
	p.Run(ages)
	p.want(heir.Core.Archive().Owed == 0, "a voter gets its history back")
	p.remembers(heir)
}

// A frozen replica has no epoch, and so cannot speak to other operators about its shard.
func TestAFrozenSourceThatLosesItsArchiveStillHandsOver(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	tickets := p.Hold(func(packet sim.Packet) bool {
		m, asks := packet.Body.(*wire.AskFeed)
		return asks && m.Ticket != 0
	})
	move(n[0], heir)
	p.Until("the heir shows its ticket", func() bool { return len(tickets.Held) > 0 })
	copied := p.owner.Last.Number
	p.grow(p.owner, 6)
	p.untilCold(p.owner, copied+1)
	pages := p.Hold(sim.Is[*wire.ChainState], sim.To(heir))
	tickets.Stop()
	p.Until("the source is frozen", func() bool { return !votes(n[0]) })
	n[0].Archive.Files = sim.Files{}
	pages.Stop()
	p.untilVoting(heir)
	p.remembers(heir)
}

// The others keep no certificate for the source's last transition, so each of their blocks goes past it.
func TestAFrozenSourceIsMendedFromBlocksThatPassItsHead(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	tickets := p.Hold(func(packet sim.Packet) bool {
		m, asks := packet.Body.(*wire.AskFeed)
		return asks && m.Ticket != 0
	})
	move(n[0], heir)
	p.Until("the heir shows its ticket", func() bool { return len(tickets.Held) > 0 })
	pages := p.Hold(sim.Is[*wire.ChainState], sim.To(heir))
	for range 3 {
		p.Commit(n[0], p.owner, p.owner.Next(nil))
	}
	p.Isolate(n[0], heir)
	p.Commit(n[1], p.owner, p.owner.Next(nil))
	tickets.Stop()
	p.Until("the source is frozen", func() bool { return !votes(n[0]) })
	p.Heal()
	p.untilCold(p.owner, p.owner.Last.Number-3)
	n[0].Archive.Files = sim.Files{}
	pages.Stop()
	p.untilVoting(heir)
	p.remembers(heir)
}

func TestKeptNotesAndBindingsStayInTheStore(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: hotWindow})
	desk := boundDesks(s.Scene, 2)[0]
	s.grow(desk, 2)
	kept := s.Save(n[0], desk.Address)
	desk.Keep = &format.Keep{After: desk.Last.Number}
	s.Commit(n[0], desk, desk.Next(s.Fetch(n[0], desk.Client)))
	s.grow(desk, 6)
	s.untilCold(desk, 2)
	archivesDown(true, n...)
	each(restart, n...)
	s.Claim(n[1], desk)
	page := scene.Reply[*wire.KeptPage](s.Scene, desk.Call(n[1], &wire.ReadKept{}))
	s.want(len(page.Parts) == 1 && page.Parts[0].Notes[0].ID == kept.ID, "a standby gets the kept note")
}

func TestARootCatchesUpFromBeyondTheHorizon(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: hotWindow})
	desks := boundDesks(s.Scene, 2)
	proposals := s.Hold(sim.Is[*wire.Propose])
	for i := range 8 {
		payer, payee := desks[i%2], desks[1-i%2]
		s.Commit(n[0], payer, payer.Next(s.Fetch(n[0], payer.Client), payee.Address))
		s.grow(payer, 1)
	}
	s.untilCold(desks[0], 3)
	proposals.Stop()
	s.Run(ages)
	s.want(s.Root(n[0], desks[0]).Height() == 18, "the root has every transition")
}

func TestAPaymentFromBeyondTheHorizonBouncesOnlyIfItWasNotConsumed(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: hotWindow})
	desks := boundDesks(s.Scene, 3)
	payer, leaver := desks[0], desks[2]
	receipts := s.Hold(sim.Is[*wire.Held])
	pay(s.Scene, n[0], payer, leaver.Address)
	s.Until("the fifth has the commit", func() bool { return n[4].Durable.Chain(payer.Address).Committed == 2 })
	n[4].Crash() // before it hears of the delivery
	s.N = n[:4]
	receipts.Release()
	s.Run(2 * time.Second)
	direct := s.Save(n[0], leaver.Address)
	s.Run(2 * time.Second)
	s.Save(n[0], leaver.Address)
	s.Commit(n[0], leaver, leaver.Next(s.Fetch(n[0], leaver.Client)))
	s.grow(leaver, 6)
	s.untilCold(leaver, 2)
	succeed(s.Scene, leaver.Account, leaver, desks[1], desks...)

	archivesDown(true, n...)
	s.Hold(sim.Is[*wire.Delivered])
	catchUp := s.Hold(sim.Is[*wire.ChainState], sim.To(n[4]))
	n[4].Start() // and delivers the payment again
	s.Run(ages)
	s.want(n[1].Durable.Holds(s.Oracle.Committed(payer.Address, 2).Outputs[0].ID), "the payment is in the closed mailbox")
	s.fails(s.Offer(n[1], direct), wire.NotReady)
	archivesDown(false, n...)
	catchUp.Stop()
	expectBounces(t, s.Scene, payer, format.Hash{})

	afterSearch := func(note format.Note) *sim.Call {
		s.fails(s.Offer(n[1], note), wire.NotReady)
		s.Run(moment)
		return s.Offer(n[1], note)
	}
	s.fails(afterSearch(s.backdated(leaver.Address)), wire.Closed)
	for _, node := range n { // each signer must know that it is a repeat
		s.Await(s.Offer(node, direct))
	}
	s.Run(ages)
	s.saved(s.Offer(n[1], direct))
}

func TestABounceGoesOnToTheHeirWithASaltFromTheArchive(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: hotWindow})
	ours, theirs := boundDesks(s.Scene, 3), boundDesks(s.Scene, 3)
	payer, heir, payee := ours[0], ours[1], theirs[0]
	paid := pay(s.Scene, n[0], payer, payee.Address)
	salt := s.Oracle.Committed(payer.Address, 2).Public().Salt
	s.grow(payer, 6)
	succeed(s.Scene, payer.Account, payer, heir, ours...)
	s.untilCold(payer, 2)
	succeed(s.Scene, payee.Account, payee, theirs[1], theirs...)
	s.Run(ages)
	notes := notesOf(s.Fetch(n[0], heir.Client))
	s.want(len(ids(notes)) == 1, "the heir has one note")
	held, with, err := notes[0].Bounced()
	s.want(err == nil && held.ID == paid.ID && with == salt, "it is the payment, with its salt")
}
