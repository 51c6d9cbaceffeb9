package mailbox

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

const evictStep = 256 // runs

// evict lets go of some of the runs of a shard that is being erased, and reports
// whether it has let go of all. It leaves their keys to the caller.
func (b *Boxes) evict(id format.Shard) (done bool) {
	s := &b.shards[id]
	return b.evictIndexed(s) && b.evictRows(s) && b.evictKeyed(s)
}

func (b *Boxes) evictIndexed(s *shard) (done bool) {
	done = s.runs == 0
	for range min(s.runs, evictStep) {
		i := s.oldest()
		b.release(s.ref(i), func() group { return b.groupOf(s.mailbox(i)) })
		s.remove(i)
	}
	return done
}

func (b *Boxes) evictRows(s *shard) (done bool) {
	left := evictStep
	scan := sheetScan{Boxes: b, from: rowKey{group: mailboxesOf(s.id)}, to: rowKey{group: laneGroup(s.id, format.Lane{})}, patience: patient}
	release := func(r row) bool {
		b.release(Ref{Arrival: r.arrival, Notes: uint64(r.notes), Bytes: uint64(r.bytes)}, func() group { return r.group })
		left--
		return left > 0
	}
	for _, sh := range b.sheetsOf(s) {
		if !scan.through(sh, release) {
			return false
		}
	}
	return true
}

func (b *Boxes) evictKeyed(s *shard) (done bool) {
	if s.evicting == (host.Key{}) {
		s.evicting = host.TableRun.Key(s.id)
	}
	left := evictStep
	b.h.Disk.Scan(s.evicting, host.TableRun.Key(s.id).End(), func(key, value []byte) bool {
		s.evicting = host.TableRun.Key(s.id).Name(host.FirstName(key)).Uint(host.LastUint(key) + 1)
		if len(value) <= maxSizeBytes {
			var bytes host.Count
			host.MustDecode(value, &bytes)
			b.free(host.LastUint(key), uint64(bytes))
		}
		left--
		return left > 0
	})
	if left > 0 {
		s.evicting, s.index, s.keyedBytes = host.Key{}, index{}, 0
	}
	return left > 0
}
