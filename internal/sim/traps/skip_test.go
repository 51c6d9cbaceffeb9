package traps

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/catchup"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
	"noterelay.example/noterelay/internal/testnet/try"
)

func owes(n *sim.Node) bool { return n.Core.Archive().Owed > 0 }

func (s stage) untilOwing(owing bool, nodes ...*sim.Node) {
	s.t.Helper()
	for _, n := range nodes {
		s.Until(n.String()+" has the debts that it should", func() bool { return owes(n) == owing })
	}
}

// wipeAndSkip has a node vote again with none of the past. It gets none until the rule stops.
func (s stage) wipeAndSkip(n *sim.Node) *sim.Rule {
	s.t.Helper()
	mending := s.Hold(sim.Is[*wire.AskPast])
	n.Wipe()
	n.Archive.Files = sim.Files{}
	n.Start()
	s.untilVoting(n)
	s.want(owes(n), "it votes, and owes the past")
	return mending
}

// postdated saves a note from a clock that is an hour fast.
func (s stage) postdated(to format.Address) format.Note {
	note := s.NewNote(to, 0)
	ahead := format.NewNote(to, note.ID.Time().Add(time.Hour), nil)
	ahead.Sealed = note.Sealed
	ahead.Identify(s.Net)
	s.saved(s.Offer(s.N[0], ahead))
	return ahead
}

// allHot is a chain of which nothing is archived in the length of a test.
func allHot(t *testing.T) (past, []*sim.Node) {
	s, n := fiveWith(t, sim.Config{HotWindow: time.Hour})
	s.Run(3 * time.Second)
	return past{stage: s, owner: s.Writer()}, n
}

func (p past) extend(via *sim.Node, count int) {
	p.t.Helper()
	for range count {
		p.Commit(via, p.owner, p.owner.Next(nil))
	}
}

// consumeSome commits transitions that each consume a note.
func (p *past) consumeSome() {
	for range 8 {
		p.notes = append(p.notes, p.Save(p.N[0], p.owner.Address))
		p.Commit(p.N[0], p.owner, p.owner.Next(p.Fetch(p.N[0], p.owner.Client)))
	}
}

// need leaves only an owner and two others in touch, and keeps those from fetching what they missed until the rule stops.
func (p past) need(majority ...*sim.Node) *sim.Rule {
	p.Run(2 * time.Second)
	slowPages := p.noRepair()
	p.Heal()
	for _, n := range p.N {
		if !slices.Contains(majority, n) {
			p.Isolate(n)
		}
	}
	p.Run(2 * time.Second)
	return slowPages
}

// commitWith commits through the first of three nodes, with the votes of the other two however far behind they are.
func (p past) commitWith(majority ...*sim.Node) {
	p.t.Helper()
	slowPages := p.need(majority...)
	p.extend(majority[0], 1)
	p.Run(moment)
	slowPages.Stop()
}

func TestAReplicaThatOwesThePastVotesAndMissesNoDuplicate(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	archivesDown(true, n...)
	mending := p.wipeAndSkip(n[2])
	restart(n[2])
	each(crash, n[3], n[4])
	p.Run(2 * time.Second)
	p.Save(n[2], p.owner.Address)
	p.Commit(n[2], p.owner, p.owner.Next(p.Fetch(n[2], p.owner.Client)))

	archivesDown(false, n[2])
	again := p.twin(p.owner).Next(p.sendAgain(n[0], p.notes[0]))
	p.fails(p.owner.Submit(n[2], again), wire.NotReady)
	p.fails(p.owner.Call(n[2], &wire.Fetch{}), wire.NotReady)
	p.fails(p.lookUp(n[2], p.notes[0].ID), wire.NotReady)
	p.fails(p.readChain(n[2], 1), wire.NotReady)

	mending.Stop()
	archivesDown(false, n[1])
	p.untilOwing(false, n[2])
	p.fails(p.owner.Submit(n[2], again), wire.Spent)
	p.remembers(n[2])
}

func TestABaseHoldsTheIDsThatAreDatedInTheFuture(t *testing.T) {
	p, n := allHot(t)
	for range 4 { // more than any base has
		p.notes = append(p.notes, p.Save(n[0], p.owner.Address))
		p.Run(time.Second)
	}
	ahead := p.postdated(p.owner.Address)
	p.Isolate(n[2])
	p.Commit(n[0], p.owner, p.owner.Next(p.Fetch(n[0], p.owner.Client)))
	p.extend(n[0], 8)
	p.Hold(sim.Is[*wire.AskPast])
	p.commitWith(n[:3]...)
	restart(n[2])
	p.Run(time.Second)
	p.want(owes(n[2]), "it owes the past")
	p.want(scene.Reply[*wire.Fate](p.Scene, p.lookUp(n[2], ahead.ID)).Consumed, "the note is consumed")
	p.fails(p.lookUp(n[2], p.notes[0].ID), wire.NotReady)
	p.want(!scene.Reply[*wire.Fate](p.Scene, p.lookUp(n[2], p.Save(n[0], p.owner.Address).ID)).Consumed, "a new note is not")
}

// The replica has searched for the note, and found it unspent, before it misses its consumption.
func TestASkipEndsWhatEarlierSearchesFound(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	late := p.backdated(p.owner.Address)
	p.saved(p.Offer(n[0], late))
	p.waiting(n[3], p.owner, late)
	p.Isolate(n[3])
	p.Commit(n[0], p.owner, p.owner.Next(p.Fetch(n[0], p.owner.Client)))
	p.grow(p.owner, 8)
	p.Hold(sim.Is[*wire.AskPast])
	p.Heal()
	archivesDown(true, n[3]) // so that it prunes nothing
	p.untilOwing(true, n[3])
	p.fails(p.lookUp(n[3], late.ID), wire.NotReady)
}

func TestABaseHoldsTheBindingAndThePaymentsThatWait(t *testing.T) {
	p, n := allHot(t)
	desks := boundDesks(p.Scene, 2)
	p.owner = desks[0]
	p.Isolate(n[2])
	deliveries := p.Hold(sim.Is[*wire.Held])
	paid := pay(p.Scene, n[0], p.owner, desks[1].Address)
	p.extend(n[0], 8)
	mending := p.Hold(sim.Is[*wire.AskPast])
	p.commitWith(n[:3]...)
	p.want(owes(n[2]) && n[2].Durable.Keys(host.TableOutputs, 0) == 1, "it holds the payment")
	p.Heal()
	p.Claim(n[2], p.owner)
	p.extend(n[2], 1)
	deliveries.Stop()
	mending.Stop()
	p.Converge()
	p.waiting(n[2], desks[1], paid)
}

// The second kept note is in the mailbox while the replica has the base, and lacks the page that consumes it.
func TestASkipDeletesNoNoteThatIsToBeKept(t *testing.T) {
	try.Long(t)
	p, n := allHot(t)
	p.Save(n[0], p.owner.Address)
	p.postdated(p.owner.Address)
	runs := p.Fetch(n[0], p.owner.Client)
	p.Run(time.Second)
	p.Isolate(n[3])
	p.extend(n[0], 8)
	p.owner.Keep = &format.Keep{After: p.owner.Last.Number}
	p.Commit(n[0], p.owner, p.owner.Next(runs[:1]))
	p.extend(n[0], 140)
	p.Commit(n[0], p.owner, p.owner.Next(runs[1:]))
	later := p.Hold(sim.To(n[3]), func(packet sim.Packet) bool {
		page, is := packet.Body.(*wire.ChainState)
		return is && page.Base == nil
	})
	mending, slowPages := p.Hold(sim.Is[*wire.AskPast]), p.need(n[0], n[1], n[3])
	p.owner.Submit(n[0], p.owner.Next(nil))
	p.untilOwing(true, n[3])
	p.Run(ages)
	for _, rule := range []*sim.Rule{later, mending, slowPages} {
		rule.Stop()
	}
	p.Heal()
	p.Converge()
	page := scene.Reply[*wire.KeptPage](p.Scene, p.owner.Call(n[3], &wire.ReadKept{}))
	p.want(len(page.Parts) == 2, "a standby gets both kept notes")
}

// Of the three survivors, only one has the first transitions, and it never heard that they were committed.
func TestATailThatIsTheLastCopyOutlastsASkip(t *testing.T) {
	p, n := allHot(t)
	p.Isolate(n[3], n[4])
	news := p.Hold(sim.To(n[2]), func(packet sim.Packet) bool { return sim.Is[*wire.Commit](packet) || sim.Is[*wire.ChainState](packet) })
	p.extend(n[0], 8)
	p.want(n[2].Durable.Chain(p.owner.Address).Committed == 0, "the third has only a tail")
	n[2].Crash()
	news.Stop()
	mending := p.Hold(sim.Is[*wire.AskPast])
	p.commitWith(n[0], n[3], n[4])
	p.untilOwing(true, n[3], n[4])
	for _, late := range n[3:] { // so that their bases end past its tail
		p.Heal()
		p.Isolate(late)
		p.Run(3 * time.Second)
		p.extend(n[0], 8)
		p.commitWith(n[0], n[3], n[4])
	}
	p.Heal()
	each(crash, n[0], n[1])
	n[2].Start()
	p.Run(2 * time.Second)
	p.extend(n[3], 1)
	mending.Stop()
	p.untilOwing(false, n[2:]...)
	each(p.remembers, n[2:]...)
}

// No archive works, and none is needed for what is so recent.
func TestThreeSurvivorsThatAllSkippedMendEachOther(t *testing.T) {
	p, n := allHot(t)
	archivesDown(true, n...)
	mending := p.Hold(sim.Is[*wire.AskPast])
	p.Isolate(n[3], n[4])
	p.consumeSome()
	p.commitWith(n[0], n[3], n[4])
	p.extend(n[0], 8)
	p.commitWith(n[:3]...)
	p.extend(n[0], 8)
	p.commitWith(n[0], n[3], n[4])
	p.untilOwing(true, n[2:]...)
	each(crash, n[0], n[1])
	p.Heal()
	p.extend(n[2], 1)
	mending.Stop()
	p.untilOwing(false, n[2:]...)
	each(p.remembers, n[2:]...)
	late := p.backdated(p.owner.Address)
	p.saved(p.Offer(n[2], late))
	each(func(via *sim.Node) { p.waiting(via, p.owner, late) }, n[2:]...)
}

func TestWhatASkipLeavesBehindStaysUntilItIsArchived(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: hotWindow})
	w := s.Writer()
	archivesDown(true, n[3])
	s.grow(w, 2)
	s.Isolate(n[3])
	s.grow(w, 8)
	mending := s.Hold(sim.Is[*wire.AskPast])
	s.Heal()
	s.untilOwing(true, n[3])
	archivesDown(false, n[3])
	s.grow(w, 8)
	s.Run(3 * ages)
	s.want(n[3].Durable.Entry(w.Address, 1) != format.Hash{}, "it keeps what it had")
	mending.Stop()
	s.untilOwing(false, n[3])
	s.untilCold(w, 1)
}

func TestAShardMovesWithinOneArchiveWithNoCopy(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	p.grow(p.owner, 20) // enough packs for a level above them
	heir := p.Node(0, 1)
	heir.Archive = n[0].Archive
	p.Hold(func(packet sim.Packet) bool {
		m, is := packet.Body.(*wire.Past)
		return is && len(m.Entries) > 0
	})
	move(n[0], heir)
	p.untilVoting(heir)
	n[0].Erase(0)
	p.remembers(heir)
	p.want(heir.Core.Archive().Packs >= n[0].Core.Archive().Packs-1, "it lists the packs that it relies on")
}

func TestASourceServesUntilItsHeirOwesNothing(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	archivesDown(true, heir)
	move(n[0], heir)
	p.neverVotes(heir)
	p.remembers(n[0])
	archivesDown(false, heir)
	p.untilVoting(heir)
	p.remembers(heir)
}

func TestAnHeirThatOwesDoesNotWaitBehindASourceWithNoVote(t *testing.T) {
	p, n := withPast(t, sim.Config{Nodes: 2})
	heir := p.Node(0, 1)
	archivesDown(true, heir)
	move(n[0], heir)
	p.neverVotes(heir)
	n[0].Crash()
	n[0].PowerCut()
	n[0].Start()
	n[0].Place(0, catchup.Order{})
	p.untilVoting(heir)
	archivesDown(false, heir)
	p.untilOwing(false, heir)
	p.remembers(heir)
}

// One survivor crashed with a tail long ago. The other two have skipped all that would settle it.
func TestAnOldTailStopsNoChain(t *testing.T) {
	p, n := withPast(t, sim.Config{})
	n[3].Crash()
	p.Isolate(n[2])
	news := p.Hold(sim.To(n[4]), sim.Is[*wire.Commit])
	p.extend(n[0], 1)
	p.Run(moment)
	tail := n[4].Durable.Chain(p.owner.Address)
	p.want(tail.Tail.Number > tail.Committed, "it has a tail")
	n[4].Crash()
	news.Stop()
	p.Heal()
	p.grow(p.owner, 8)
	mending := p.Hold(sim.Is[*wire.AskPast])
	n[3].Start()
	p.untilOwing(true, n[3])
	p.wipeAndSkip(n[2]).Stop()
	each(crash, n[0], n[1])
	n[4].Start()
	p.Run(2 * time.Second)
	p.extend(n[2], 1)
	p.want(n[4].Durable.Entry(p.owner.Address, tail.Tail.Number) == tail.Tail.Hash, "the tail is set aside")
	each(start, n[0], n[1])
	mending.Stop()
	p.Converge()
	each(p.remembers, n...)
}

// The laggard's own tail was beaten, and the one peer that answers it has only what follows that number.
func TestATailThatIsSetAsideIsNotTakenForCommitted(t *testing.T) {
	p, n := allHot(t)
	mending := p.Hold(sim.Is[*wire.AskPast], func(packet sim.Packet) bool { return packet.To != n[3] })
	p.Isolate(n[3])
	p.extend(n[2], 1)
	p.strand(n[2], p.owner, p.twin(p.owner).Next(nil, p.Writer().Address))
	p.extend(n[0], 2)
	p.commitWith(n[0], n[1], n[3])
	p.consumeSome()
	p.commitWith(n[:3]...)
	p.untilOwing(true, n[2], n[3])
	p.Heal()
	p.Run(2 * ages)
	p.fails(p.readChain(n[2], 2), wire.NotReady)
	restart(n[2])
	mending.Stop()
	p.untilOwing(false, n[2])
	p.remembers(n[2])
}

func TestAReplicaThatIsNotNeededSkipsNothingHot(t *testing.T) {
	p, n := allHot(t)
	archivesDown(true, n...)
	p.Hold(sim.Is[*wire.AskPast])
	n[3].Crash()
	p.consumeSome()
	n[3].Start()
	p.Converge()
	p.remembers(n[3])
}

func TestAWipedReplicaNeedsNoArchiveForARecentNote(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: ages})
	p := past{stage: s, owner: s.Writer()}
	p.consumeSome()
	p.Run(2 * ages)
	p.untilCold(p.owner, 1)
	archivesDown(true, n...)
	late := p.NewNote(p.owner.Address, 0)
	p.Run(time.Second)
	p.consumeSome()
	p.Run(time.Second) // or their senders' clocks could put all those ids in the future
	p.wipeAndSkip(n[2])
	p.saved(p.Offer(n[0], late))
	p.waiting(n[2], p.owner, late)
	p.fails(p.lookUp(n[2], p.notes[0].ID), wire.NotReady)
}

func TestAGapThatNobodyFillsKeepsNoChainOutOfTheArchive(t *testing.T) {
	s, n := fiveWith(t, sim.Config{HotWindow: ages})
	p := past{stage: s, owner: s.Writer()}
	p.Isolate(n[2])
	p.consumeSome()
	mending := p.Hold(sim.Is[*wire.AskPast])
	p.commitWith(n[:3]...)
	after := p.owner.Last.Number
	p.Heal()
	p.extend(n[0], 8)
	p.Run(3 * ages)
	p.untilCold(p.owner, after)
	p.fails(p.lookUp(n[2], p.notes[0].ID), wire.NotReady)
	mending.Stop()
	p.untilOwing(false, n[2])
	p.remembers(n[2])
}

func TestANeededLaggardVotesWithoutThePastOrTheNotes(t *testing.T) {
	p, n := allHot(t)
	old := p.saveOnThree(n[2], p.owner)
	p.Save(n[2], p.owner.Address)
	p.extend(n[2], 400) // enough to count as lagging
	runs := p.Fetch(n[2], p.owner.Client)
	slowPages := p.need(n[1:4]...)

	pages, entries := 0, 0
	p.watch(func(packet sim.Packet) {
		if page, ok := packet.Body.(*wire.ChainState); ok && packet.To == n[3] {
			pages, entries = pages+1, entries+len(page.Entries)
		}
	})
	p.Commit(n[2], p.owner, p.owner.Next(runs[:1]))
	p.want(entries == 1, "it is sent only the head")
	p.Commit(n[2], p.owner, p.owner.Next(runs[1:]))
	p.want(pages == 1 && !n[3].Durable.Holds(old.ID), "its next vote needs no page, and no note")
	slowPages.Release()
	p.Heal()
	p.Converge()
}

func TestAGapWaitsForRoom(t *testing.T) {
	p, n := allHot(t)
	p.Isolate(n[2])
	p.consumeSome()
	mending := p.Hold(sim.Is[*wire.Past])
	p.commitWith(n[:3]...)
	p.Heal()
	p.setSpace(lane.Critical, n[2])
	mending.Release()
	p.Run(ages)
	p.want(owes(n[2]), "a full disk stores none of it")
	p.setSpace(lane.Roomy, n[2])
	p.untilOwing(false, n[2])
}
