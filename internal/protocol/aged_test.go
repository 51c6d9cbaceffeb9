package protocol_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"math"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

var age = flag.Int("age", 0, "payments with which BenchmarkAgeing fills its store, such as 4000000")

const wallets = 2_000_000

// A town is one desk that pays wallets. One wallet in ten collects.
type town struct {
	*rig
	desk       *sim.Writer
	collectors map[int]*collector
}

type collector struct {
	*sim.Writer
	online bool
}

// anyWallet favours the low numbers, as a Zipf exponent of 0.5 does.
func (t *town) anyWallet() int { return int(wallets * math.Pow(t.world.Rand.Float64(), 2)) }

func (t *town) address(wallet int) format.Address {
	if wallet%10 != 0 {
		return sha256.Sum256(binary.AppendUvarint(nil, uint64(wallet)))
	}
	if t.collectors[wallet] == nil {
		t.collectors[wallet] = &collector{Writer: t.newWriter()}
	}
	return t.collectors[wallet].Address
}

func (t *town) pay(count int) {
	var paid []int
	var addresses []format.Address
	for range count {
		wallet := t.anyWallet()
		paid = append(paid, wallet)
		addresses = append(addresses, t.address(wallet))
	}
	t.call(t.nodes[0], t.desk.Address, &wire.Submit{Transition: t.desk.Next(nil, addresses...)}, func(codec.Value) {
		for _, wallet := range paid {
			if c := t.collectors[wallet]; c != nil && !c.online {
				t.collect(c)
			}
		}
	})
}

func (t *town) collect(c *collector) {
	c.online = true
	c.Claim.Counter++
	n := t.nodes[0]
	leave := func(codec.Value) { c.online = false }
	consume := func(page codec.Value) {
		t.call(n, c.Address, &wire.Submit{Claim: c.Claim, Transition: c.Next(page.(*wire.Page).Runs)}, leave)
	}
	fetch := func(codec.Value) { t.call(n, c.Address, &wire.Fetch{}, consume) }
	t.call(n, c.Address, &wire.Claim{Claim: c.Claim}, fetch)
}

// measure runs 8,000 payments and 2,000 polls a second in real time, so that compactions keep their own pace.
func (t *town) measure(stage string, length time.Duration) {
	process, err := procfs.Self()
	t.must(err)
	used := func() (seconds, written float64) {
		stat, err := process.Stat()
		t.must(err)
		io, err := process.IO()
		t.must(err)
		return stat.CPUTime(), float64(io.WChar)
	}
	cpu, written := used()
	began := time.Now()
	var turns []time.Duration
	var busy time.Duration
	for round := range length / roundEvery {
		time.Sleep(time.Until(began.Add(round * roundEvery)))
		t.pay(20)
		for range 5 {
			t.call(t.nodes[0], t.address(t.world.Rand.IntN(wallets)), &wire.Fetch{}, nil)
		}
		t.busy = 0
		pprof.Do(t.Context(), pprof.Labels("stage", stage), func(context.Context) { t.round() })
		turns = append(turns, t.busy)
		busy += t.busy
	}
	payments := float64(20 * len(turns))
	cpuAfter, writtenAfter := used()
	slices.Sort(turns)
	t.ReportMetric(float64(busy.Microseconds())/payments, stage+"-loop-µs")
	t.ReportMetric(float64(turns[len(turns)*99/100].Microseconds()), stage+"-p99-turn-µs")
	t.ReportMetric(1e6*(cpuAfter-cpu)/payments, stage+"-cpu-µs")
	t.ReportMetric((writtenAfter-written)/payments, stage+"-written-B")
}

// BenchmarkAgeing compares what a payment costs a node when its store is new, and when it holds -age payments.
// The network has one operator, which ages five times as fast. Run it with -benchtime 1x.
func BenchmarkAgeing(b *testing.B) {
	if *age == 0 {
		b.Skip("it takes minutes, so it runs only with -age")
	}
	t := &town{rig: newRigOf(b, 1), collectors: map[int]*collector{}}
	t.blind = true
	t.desk = t.newWriter()
	t.measure("new", 10*time.Second)
	began := time.Now()
	for range *age / 500 {
		t.pay(500)
		t.round()
	}
	b.Log(*age, "payments took", time.Since(began).Round(time.Second))
	t.measure("old", 30*time.Second)
	t.blind = false
	t.measure("foreseen", 20*time.Second)
}
