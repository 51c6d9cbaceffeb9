package host

import (
	"errors"
	"math"
	"time"

	"noterelay.example/noterelay/internal/protocol/pack"
)

// Tiers says where a node's old history goes, and when. No answer depends on any of it.
type Tiers struct {
	Bucket pack.Bucket
	// Beside runs work off the loop, and then gives done to the Core as input.
	Beside func(work, done func())
	Room   func() Room

	Window time.Duration // history stays in the store for one to three of these, and over a peak; with 0 nothing leaves it
	Boot   time.Time     // when the Core's clock read 0

	Run       uint64 // a chain is archived once it has so many new transitions, which then share a certificate
	Pinned    uint64 // the most transitions that stay in the store because a start from the key reads them
	PackBytes int    // of memory, for the transitions of one pack
	BaseIDs   int    // the newest spent ids, which a replica is given when it skips a chain's past

	BaseOutputs int // bytes of waiting payments that it is given with one skip
}

// Room is how many bytes packs may take of the store's volume.
type Room struct {
	Spare int64 // for good, before the store would run short; it may be negative
	Loan  int64 // even so, for a pass that then drops more than that
}

// AmpleRoom is that of an archive on another volume.
var AmpleRoom = Room{Spare: math.MaxInt64}

// ErrArchiveHung stands for the error of an errand that has not ended in time.
var ErrArchiveHung = errors.New("the archive does not answer")

// Clock is the time of day, in Unix milliseconds.
func (h *Host) Clock() int64 { return h.Tiers.Boot.Add(h.Now).UnixMilli() }

// Errand has work read or write the archive, off the loop, and then calls done with its error and what it read.
// Work must touch nothing that the loop may change meanwhile.
func (h *Host) Errand(work func(*pack.Reading) error, done func(*pack.Reading, error)) {
	if h.archive == nil {
		h.archive = pack.Open(h.Tiers.Bucket, h.Net, h.Self.Operator)
	}
	reading := &pack.Reading{Archive: h.archive}
	var err error
	h.Tiers.Beside(func() { err = work(reading) }, func() {
		if err != nil && !errors.Is(err, pack.ErrSkipped) {
			h.OnArchiveError(err)
		}
		done(reading, err)
	})
}
