// Package history is the clients' record of a run: what they sent, and what
// came back. Package check judges a run from this record alone.
//
// Any goroutine adds rows to a Record's tables, in any order:
//
//	rec := history.New(len(net.Operators))
//	start := history.Now()
//	outcome := send(note)
//	rec.Sends.Add(history.Send{Note: history.NoteOf(id, to, content, "USD", 5),
//		Start: start, End: history.Now(), Outcome: outcome})
//
// A note that is sent, delivered and consumed costs about 100 bytes. Every note
// that appears must have been sent within the record, so a run starts with
// empty mailboxes.
package history

import (
	"fmt"
	"time"
)

// A Record holds everything that the clients of a run saw.
type Record struct {
	Operators int
	Opaque    bool          // notes carry no amounts, so value is not checked
	Skew      time.Duration // how far two of the record's clocks may disagree

	Sends      Table[Send]
	Deliveries Table[Delivery]
	Fetches    Table[Fetch]
	Drained    Table[Party] // mailboxes that were consumed to the end, after the last note and output reached them

	Signed   Table[Transition]
	Verdicts Table[Verdict]
	Commits  Table[Commit]
	Starts   Table[ChainStart]
	Ends     Table[ChainEnd]

	Roots  Table[RootRead]
	Faults Table[Fault]

	Tries    Table[Try]
	Bookings Table[Booking]
	Takes    Table[Take]
	Quotes   Table[Quote]
}

// New returns an empty record of a run on a network with this many operators.
func New(operators int) *Record { return &Record{Operators: operators} }

// Merge moves the rows of another load process's record into r. Skew bounds the
// difference between the two machines' clocks. Neither record may be in use.
func (r *Record) Merge(other *Record, skew time.Duration) error {
	if r.Operators != other.Operators {
		return fmt.Errorf("the records are of different networks: %d and %d operators", r.Operators, other.Operators)
	}
	r.Opaque = r.Opaque || other.Opaque
	r.Skew = max(r.Skew, other.Skew, skew)
	var readers uint64
	for read := range r.Roots.All() {
		readers = max(readers, read.Reader+1)
	}
	for read := range other.Roots.All() {
		read.Reader += readers
	}
	theirs := other.tables()
	for i, t := range r.tables() {
		t.take(theirs[i])
	}
	return nil
}

// tables lists the tables in the order that numbers them in a file.
func (r *Record) tables() []storedTable {
	return []storedTable{
		stored(&r.Sends), stored(&r.Deliveries), stored(&r.Fetches), stored(&r.Drained),
		stored(&r.Signed), stored(&r.Verdicts), stored(&r.Commits), stored(&r.Starts), stored(&r.Ends),
		stored(&r.Roots), stored(&r.Faults), stored(&r.Tries), stored(&r.Bookings), stored(&r.Takes), stored(&r.Quotes),
	}
}

// A Time is Unix nanoseconds.
type Time uint64

var processStart = time.Now()

// Now returns the time. Within a process it never goes back.
func Now() Time { return At(time.Now()) }

// At converts a reading of time.Now, by its monotonic part.
func At(t time.Time) Time { return Time(processStart.UnixNano()).Add(t.Sub(processStart)) }

// Add returns t moved by d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

func (t Time) String() string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000") }

// An Outcome is what a writer was told.
type Outcome uint8

// The three outcomes. A write that got no answer is InDoubt.
const (
	InDoubt Outcome = iota
	Saved           // the receipt or the certificate was verified
	Refused
)
