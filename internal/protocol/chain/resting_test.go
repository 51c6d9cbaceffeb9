package chain

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

func walletState(wallet uint32, number uint64) (s state) {
	binary.BigEndian.PutUint32(s.Tail.Partition[20:], wallet)
	s.Tail.Number, s.Tail.Term, s.Merged, s.Plain = number, format.Term{Counter: 1, Nonce: 1 << 60}, number, true
	s.Promise, s.Certificate = s.Tail.Term, format.Certificate{Ballot: s.Tail, Proof: make(format.Proof, 3)}
	for i := range s.Certificate.Proof {
		s.Certificate.Proof[i].Path.Siblings = make([]byte, (4+number%5)*32)
	}
	return s
}

func liveHeap() (bytes, objects int) {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc), int(m.HeapObjects)
}

func TestTheRestingBriefsFitTheNodesOwnMemory(t *testing.T) {
	for _, own := range []int{host.LeastMemory, 128 << 20, 1 << 30} {
		bytesBefore, objectsBefore := liveHeap()
		r := newResting(&host.Host{Memory: 128 << 30, OwnMemory: own})
		for wallet := range uint32(own >> 11) {
			r.keep(walletState(wallet, 1))
		}
		bytes, objects := liveHeap()
		bytes -= bytesBefore
		if bytes > own/6 || len(r.briefs.places) < own>>13 {
			t.Errorf("a node with %d MiB keeps %d briefs in %d MiB", own>>20, len(r.briefs.places), bytes>>20)
		}
		objects -= objectsBefore
		if objects > 4*shelfPages {
			t.Errorf("%d briefs are %d objects for the collector", len(r.briefs.places), objects)
		}
	}
}

func TestAShelfHasAChainsLatestOrNothing(t *testing.T) {
	r := newShelf(4<<20, recordBytes)
	latest := map[uint32]uint64{}
	for step := range uint64(60_000) {
		wallet := uint32(step * step % 20_011)
		s := walletState(wallet, step+1)
		if item := r.find(s.Tail.Partition); item != nil {
			var got state
			host.MustDecode(item, &got)
			if got.committed() != latest[wallet] || got.Tail.Partition != s.Tail.Partition {
				t.Fatalf("wallet %d is at %d, and its item at %d", wallet, latest[wallet], got.committed())
			}
		}
		latest[wallet] = step + 1
		switch {
		case step == 30_000:
			r.clear()
		case step%7 == 0:
			r.remove(s.Tail.Partition)
		default:
			r.add(&s)
			if r.find(s.Tail.Partition) == nil || !r.hints.has(s.Tail.Partition) {
				t.Fatalf("wallet %d has no item just after it was added", wallet)
			}
		}
	}
}

func TestHintsKnowNearlyAllOfTheirSetAndLittleElse(t *testing.T) {
	const chains = 10_000
	h, random := newHints(chains), rand.NewChaCha8([32]byte{})
	names := make([]format.Address, chains)
	for i := range names {
		_, _ = random.Read(names[i][:])
		h.add(names[i])
	}
	for _, name := range names[:chains/2] {
		h.remove(name)
	}
	wrong := 0
	for i, name := range names {
		if h.has(name) != (i >= chains/2) {
			wrong++
		}
	}
	if wrong > chains/100 {
		t.Errorf("%d of %d hints are wrong", wrong, chains)
	}
}

func TestWalletsThatWriteAgainPushNoOthersOut(t *testing.T) {
	const wallets = 2000
	sh := newShelf(4<<20, recordBytes)
	for wallet := range uint32(wallets) {
		sh.add(new(walletState(wallet, 1)))
	}
	for number := range uint64(20_000) {
		s := walletState(uint32(number%97), number+2)
		sh.remove(s.Tail.Partition)
		sh.add(&s)
	}
	for wallet := range uint32(wallets) {
		if sh.find(walletState(wallet, 1).Tail.Partition) == nil {
			t.Fatalf("wallet %d is gone", wallet)
		}
	}
}
