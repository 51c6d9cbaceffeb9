package lane

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/mailbox"
)

// A peer that seems ahead has usually just got an Append that is on its way here too.
const (
	pullDelay        = 20 * time.Millisecond
	longestPullDelay = time.Second
)

// A busy lane can grow by more than a page in a long round trip. So a replica that has just had a page
// asks for a series. Any other question gets a single page, so that a slow queue is not filled with copies.
const seriesPages = 8

// A lane is asked so often of a peer that has not sent any page lately, and then of the next.
const questionsToOnePeer = 4

// maxPulls is how many lanes are asked for at once. Their pages are paced by credit.
const maxPulls = 1024

// gossip surveys a peer that is not known to hold exactly what this replica does.
func (l *Lanes) gossip(s *host.Replica, home wire.NodeID) {
	sl := l.of(s)
	l.buryDead(sl)
	if !sl.reachesDead(home.Operator) && !l.h.Reach(home) { // to list them reads the disk
		return
	}
	if lengths, differs := sl.unlike(home.Operator); differs && l.h.Reach(home) {
		l.h.SendShard(s, home, &wire.Survey{Lengths: wire.Lengths{Lanes: lengths}})
	}
}

// OnSurvey answers with this replica's lengths.
func (l *Lanes) OnSurvey(from host.Source, m *wire.Survey) {
	if m.Nonce != 0 {
		l.noteReader(l.of(from.Shard))
	}
	l.compare(from, m.Lanes)
	l.h.SendShard(from.Shard, from.NodeID, &wire.Lengths{Nonce: m.Nonce, Lanes: l.of(from.Shard).answer(from.Operator, m.Lanes)})
}

// OnLengths takes the answer to a survey.
func (l *Lanes) OnLengths(from host.Source, m *wire.Lengths) {
	l.compare(from, m.Lanes)
	if p := l.surveys.Get(from.Shard, m.Nonce); p != nil {
		if p.Missing(from.Shard)(from.Operator) { // a later answer would only move the goal
			p.Add(from, m.Lanes)
		}
		l.checkBarriers(l.of(from.Shard))
	}
}

func (l *Lanes) compare(from host.Source, lengths []format.Position) {
	l.of(from.Shard).hear(from, lengths)
	if !l.h.Unhurried(from.Shard, from.NodeID) {
		l.Want(from.Shard, from.NodeID, lengths...)
	}
}

// Want fetches the entries up to these positions from a node that holds them.
// If the node fails first, the caller must ask again.
func (l *Lanes) Want(s *host.Replica, from wire.NodeID, positions ...format.Position) {
	sl := l.of(s)
	for _, p := range positions {
		if length, _ := sl.length(p.Lane); p.Seq <= length {
			continue
		}
		ln := sl.lane(p.Lane)
		if ln.slot.Busy() || ln.due {
			continue
		}
		ln.wanted, ln.source, ln.due = p.Seq, from, true
		l.pullSoon(ln, l.h.Now)
	}
}

// pullSoon fetches what a lane lacks, once nothing that its writer sent before a time can still be on its way.
func (l *Lanes) pullSoon(ln *lane, since time.Duration) {
	l.h.After(pullDelay, func() {
		if ln.length < ln.wanted && l.h.Now-since < longestPullDelay && l.mayStillCome(ln, since) {
			l.pullSoon(ln, since)
			return
		}
		ln.due = false
		if ln.length < ln.wanted {
			l.pullPages(ln, 1)
		}
	})
}

func (l *Lanes) mayStillCome(ln *lane, since time.Duration) bool {
	s, writer := ln.shard.Replica, ln.name.Operator
	return s.Current() && writer < l.h.Operators() && ln.epoch == s.Epochs()[writer] && l.h.Behind(l.h.Home(writer, s.ID), since)
}

func (l *Lanes) pullPages(ln *lane, pages int) {
	l.pulls.Ask(&ln.slot, func() bool {
		if ln.length >= ln.wanted || ln.storing {
			return false
		}
		if !l.fetches(ln.shard) {
			l.LeaveOut(ln.shard.Replica)
			return false
		}
		source := l.sourceOf(ln)
		if !l.h.ReachForPages(ln.shard.Replica, source) {
			return false
		}
		if !l.h.SendsPages(source) { // otherwise the question may only be in a long queue
			ln.unanswered++
		}
		ln.asked = &source
		l.h.SendShard(ln.shard.Replica, source, &wire.AskRuns{After: ln.end(), Through: ln.gapEnd(), Further: uint8(pages - 1)})
		return true
	})
}

// sourceOf returns whom to ask for a lane. A node that lacks many shares them among its prompt peers, or the
// busiest writers would also do all the reading for it. A repeated question goes to the same peer, which drops it if the first still waits.
// But a peer may live and never answer, so after several the next has its turn.
func (l *Lanes) sourceOf(ln *lane) wire.NodeID {
	s := ln.shard.Replica
	if ln.asked != nil && l.h.SendsPages(*ln.asked) && l.h.Lagging() {
		return *ln.asked
	}
	passedOver := ln.unanswered / questionsToOnePeer
	suffices := ln.scarce || s.Current() && !l.h.Lagging() || l.h.IsApart(ln.source)
	if passedOver == 0 && suffices || !l.h.Others(ln.source.Operator) {
		return ln.source
	}
	if prompt := l.h.Prompt(s); len(prompt) > 0 {
		return prompt[(uint64(s.ID)+uint64(ln.name.Operator)+uint64(ln.name.Epoch)+passedOver)%uint64(len(prompt))]
	}
	return ln.source
}

type pageAsked struct {
	by    wire.NodeID
	shard *host.Replica
	after format.Position
}

// OnAskRuns serves pages of a lane, behind live traffic.
func (l *Lanes) OnAskRuns(from host.Source, m *wire.AskRuns) {
	warm := func() {
		if !from.Shard.Erased() {
			l.boxes.WarmLane(from.Shard.ID, m.After)
		}
	}
	l.h.ServeWarmed(from.NodeID, pageAsked{from.NodeID, from.Shard, m.After}, warm, func() (cost int) {
		s := from.Shard
		if s.Erased() {
			return 0
		}
		page := &wire.Runs{After: m.After}
		page.Through, _ = l.of(s).length(m.After.Lane)
		if m.Through != 0 {
			page.Through = min(page.Through, m.Through)
		}
		l.boxes.ScanLane(s.ID, m.After, func(r *mailbox.Stored) bool {
			if r.Seq > page.Through {
				return false
			}
			if cost >= l.h.PageSize(from.NodeID) {
				page.Through, page.More = r.Seq-1, m.Further > 0 && l.h.KeepsUp(from.NodeID)
				return false
			}
			page.Runs = append(page.Runs, r.Run)
			cost += host.NoteCost + r.Size()
			return true
		})
		l.h.SendShard(s, from.NodeID, page)
		if page.More {
			l.OnAskRuns(from, &wire.AskRuns{After: format.Position{Lane: m.After.Lane, Seq: page.Through}, Through: m.Through, Further: m.Further - 1})
		}
		return cost
	})
}

// OnRuns merges a page of a lane.
func (l *Lanes) OnRuns(from host.Source, m *wire.Runs) {
	ln := l.of(from.Shard).lane(m.After.Lane)
	l.h.TookPage(from.NodeID)
	ln.asked = nil
	grows := m.After.Seq <= ln.length && m.Through > ln.length
	if grows && m.Through < ln.wanted {
		ln.unanswered -= ln.unanswered % questionsToOnePeer // so the peer that answered is asked for the rest
	} else {
		ln.unanswered = 0
	}
	if !grows && m.After.Seq < ln.length && !from.Shard.Current() {
		return // a second copy: to free the slot would have every later page asked for twice
	}
	if grows {
		for i := range m.Runs {
			if r := &m.Runs[i]; r.Seq > ln.length && l.h.ShardOf(r.Mailbox()) == from.Shard {
				l.boxes.Add(r)
			}
		}
		l.h.Missed(from.Shard, m.Through-ln.length)
		ln.shard.repairs++
		l.mix(ln.shard)
		l.grow(ln, m.Through)
		l.addEarly(ln)
		l.checkBarriers(ln.shard)
		l.repaired = true
	}
	if from.NodeID == ln.source && m.After.Seq == ln.length && m.Through <= ln.length && !ln.due {
		ln.wanted = 0 // it has no more: a writer that sent ahead may have lost the rest in a crash
	}
	if grows && m.More {
		l.pulls.Extend(&ln.slot)
		return
	}
	l.pulls.Done(&ln.slot)
	ln.scarce = !grows && from.NodeID != ln.source
	if grows || ln.scarce {
		l.pullPages(ln, seriesPages)
	}
}

// Lag counts the entries that peers are known to hold, and this node lacks.
func (l *Lanes) Lag() (entries uint64) {
	for _, sl := range l.shards {
		if sl == nil {
			continue
		}
		for _, ln := range sl.lanes {
			entries += max(ln.wanted, ln.length) - ln.length
		}
	}
	return entries
}
