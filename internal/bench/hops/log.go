// Package hops follows single payments from one program to the next, to show where their time goes.
package hops

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"io"
	"sync"

	"noterelay.example/noterelay/internal/bench/history"
)

// A Hop is a point on a payment's way.
type Hop string

// The hops. A shop is any desk that is paid.
const (
	PurchaseDue     Hop = "purchase_due"
	PayoutDue       Hop = "payout_due"
	TransferDue     Hop = "transfer_due"
	Dialled         Hop = "dialled"
	Sent            Hop = "sent"
	Receipt         Hop = "receipt"
	PayerSigned     Hop = "payer_signed"
	PayerCommitted  Hop = "payer_committed"
	TellerSigned    Hop = "teller_signed"
	TellerCommitted Hop = "teller_committed"
	Verdict         Hop = "verdict"
	ShopSigned      Hop = "shop_signed"
	ShopCommitted   Hop = "shop_committed"
	Settled         Hop = "settled"

	// ShopAway says that the workload stops the payment's shop at some time, so its legs there are not timed.
	ShopAway Hop = "shop_away"

	start Hop = "start" // of the run's clock
)

// oneIn keeps a log of the peak small, with thousands of payments in each 5 s.
const oneIn = 32

// A Log takes one process's marks, from any goroutine. Each is a line: the payment, the hop, the Unix microsecond and a place's number.
type Log struct {
	mu      sync.Mutex
	from    history.Time // the clock's start, or 0
	waiting []byte

	flushing sync.Mutex
	to       io.Writer
	err      error
}

// NewLog returns one that ignores marks until Start.
func NewLog(to io.Writer) *Log { return &Log{to: to} }

// Start says when the run's clock starts.
func (l *Log) Start(at history.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.from, l.waiting = at, fmt.Appendf(l.waiting, "0 %s %d 0\n", start, at/1000)
}

// Follows reports whether a payment is in the sample. That depends only on its ref, so all processes agree.
func (l *Log) Follows(ref []byte) bool {
	return crc32.ChecksumIEEE(ref)%oneIn == 0 && len(bytes.Trim(ref, "\x00")) > 0
}

// Add notes that a payment reached a hop.
func (l *Log) Add(ref []byte, hop Hop, at history.Time, where int) {
	name := fnv.New64a()
	_, _ = name.Write(ref) // never fails
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.from != 0 && at >= l.from {
		l.waiting = fmt.Appendf(l.waiting, "%x %s %d %d\n", name.Sum64(), hop, at/1000, where)
	}
}

// Flush writes the marks so far, and keeps no Add waiting for the disk. It returns the first error of any call.
func (l *Log) Flush() error {
	l.flushing.Lock()
	defer l.flushing.Unlock()
	l.mu.Lock()
	lines := l.waiting
	l.waiting = nil
	l.mu.Unlock()
	if l.err == nil {
		_, l.err = l.to.Write(lines)
	}
	return l.err
}
