package format_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
)

// A muddle is operators that meet rival drafts in any order, and old copies of their files too.
type muddle struct {
	*board
	records []format.SigningRecord
	copies  []format.Draft
	signers map[format.Hash]map[int]bool // by draft, over all its copies
}

func newMuddle(b *board, seats ...uint8) *muddle {
	m := &muddle{board: b, records: make([]format.SigningRecord, len(b.keys)), signers: map[format.Hash]map[int]bool{}}
	for _, seat := range seats {
		m.copies = append(m.copies, format.Draft{Handover: b.draft(seat, format.GenerateKey())})
	}
	return m
}

// offer shows an operator a draft. With old, it runs a release that knows no pledges.
func (m *muddle) offer(operator int, d format.Draft, old bool) format.Draft {
	record, signed := &m.records[operator], false
	switch {
	case operator == int(d.Seat):
	case !old || len(record.Drafts) > 0:
		signed = record.Consider(m.net, m.keys[operator], &d)
	case d.MayFollow(m.net, &record.Last):
		record.Last, signed = d.Handover, true
		d.Sign(m.net, m.keys[operator])
	}
	if id := d.ID(m.net); signed {
		if m.signers[id] == nil {
			m.signers[id] = map[int]bool{}
		}
		m.signers[id][operator] = true
	}
	return d
}

func (m *muddle) passed() (count int) {
	for _, signers := range m.signers {
		if len(signers) >= m.net.Majority() {
			count++
		}
	}
	return count
}

// agreeOn passes a draft round the operators three times, and reports whether it then has its signatures.
func (m *muddle) agreeOn(d format.Draft) bool {
	for turn := range 3 * len(m.keys) {
		d = m.offer(turn%len(m.keys), d, false)
		m.accepts("a draft on its way", d.Check(m.net))
	}
	return len(d.Consents) >= m.net.Majority()
}

func TestAfterAnyMuddleOfDraftsExactlyOnePasses(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		size := []int{3, 4, 5, 5, 5, 6, 7}[seed%7]
		seats := 1 + int(seed%2)*(size-1) // all drafts are for one seat, or for any
		if size == 3 {
			seats = min(seats, 2) // drafts for all three could each need the word of the seat that they replace
		}
		seat := func() uint8 { return uint8(random.IntN(seats)) }
		m := newMuddle(newBoard(t, size), seat(), seat(), seat(), seat())
		drafts := slices.Clone(m.copies)
		for step := range random.IntN(60) {
			recent := len(m.copies) - 1 - random.IntN(min(len(m.copies), 6))
			d := m.copies[[]int{recent, random.IntN(len(m.copies))}[random.IntN(2)]]
			m.copies = append(m.copies, m.offer(random.IntN(size), d, step < int(seed%9)))
		}
		agreed := 0
		for _, d := range drafts {
			if m.agreeOn(d) {
				agreed++
			}
		}
		if agreed != 1 || m.passed() != 1 {
			t.Errorf("seed %d: the operators could agree on %d drafts, and %d have passed", seed, agreed, m.passed())
		}
	}
}

func TestASignerKeepsItsPledge(t *testing.T) {
	m := newMuddle(newBoard(t, 5), 4, 4, 4, 4, 4, 4)
	for operator := range 4 {
		m.offer(operator, m.copies[operator], false)
	}
	first, second := m.copies[4], m.copies[5]
	for _, operator := range []int{0, 1} {
		first, second = m.offer(operator, first, false), m.offer(operator, second, false)
	}
	for _, operator := range []int{2, 3, 0, 1} { // each file has pledges that were made before the other had signatures
		first, second = m.offer(operator, first, false), m.offer(operator, second, false)
	}
	m.agreeOn(first)
	m.agreeOn(second)
	if m.passed() != 1 {
		t.Errorf("%d drafts have passed", m.passed())
	}
}

func TestOnlyTheOtherSeatsOwnPledgesCount(t *testing.T) {
	m := newMuddle(newBoard(t, 5), 0, 4)
	m.offer(1, m.copies[0], false)
	m.offer(4, m.copies[0], false)
	d := m.offer(1, m.copies[1], false)
	m.accepts("a pledge", d.Check(m.net))

	for name, spoil := range map[string]func(*format.Draft){
		"another round":   func(d *format.Draft) { d.Pledges[0].Round = math.MaxUint64 },
		"another list":    func(d *format.Draft) { d.Pledges[0].Drafts = []format.DraftName{{}} },
		"another draft":   func(d *format.Draft) { d.Holder.Name = "other" },
		"an unknown seat": func(d *format.Draft) { d.Pledges[0].Seat = 5 },
		"a repeat":        func(d *format.Draft) { d.Pledges = append(d.Pledges, d.Pledges[0]) },
		"the seat's own":  func(d *format.Draft) { m.records[4].Consider(m.net, m.keys[4], d) },
	} {
		spoiled := format.Draft{Handover: d.Handover, Pledges: slices.Clone(d.Pledges)}
		spoil(&spoiled)
		m.refuses(name, spoiled.Check(m.net), "pledge")
	}
}
