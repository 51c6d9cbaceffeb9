package mailbox

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// The catalog finds the runs that have left the index. It is a few sheets, each smaller than the one before.
type catalog struct {
	secret  [16]byte // keys its hashes, because anyone can choose addresses and ids
	covered uint64   // the arrival before which runs have left the index, or are about to

	sheets []*sheet // oldest first
	most   uint64   // the sum of theirs
	dirty  bool     // some sheet is

	listed   listed
	jobs     []*job    // oldest first
	flushing bool      // from the start of a flush until the index has let go of its runs
	trimmed  int       // shards whose index has
	kept     []keptRun // saves allocations
	stepping bool
	stepped  time.Duration
	owed     int // rows that the jobs must write to keep up with the filing

	fences *simplelru.LRU[kv.Place, []rowKey]
	pages  [cachedPages]cachedPage
	views  []view
	viewed int    // rows that those have room for
	hashed []byte // saves allocations
}

// listed counts the runs that are filed, and in no sheet or job. A start must read them.
type listed struct {
	runs, bytes uint64
	to          uint64 // the arrival at which their last block ends
}

func (c *catalog) Code(coder *codec.Coder) {
	coder.Fixed(c.secret[:])
	codec.Uint(coder, &c.covered)
}

func catalogKey() host.Key { return host.TableSheet.Key(1) }

func (b *Boxes) loadCatalog(secret [16]byte) {
	c, disk := &b.catalog, b.h.Disk
	c.secret = secret                                                                // unless the disk has one
	c.fences, _ = simplelru.NewLRU[kv.Place, []rowKey](b.h.Scale(cachedFences), nil) // fails only for a size below 1
	disk.Load(catalogKey(), c)
	disk.ScanAll(host.TableSheet.Key(0), func(key, value []byte) {
		sh := &sheet{from: host.LastUint(key)}
		host.MustDecode(value, sh)
		c.sheets = append(c.sheets, sh)
	})
	for _, sh := range c.sheets {
		if !disk.Load(sh.liveKey(), &sh.live) {
			host.Damaged("a sheet has no count")
		}
		disk.ScanAll(sh.talliesKey(), func(_, value []byte) {
			sh.tallies = append(sh.tallies, tally{})
			host.MustDecode(value, &sh.tallies[len(sh.tallies)-1])
		})
	}
	for i := range b.shards {
		b.shards[i].covered = c.covered
	}
	b.sheetsChanged()
}

func (b *Boxes) sheetsChanged() {
	c := &b.catalog
	c.most = 0
	for i := range c.views {
		c.views[i].sheets = nil
	}
	for i := range b.shards {
		b.shards[i].tallied = 0
	}
	for _, sh := range c.sheets {
		c.most += sh.most
		for i := range sh.tallies {
			b.shards[sh.tallies[i].shard()].tallied += sh.tallies[i].Bytes
		}
	}
}

// addSheet takes one whose blocks are durable.
func (b *Boxes) addSheet(sh *sheet) {
	c, disk := &b.catalog, b.h.Disk
	at := len(c.sheets)
	for at > 0 && c.sheets[at-1].from > sh.from {
		at--
	}
	c.sheets, c.covered = slices.Insert(c.sheets, at, sh), max(c.covered, sh.to)
	disk.Save(catalogKey(), c)
	disk.Save(sh.key(), sh)
	disk.Save(sh.liveKey(), &sh.live)
	for i := range sh.tallies {
		disk.Save(sh.tallyKey(&sh.tallies[i]), &sh.tallies[i])
	}
	b.sheetsChanged()
}

func (b *Boxes) deleteSheet(sh *sheet) {
	c, disk := &b.catalog, b.h.Disk
	c.sheets = slices.DeleteFunc(c.sheets, func(other *sheet) bool { return other == sh })
	disk.Delete(sh.key())
	disk.Delete(sh.liveKey())
	for i := range sh.tallies {
		disk.Delete(sh.tallyKey(&sh.tallies[i]))
	}
	b.h.AfterSync(func() {
		for number := range sh.segments {
			disk.Segments().Remove(number)
		}
	})
	b.sheetsChanged()
}

func (b *Boxes) saveSheets() {
	c := &b.catalog
	if !c.dirty {
		return
	}
	c.dirty = false
	for _, sh := range c.sheets {
		if sh.dirty {
			sh.dirty = false
			b.h.Disk.Save(sh.liveKey(), &sh.live)
		}
		for _, t := range sh.changed {
			t.dirty = false
			b.h.Disk.Save(sh.tallyKey(t), t)
		}
		sh.changed = sh.changed[:0]
	}
	b.plan()
}

// sheetsOf leaves out the newest sheet while a shard's index still has its runs.
func (b *Boxes) sheetsOf(s *shard) []*sheet {
	sheets := b.catalog.sheets
	if s.covered < b.catalog.covered {
		return sheets[:len(sheets)-1]
	}
	return sheets
}

// uncount follows the removal of a run that is filed, and has no keys. Finding its mailbox's group takes a hash, so that is put off.
func (b *Boxes) uncount(r Ref, mailbox func() group) {
	c, counted := &b.catalog, false
	take := func(sh *sheet, hasRow bool) *tally {
		counted = true
		sh.live--
		t := sh.tally(mailbox())
		if t != nil && hasRow {
			t.Notes, t.Bytes = t.Notes-r.Notes, t.Bytes-r.Bytes
		} else if hasRow {
			lessen(&sh.untallied[mailbox().shard()], r.Bytes)
		}
		return t
	}
	for _, sh := range c.sheets {
		if sh.covers(r.Arrival) {
			sh.dirty, c.dirty = true, true
			if t := take(sh, true); t != nil && !t.dirty {
				t.dirty, sh.changed = true, append(sh.changed, t)
			}
		}
	}
	for _, j := range c.jobs {
		if j.out.covers(r.Arrival) {
			take(j.out, !j.last.less(&rowKey{mailbox(), r.Arrival}))
		}
	}
	if !counted {
		c.listed.runs, c.listed.bytes = c.listed.runs-1, c.listed.bytes-r.Bytes
	}
}

func (c *catalog) hash(data []byte) uint64 {
	c.hashed = data
	sum := sha256.Sum256(data)
	return binary.LittleEndian.Uint64(sum[:])
}

func (c *catalog) keyed(mailbox *format.Address) []byte {
	return append(append(c.hashed[:0], c.secret[:]...), mailbox[:]...)
}

// groupOf may give two mailboxes one group, by a chance of one in 2^64. They would then count each other's notes, but never get them.
func (b *Boxes) groupOf(mailbox *format.Address) group {
	return group{mailboxesOf(b.h.Net.ShardOf(*mailbox)).kind, b.catalog.hash(b.catalog.keyed(mailbox))}
}

// digest stands for a run's mailbox, position and ids.
func (c *catalog) digest(mailbox *format.Address, p format.Position, notes int, id func(int) *format.NoteID) uint64 {
	data := append(c.keyed(mailbox), p.Lane.Operator)
	data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, uint64(p.Lane.Epoch)), p.Seq)
	for i := range notes {
		data = append(data, id(i)[:]...)
	}
	return c.hash(data)
}

// scanLaneRows visits the arrivals of a lane's runs that have no keys, with seqs in [from.Seq, to). It reports whether it came to the end.
func (b *Boxes) scanLaneRows(s *shard, from format.Position, to uint64, visit func(arrival uint64) bool) bool {
	g := laneGroup(s.id, from.Lane)
	scan := sheetScan{Boxes: b, from: rowKey{g, from.Seq}, to: rowKey{g, to}, patience: patient}
	for _, sh := range b.sheetsOf(s) {
		if !scan.through(sh, func(r row) bool { return visit(r.arrival) }) {
			return false
		}
	}
	for _, i := range s.from(from) {
		if e := &s.entries[i]; e.seq >= to {
			break
		} else if !visit(e.arrival) {
			return false
		}
	}
	return true
}

const noEnd = math.MaxUint64
