package format_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A board is a network and its seats' present keys.
type board struct {
	*testing.T
	net  *format.Network
	keys []format.Key
}

func newBoard(t *testing.T, seats int) *board {
	b := &board{T: t}
	var cards []format.Operator
	for range seats {
		b.keys = append(b.keys, format.GenerateKey())
		cards = append(cards, format.Operator{Key: b.keys[len(cards)].Address()})
	}
	net, err := format.NewNetwork("board", 1, cards)
	b.net = net
	b.accepts("the founders", err)
	return b
}

func (b *board) accepts(what string, err error) {
	b.Helper()
	if err != nil {
		b.Fatalf("%s: %v", what, err)
	}
}

func (b *board) refuses(what string, err error, reason string) {
	b.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		b.Errorf("%s: got %v, and wanted %q", what, err, reason)
	}
}

func (b *board) draft(seat uint8, key format.Key, signers ...int) format.Handover {
	h := format.Handover{Generation: uint32(b.net.Generation() + 1), Seat: seat, Holder: format.Operator{Name: "new", Key: key.Address()}}
	for _, signer := range signers {
		h.Sign(b.net, b.keys[signer])
	}
	return h
}

// handOver returns the key that has lost the seat.
func (b *board) handOver(seat uint8, signers ...int) format.Key {
	old, key := b.keys[seat], format.GenerateKey()
	b.accepts("a handover", b.net.Adopt(b.draft(seat, key, signers...)))
	b.keys[seat] = key
	return old
}

var someStatement = format.Hash{7}

func (b *board) proofBy(keys ...format.Key) (proof format.Proof) {
	for _, key := range keys {
		a := format.Attestation{Operator: uint8(b.net.OperatorOf(key.Address()))}
		format.SignRound(b.net, key, []format.Hash{a.Leaf(b.net, someStatement)}, []*format.Attestation{&a})
		proof = append(proof, a)
	}
	return proof
}

func TestAHandoverNeedsAMajorityOfTheOthers(t *testing.T) {
	b := newBoard(t, 5)
	old, key := b.handOver(4, 0, 1, 2), format.GenerateKey()
	changed := func(change func(*format.Handover)) format.Handover {
		h := b.draft(0, key, 1, 2, 3)
		change(&h)
		return h
	}
	for reason, drafts := range map[string][]format.Handover{
		"needs the signatures of 3": {b.draft(0, key, 1, 2)},
		"no say":                    {b.draft(0, key, 0, 1, 2)},
		"held a seat before":        {b.draft(0, old, 1, 2, 3), b.draft(0, b.keys[1], 1, 2, 3), b.draft(0, b.keys[0], 1, 2, 3)},
		"no seat 5":                 {b.draft(5, key, 1, 2, 3)},
		"next is number 2":          {changed(func(h *format.Handover) { h.Generation = 3 }), changed(func(h *format.Handover) { h.Generation = 0 })},
		"too long":                  {changed(func(h *format.Handover) { h.Holder.Name = strings.Repeat("x", 3000) })},
		"repeated":                  {changed(func(h *format.Handover) { h.Consents[2] = h.Consents[1] })},
		"does not hold": {
			changed(func(h *format.Handover) { h.Holder.Seeds = []string{"elsewhere:1"} }),
			changed(func(h *format.Handover) { h.Seat = 4 }),
			changed(func(h *format.Handover) { h.Sign(b.net, old) }),
		},
		"same number": {changed(func(h *format.Handover) { h.Generation = 1 })},
	} {
		for i, h := range drafts {
			b.refuses(fmt.Sprint("draft ", i), b.net.Adopt(h), reason)
		}
	}
	if b.net.Generation() != 1 {
		t.Errorf("the network is in generation %d", b.net.Generation())
	}
	pair := newBoard(t, 2)
	pair.refuses("two operators", pair.net.Adopt(pair.draft(0, key, 1)), "at least three")
}

func TestAProofsKeysAreOfOneGeneration(t *testing.T) {
	b := newBoard(t, 5)
	founders, stale := slices.Clone(b.keys), b.net.AsFounded()
	before := b.proofBy(founders[:3]...)
	b.handOver(0, 1, 2, 3)
	b.handOver(1, 0, 2, 3)
	b.accepts("an old proof", before.Verify(b.net, someStatement))
	b.accepts("a proof of generation 1", b.proofBy(b.keys[0], founders[1], b.keys[2]).Verify(b.net, someStatement))
	b.refuses("a mixed proof", b.proofBy(founders[0], b.keys[1], b.keys[2]).Verify(b.net, someStatement), "at the same time")
	b.refuses("a seat twice", b.proofBy(founders[0], b.keys[0], b.keys[2]).Verify(b.net, someStatement), "repeats")
	b.refuses("a vote by the old key", before[0].Verify(b.net, someStatement), "replaced")

	now := b.proofBy(b.keys[:3]...)
	b.accepts("a new proof", now.Verify(b.net, someStatement))
	b.refuses("a new proof under an old file", now.Verify(stale, someStatement), "does not hold")
	var told format.Handovers
	known := b.net.Handovers()
	b.accepts("decoding", codec.Decode(codec.Encode(&known), &told))
	b.accepts("learning", stale.Adopt(told...))
	b.accepts("learning again", stale.Adopt(told...))
	b.accepts("a new proof, once learnt", now.Verify(stale, someStatement))
}

func TestAReplacedKeysTokensLapse(t *testing.T) {
	b := newBoard(t, 3)
	earlier, tenure := format.IssueToken(b.net, b.keys[0], 1), b.net.Tenure(0)
	later := format.IssueToken(b.net, b.handOver(0, 1, 2), 1)
	if !errors.Is(earlier.Verify(b.net), format.ErrTokenLapsed) || !errors.Is(later.Verify(b.net), format.ErrTokenLapsed) {
		t.Error("the old key's tokens have not lapsed")
	}
	if tenure.Lasts.Err() == nil || b.net.Tenure(0).Lasts.Err() != nil || b.net.Tenure(1).Lasts.Err() != nil {
		t.Error("exactly the old key's tenure should be over")
	}
	for _, key := range b.keys {
		token := format.IssueToken(b.net, key, 1)
		b.accepts("a present key's token", token.Verify(b.net))
	}
}

// Every order in which five operators can meet three drafts, and sign those that MayFollow allows.
func TestRivalDraftsNeverBothPass(t *testing.T) {
	b := newBoard(t, 5)
	type state struct {
		signers [3]uint8 // by draft, as bits
		last    [5]int   // by operator: the draft that it signed last, from 1
	}
	for _, seats := range [][3]uint8{{0, 0, 0}, {0, 0, 1}, {0, 1, 0}, {1, 0, 0}, {0, 1, 2}} {
		drafts := make([]format.Handover, 3)
		for i, seat := range seats {
			drafts[i] = b.draft(seat, format.GenerateKey())
		}
		seen, moves := map[state]bool{}, 0
		var walk func(state)
		walk = func(s state) {
			if seen[s] {
				return
			}
			seen[s] = true
			passed := 0
			for i, h := range drafts {
				for operator := range uint8(5) {
					if s.signers[i]>>operator&1 == 1 {
						h.Consents = append(h.Consents, format.Consent{Seat: operator})
					}
				}
				if len(h.Consents) >= 3 {
					passed++
				}
				for operator, last := range s.last {
					if operator == int(h.Seat) || last != 0 && !h.MayFollow(b.net, &drafts[last-1]) {
						continue
					}
					if last != 0 && last != i+1 {
						moves++
					}
					next := s
					next.signers[i] |= 1 << operator
					next.last[operator] = i + 1
					walk(next)
				}
			}
			if passed > 1 {
				t.Fatalf("two drafts passed: %+v", s)
			}
		}
		walk(state{})
		if moves == 0 {
			t.Errorf("no operator ever left a lost draft, for seats %v", seats)
		}
	}
}

func TestTwoDraftsWithTwoSignaturesEachAreResolved(t *testing.T) {
	b := newBoard(t, 5)
	low, high := b.draft(0, format.GenerateKey(), 1, 2), b.draft(0, format.GenerateKey(), 3, 4)
	if a, z := low.ID(b.net), high.ID(b.net); bytes.Compare(a[:], z[:]) > 0 {
		low, high = high, low
	}
	if !low.MayFollow(b.net, &high) || high.MayFollow(b.net, &low) {
		t.Error("exactly the signers of the higher id should be free to move")
	}
}
