package admit

import (
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// A Class is a kind of work with a share of the node of its own.
type Class uint8

// The classes that finish work come first, and those that begin it last.
const (
	Transition Class = iota // consumes notes and pays
	Drain                   // goes on reading a mailbox
	Answer                  // waits for the answer to a note
	Send
	Claim
	Read // a mailbox's first page, which is most often empty, and all other reads
	classes
)

// A policy is how a class is treated while the node is short of time.
type policy struct {
	weight    time.Duration // its share, against the others' that have work waiting
	patience  time.Duration // how long its work may wait
	paced     bool          // it waits while the peers are behind. A poll costs them too, and would otherwise crowd out the writes.
	elastic   bool          // it begins new work that can wait, and gives way sooner
	pays      bool          // its outputs go to all the node's loops, which never refuse them
	keepsTurn bool          // a refusal does not cost it its turn
	reads     bool          // it waits out a collection of garbage, so that the writes need not
}

// A refused transition or page holds up a whole desk, and a desk has only so many open. So those wait longest.
var policies = [classes]policy{
	Transition: {weight: 8, patience: time.Second, paced: true, pays: true, keepsTurn: true},
	Drain:      {weight: 8, patience: time.Second, reads: true},
	Answer:     {weight: 8, patience: time.Second},
	Send:       {weight: 8, patience: 200 * time.Millisecond, paced: true},
	Claim:      {weight: 1, patience: 500 * time.Millisecond, paced: true, elastic: true},
	Read:       {weight: 1, patience: 200 * time.Millisecond, paced: true, elastic: true, reads: true},
}

// Rough costs in a node's CPU time. Only their ratios matter much.
const (
	noteCost      = 5 * time.Microsecond
	outputCost    = 3 * noteCost // it is agreed in its payer's chain, and then delivered as a note
	consumedCost  = 2 * time.Microsecond
	byteCost      = 2 * time.Nanosecond
	signatureCost = 50 * time.Microsecond
	purchaseCost  = 400 * time.Microsecond // an order's visit, its outputs, and its part of two desks' reads and transitions
	requestBytes  = 512                    // that a request holds in memory, besides its notes
)

// A Price is what a request asks of a node.
type Price struct {
	Class Class
	Cost  time.Duration
	Later time.Duration // the cost that it commits the node to, which counts only in sharing
	Bytes int
	Units int // of its connection's window
}

// PriceOf prices a request. It checks nothing, and so costs next to nothing.
func PriceOf(body codec.Value) Price {
	p := Price{Class: Read, Cost: signatureCost, Bytes: requestBytes, Units: 1}
	switch m := body.(type) {
	case *wire.Send:
		p.Class, p.Units = Send, len(m.Notes)
		p.Cost = time.Duration(1+len(m.Notes)) * noteCost
		p.Bytes += format.SizeOf(m.Notes)
		if m.Awaited { // by their own small cost, orders would take the turns of the transitions that finish them
			p.Later = time.Duration(len(m.Notes)) * purchaseCost
		}
	case *wire.Await: // it costs the peers nothing, and a refusal would cost more: its caller might miss the answer
		p.Class, p.Cost, p.Units = Answer, noteCost, 0
	case *wire.Submit:
		p.Class = Transition
		p.Cost += signatureCost + time.Duration(len(m.Transition.Outputs))*outputCost + time.Duration(len(m.Transition.Consumed))*consumedCost
		p.Bytes += m.Transition.Size() + m.Transition.Binding.Size() + 8*len(m.Transition.Marks)
		if m.Transition.Amends() { // each approval has a signature, and takes at least this many bytes
			p.Cost += signatureCost * time.Duration(min(len(m.Transition.Change)/96, 3*format.MaxPartitions))
		}
	case *wire.Claim:
		p.Class = Claim
		p.Cost += signatureCost
	case *wire.Close:
		p.Class = Claim
		p.Bytes += m.Account.Size()
	case *wire.Fetch:
		if m.Cursor.Session != 0 {
			p.Class = Drain
		}
	case *wire.ReadRoot:
		p.Bytes += m.Account.Size()
	}
	p.Cost += time.Duration(p.Bytes) * byteCost
	return p
}
