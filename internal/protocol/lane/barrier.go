package lane

import (
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// barriers is the reads that wait until a replica is as fresh as a majority.
type barriers struct {
	gathering []func(ok bool) // in this round; they will share one survey
	wide      bool            // one of them has notes to read
	nonces    []uint64        // of the surveys that are out
	repairs   uint64
}

// Repairs counts the times that a replica has taken part of a lane from a peer, which leaves out the notes that are consumed.
func (l *Lanes) Repairs(s *host.Replica) uint64 { return l.of(s).repairs }

// Barrier calls done once this replica holds every entry that a majority held
// when it was called, and knows which of them are on a majority.
func (l *Lanes) Barrier(s *host.Replica, done func(ok bool)) {
	l.Glance(s, done)
	l.of(s).wide = true
}

// Glance is Barrier for a reader that most likely finds nothing. It asks only as many
// peers as it must, and so learns less of which entries are on a majority.
func (l *Lanes) Glance(s *host.Replica, done func(ok bool)) {
	sl := l.of(s)
	if len(sl.gathering) == 0 {
		l.surveying = append(l.surveying, sl)
	}
	sl.gathering = append(sl.gathering, done)
}

// startSurveys sends one survey for each shard that was read in this round.
func (l *Lanes) startSurveys() {
	shards := l.surveying
	l.surveying = nil
	for _, sl := range shards {
		readers, whom := sl.gathering, l.h.Quickest
		if sl.wide {
			whom = l.h.Informed
		}
		sl.gathering, sl.wide = nil, false
		l.survey(sl, whom(sl.Replica), func(m *wire.Survey) codec.Value { return m }, func(ok bool) {
			for _, done := range readers {
				done(ok)
			}
		})
	}
}

// survey begins a barrier. Its question to each peer is what wrap makes of a Survey.
func (l *Lanes) survey(sl *shardLanes, first func(operator uint8) bool, wrap func(*wire.Survey) codec.Value, done func(ok bool)) {
	l.noteReader(sl)
	l.h.Spend(host.ReadCost)
	ask := func(nonce uint64, wanted func(uint8) bool) {
		for to := range l.h.Operators() {
			if l.h.Others(to) && wanted(to) {
				lengths, _ := sl.unlike(to)
				l.h.SendTo(sl.Replica, to, wrap(&wire.Survey{Lengths: wire.Lengths{Nonce: nonce, Lanes: lengths}}))
			}
		}
	}
	sl.nonces = append(sl.nonces, l.surveys.Start(l.h, sl.Replica, first, ask, l.recordSurvey(sl, done)))
	if l.h.Net.Majority() == 1 {
		l.checkBarriers(sl)
	}
}

// checkBarriers ends the surveys whose answers this replica now holds.
func (l *Lanes) checkBarriers(sl *shardLanes) {
	for i := 0; i < len(sl.nonces); {
		nonce := sl.nonces[i]
		p := l.surveys.Get(sl.Replica, nonce)
		if p != nil && l.covered(p) < l.h.Net.Majority() {
			i++
			continue
		}
		sl.nonces = slices.Delete(sl.nonces, i, i+1)
		l.surveys.Finish(nonce)
	}
}

// covered counts the replicas whose entries this one holds: itself, and some that have answered.
func (l *Lanes) covered(p *survey) int {
	count := 1
	for operator := range l.h.Operators() {
		if lengths, answered := p.Get(p.Shard, operator); answered && l.Holds(p.Shard, lengths...) {
			count++
		}
	}
	return count
}
