package mailbox

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/store"
	"noterelay.example/noterelay/internal/testnet/try"
)

var waiting = flag.Int("waiting", 0, "notes with which BenchmarkWaiting fills its store, such as 30000000")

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
	w.OnArrival, w.OnFiled = func(format.Address) {}, func(*format.Run) {}
	w.OnUnfile = func(format.Shard, format.Position) {}
	w.Resume()
}

func anyWallet() (address format.Address) {
	bits := rand.NewPCG(rand.Uint64N(benchWallets), 1)
	for at := 0; at < len(address); at += 8 {
		binary.LittleEndian.PutUint64(address[at:], bits.Uint64())
	}
	return address
}

// round adds some notes, each in a run of its own, and returns the owner's time.
func (w *warehouse) round(sealed []byte) time.Duration {
	runs := make([]format.Run, roundNotes)
	for i := range runs {
		to, lane := anyWallet(), rand.IntN(len(w.seqs[0]))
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
	w.Flush()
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
		busy += w.round(sealed)
	}
	b.ReportMetric(float64(busy.Microseconds())/float64(*waiting), "add-µs")
	b.ReportMetric(float64(len(w.catalog.sheets)), "sheets")
	try.OK(b, w.store.Close())
	w.report("start-µs", 1, func() { w.open(dir) })
	read := func() { w.ScanWarm(anyWallet(), 0, w.Arrived(), func(*Stored) bool { return true }) }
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
	w.report("read-and-clear-µs", 20_000, func() { w.clear(anyWallet()) })
	try.OK(b, w.store.Close())
}
