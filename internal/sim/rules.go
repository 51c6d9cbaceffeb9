package sim

import (
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Packet is one message between two nodes.
type Packet struct {
	From, To *Node
	wire.Message
}

// A Match picks packets.
type Match func(Packet) bool

// Is matches the packets whose body is a T, such as *wire.Vote.
func Is[T codec.Value](p Packet) bool {
	_, ok := p.Body.(T)
	return ok
}

// From matches what any of these nodes sends.
func From(nodes ...*Node) Match { return func(p Packet) bool { return slices.Contains(nodes, p.From) } }

// To matches what is sent to any of these nodes.
func To(nodes ...*Node) Match { return func(p Packet) bool { return slices.Contains(nodes, p.To) } }

// A Rule holds back the messages that match it. Their envelopes go on without
// them, so that peers still hear each other. A rule that is never released is a loss.
type Rule struct {
	// Held is the packets that wait, oldest first.
	Held []Packet

	w         *World
	matches   []Match
	envelopes []wire.Envelope // that each came in
	marks     []postmark      // likewise
}

// Hold holds back, from now on, each message for which all the matches hold.
func (w *World) Hold(matches ...Match) *Rule {
	r := &Rule{w: w, matches: matches}
	w.rules = append(w.rules, r)
	return r
}

// Stop lets later messages pass. Those that are held stay held.
func (r *Rule) Stop() {
	r.w.rules = slices.DeleteFunc(r.w.rules, func(other *Rule) bool { return other == r })
}

// Release stops the rule, and sends what it holds, over the links as they are now. The sender may be long dead.
func (r *Rule) Release() {
	r.Stop()
	r.w.Logf("release %d messages", len(r.Held))
	for i, p := range r.Held {
		r.w.transmit(p.From, p.To, r.marks[i], &r.envelopes[i])
	}
	r.Held, r.envelopes, r.marks = nil, nil, nil
}

func (r *Rule) take(p Packet, e *wire.Envelope) bool {
	if slices.ContainsFunc(r.matches, func(match Match) bool { return !match(p) }) {
		return false
	}
	alone := *e
	alone.Messages = []wire.Message{p.Message}
	r.Held, r.envelopes = append(r.Held, p), append(r.envelopes, alone)
	r.marks = append(r.marks, p.From.postmark(p.To))
	return true
}

// intercept returns the envelope without the messages that rules hold back.
func (w *World) intercept(from, to *Node, e *wire.Envelope) *wire.Envelope {
	if len(w.rules) == 0 {
		return e
	}
	rest := *e
	rest.Messages = slices.DeleteFunc(slices.Clone(e.Messages), func(m wire.Message) bool {
		return slices.ContainsFunc(w.rules, func(r *Rule) bool { return r.take(Packet{from, to, m}, e) })
	})
	return &rest
}
