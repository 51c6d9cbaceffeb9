package mailbox

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/store"
	"noterelay.example/noterelay/internal/testnet/try"
)

var waiting = flag.Int("waiting", 0, "notes with which the benchmarks fill their store, such as 30000000")

const (
	benchShards  = 1024
	benchWallets = 2_000_000
	roundNotes   = 500
)

// A warehouse is mailboxes on a real store.
type warehouse struct {
	*testing.B
	*Boxes
	store *store.Store
	seqs  [benchShards][5]uint64
}

func (w *warehouse) open(dir string) {
	w.store = try.Value(store.Open(dir))
	w.Boxes = New(host.New(&format.Network{Shards: benchShards}, format.Key{}, wire.NodeID{}, w.store, rand.New(rand.NewPCG(1, 1))), LimitsFor(0), [16]byte{})
	w.Attended = func(format.Address) bool { return false }
	w.OnArrival, w.OnFiled = func(*format.Run) {}, func(*format.Run) {}
	w.OnUnfile = func(format.Shard, format.Position) {}
	w.Resume()
}

func anyWallet() format.Address { return spreadWallet(rand.IntN(benchWallets)) }

func spreadWallet(n int) (address format.Address) {
	bits := rand.NewPCG(uint64(n), 1)
	for at := 0; at < len(address); at += 8 {
		binary.LittleEndian.PutUint64(address[at:], bits.Uint64())
	}
	return address
}

// round adds some notes, each in a run of its own, and returns the owner's time.
func (w *warehouse) round(sealed []byte, next func() format.Address) time.Duration {
	runs := make([]format.Run, roundNotes)
	for i := range runs {
		to, lane := next(), rand.IntN(len(w.seqs[0]))
		seq := &w.seqs[w.h.Net.ShardOf(to)][lane]
		*seq++
		runs[i] = format.Run{Position: format.Position{Lane: format.Lane{Operator: uint8(lane)}, Seq: *seq}, Notes: []format.Note{{To: to, Sealed: sealed}}}
	}
	began := time.Now()
	w.h.Advance(w.h.Now + 10*time.Millisecond)
	for i := range runs {
		w.Add(&runs[i])
	}
	w.Flush()
	w.h.Close()
	took := time.Since(began)
	try.OK(w, w.store.Seal().Sync())
	w.h.Synced()
	return took
}

// clear does what a wallet's fetch and transition make a node do.
func (w *warehouse) clear(mailbox format.Address) {
	var runs []Stored
	w.Scan(mailbox, 0, w.Arrived(), func(r *Stored) bool { runs = append(runs, *r); return true })
	var refs []Ref
	for _, r := range runs {
		ref, found := w.FindWhole(mailbox, r.Position, idsOf(r))
		if !found {
			_, ref, _ = w.FindIDs(mailbox, r.Position)
		}
		refs = append(refs, ref)
	}
	w.Remove(mailbox, refs, 0)
}

func (w *warehouse) report(unit string, count int, work func()) {
	began := time.Now()
	for range count {
		work()
	}
	w.ReportMetric(float64(time.Since(began).Microseconds())/float64(count), unit)
}

// BenchmarkWaiting leaves -waiting notes with 2 million wallets, and then restarts.
// The notes are short, since a start reads no segment. Run it with -benchtime 1x.
func BenchmarkWaiting(b *testing.B) {
	if *waiting == 0 {
		b.Skip("it takes minutes, so it runs only with -waiting")
	}
	w, dir, sealed := &warehouse{B: b}, b.TempDir(), make([]byte, 16)
	w.open(dir)
	var busy time.Duration
	for range *waiting / roundNotes {
		busy += w.round(sealed, anyWallet)
	}
	b.ReportMetric(float64(busy.Microseconds())/float64(*waiting), "add-µs")
	b.ReportMetric(float64(len(w.catalog.sheets)), "sheets")
	try.OK(b, w.store.Close())
	w.report("start-µs", 1, func() { w.open(dir) })
	read := func() { w.ScanWarm(anyWallet(), 0, w.Arrived(), nil, func(*Stored) bool { return true }) }
	w.report("first-mailboxes-µs", 20_000, read)
	w.report("usage-µs", 20_000, func() { w.Usage(anyWallet()) })
	w.report("mailbox-µs", 20_000, read)
	w.report("lane-of-100-µs", 1000, func() {
		shard, left := rand.IntN(benchShards), 100
		w.ScanLane(format.Shard(shard), format.Position{Seq: w.seqs[shard][0] - min(w.seqs[shard][0], 100)}, func(*Stored) bool {
			left--
			return left > 0
		})
	})
	try.OK(b, w.store.Close())
}

// BenchmarkAdvices keeps about -waiting notes waiting, for uneven wallets that each clear their mailbox
// at its sixteenth note. It measures a note's whole life, once as many go as come. Run it with -benchtime 1x.
func BenchmarkAdvices(b *testing.B) {
	if *waiting == 0 {
		b.Skip("it takes minutes, so it runs only with -waiting")
	}
	const clearAt = 16
	w, sealed, held := &warehouse{B: b}, make([]byte, 200), make([]int, *waiting/(clearAt/2))
	w.open(b.TempDir())
	for n := range held {
		held[n] = n % clearAt // so that they do not all clear together
	}
	play := func(notes int) (adding, clearing time.Duration) {
		for range notes / roundNotes {
			var full []format.Address
			adding += w.round(sealed, func() format.Address {
				n := int(float64(len(held)) * math.Pow(rand.Float64(), 2)) // as with a Zipf exponent of 0.5
				held[n]++
				if held[n]%clearAt == 0 {
					full = append(full, spreadWallet(n))
				}
				return spreadWallet(n)
			})
			began := time.Now()
			for _, mailbox := range full {
				w.clear(mailbox)
			}
			clearing += time.Since(began)
		}
		return adding, clearing
	}
	notes, process := 3**waiting, try.Value(procfs.Self())
	play(notes)
	cpu, written := try.Value(process.Stat()).CPUTime(), try.Value(process.IO()).WChar
	adding, clearing := play(notes)
	var stored, live uint64
	for _, s := range w.segments.all {
		stored, live = stored+s.written, live+s.live
	}
	b.ReportMetric(float64(adding.Microseconds())/float64(notes), "add-µs")
	b.ReportMetric(float64(clearing.Microseconds())/float64(notes), "read-and-clear-µs")
	b.ReportMetric(1e6*(try.Value(process.Stat()).CPUTime()-cpu)/float64(notes), "cpu-µs")
	b.ReportMetric(float64(try.Value(process.IO()).WChar-written)/float64(notes), "written-B")
	b.ReportMetric(float64(stored)/float64(live), "stored/live")
	b.ReportMetric(float64(len(w.catalog.sheets)), "sheets")
	try.OK(b, w.store.Close())
}
