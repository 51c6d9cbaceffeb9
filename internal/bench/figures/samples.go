package figures

import (
	"math"
	"runtime"
	"slices"
	"sort"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

// Millis is a time in milliseconds. It is infinite for what never happened, and
// NaN if there was nothing to time. JSON has null for both.
type Millis float64

// Known reports whether m is a number.
func (m Millis) Known() bool { return float64(m) < math.Inf(1) }

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if !m.Known() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', -1, 64), nil
}

// Percentiles are exact, by nearest rank.
type Percentiles struct {
	P50  Millis `json:"p50"`
	P99  Millis `json:"p99"`
	P999 Millis `json:"p999"`
	Max  Millis `json:"max"`
}

// never is the sample of a note that is infinitely slow.
const never = math.MaxUint32

func micros(d time.Duration) uint32 { return uint32(min(max(0, d.Microseconds()), never-1)) }

// MillisOf converts d.
func MillisOf(d time.Duration) Millis { return millis(micros(d)) }

func millis(sample uint32) Millis {
	if sample == never {
		return Millis(math.Inf(1))
	}
	return Millis(sample) / 1000
}

// samples are times in microseconds, in pieces that are each sorted. So any
// choice of pieces gives its percentiles with no more sorting.
type samples [][]uint32

func (s samples) sorted() samples {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, piece := range s {
		group.Go(func() error { slices.Sort(piece); return nil })
	}
	_ = group.Wait()
	return s
}

// upTo counts the samples that are at most limit.
func (s samples) upTo(limit uint32) (count int) {
	for _, piece := range s {
		count += sort.Search(len(piece), func(i int) bool { return piece[i] > limit })
	}
	return count
}

// rank is the place of a quantile among count samples, from 1.
func rank(q float64, count int) int { return int(math.Ceil(q * float64(count))) }

func (s samples) quantile(q float64) Millis {
	place := rank(q, s.upTo(never))
	if place == 0 {
		return Millis(math.NaN())
	}
	return millis(uint32(sort.Search(never, func(limit int) bool { return s.upTo(uint32(limit)) >= place })))
}

func (s samples) percentiles() Percentiles {
	return Percentiles{s.quantile(0.5), s.quantile(0.99), s.quantile(0.999), s.quantile(1)}
}
