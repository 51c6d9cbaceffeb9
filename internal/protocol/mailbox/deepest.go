package mailbox

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// Listed is how many mailboxes a Census names.
const Listed = 8

// One step of a census is short, even among the remains of many emptied mailboxes.
const (
	stepShards    = 64
	stepMailboxes = 256
	stepIndexed   = 8192
)

// A Depth is how many notes wait in a mailbox.
type Depth struct {
	Mailbox format.Address
	Notes   uint64
	Copies  bool // Notes may count a note once for each operator that it was sent through
}

// Fullest returns the Listed fullest of these mailboxes, fullest first and each once. It reuses the slice.
func Fullest(depths []Depth) []Depth {
	slices.SortFunc(depths, func(a, b Depth) int { return cmp.Or(cmp.Compare(b.Notes, a.Notes), a.Mailbox.Compare(b.Mailbox)) })
	seen := map[format.Address]bool{}
	depths = slices.DeleteFunc(depths, func(d Depth) bool {
		repeated := seen[d.Mailbox]
		seen[d.Mailbox] = true
		return repeated || d.Notes == 0
	})
	return depths[:min(len(depths), Listed)]
}

// Waiting is Usage for counts of waiting notes. A closed mailbox has none, though it keeps those that have bounced.
func (b *Boxes) Waiting(mailbox format.Address) Usage {
	if b.isClosed(mailbox) {
		return Usage{}
	}
	return b.Usage(mailbox)
}

func (b *Boxes) isClosed(mailbox format.Address) bool { return b.Closed != nil && b.Closed(mailbox) }

// Deepest returns the fullest mailbox that it has seen grow. It looks at those of the last few
// runs that were filed, so it soon finds one that gets a large share of them.
func (b *Boxes) Deepest() Depth {
	deepest := Depth{Mailbox: b.deepest, Notes: b.Waiting(b.deepest).Notes}
	for _, mailbox := range b.lately {
		if notes := b.Waiting(mailbox).Notes; notes > deepest.Notes {
			deepest = Depth{Mailbox: mailbox, Notes: notes}
		}
	}
	b.deepest = deepest.Mailbox
	return deepest
}

// A Census finds the fullest mailboxes when someone asks, so that saving a note pays nothing for it.
type Census struct {
	Fullest []Depth

	shard format.Shard // where the next step begins
	from  format.Address
}

// Count takes one step of a census, and reports whether that passed the last mailbox.
func (b *Boxes) Count(c *Census) (wrapped bool) {
	found, to := b.fullestIndexed(nil, c.shard)
	found = slices.Concat(found, c.Fullest, []Depth{b.Deepest()})
	if c.shard == 0 {
		found = b.fullestTallied(found)
	}
	for i := range found {
		found[i].Notes = b.Waiting(found[i].Mailbox).Notes
	}
	from, room := host.TableMailbox.Key(c.shard).Name(c.from), stepMailboxes
	c.shard, c.from = to, format.Address{}
	b.h.Disk.Scan(from, host.TableMailbox.Key(c.shard), func(key, value []byte) bool {
		address := format.Address(host.FirstName(key))
		room--
		if room < 0 {
			c.shard, c.from = b.h.Net.ShardOf(address), address
			return false
		}
		if b.isClosed(address) {
			return true
		}
		var u Usage
		host.MustDecode(value, &u)
		if box := b.shardOf(address).box(&address); box != nil {
			u.Notes += uint64(box.notes)
		}
		found = append(found, Depth{Mailbox: address, Notes: u.Notes})
		return true
	})
	wrapped = int(c.shard) >= b.h.Net.Shards
	if wrapped {
		c.shard = 0
	}
	c.Fullest = Fullest(found)
	return wrapped
}

// fullestIndexed adds the fullest mailboxes in the indexes of some shards, and returns the shard after those.
func (b *Boxes) fullestIndexed(found []Depth, from format.Shard) (_ []Depth, to format.Shard) {
	least, seen := uint64(0), 0
	for to = from; int(to) < len(b.shards) && to < from+stepShards && seen < stepIndexed; to++ {
		boxes := b.shards[to].boxes
		seen += len(boxes)
		for i := range boxes {
			if uint64(boxes[i].notes) <= least || b.isClosed(boxes[i].address) {
				continue
			}
			found = Fullest(append(found, Depth{Mailbox: boxes[i].address, Notes: uint64(boxes[i].notes)}))
			if len(found) == Listed {
				least = found[Listed-1].Notes
			}
		}
	}
	return found, to
}

// fullestTallied adds the mailboxes with the largest tallies. A mailbox of under a few hundred runs may have none.
func (b *Boxes) fullestTallied(found []Depth) []Depth {
	type candidate struct {
		*tally
		sheet *sheet
	}
	var fullest []candidate
	for _, sh := range b.catalog.sheets {
		for i := range sh.tallies {
			t := &sh.tallies[i]
			at := slices.IndexFunc(fullest, func(c candidate) bool { return c.group == t.group })
			if at < 0 && len(fullest) < 2*Listed {
				fullest = append(fullest, candidate{t, sh})
			}
			if at < 0 {
				at = len(fullest) - 1
			}
			if t == fullest[at].tally || t.Notes > fullest[at].Notes {
				fullest[at] = candidate{t, sh}
				slices.SortStableFunc(fullest, func(x, y candidate) int { return cmp.Compare(y.Notes, x.Notes) })
			}
		}
	}
	for _, c := range fullest { // only a run knows the address
		sheetScan{Boxes: b, from: rowKey{c.group, 0}, to: rowKey{c.group, noEnd}, patience: patient, stopped: c.Notes == 0}.through(c.sheet, func(r row) bool {
			number, slot := blockOf(r.arrival)
			h := b.look(number).readParts(b.h.Disk, slot, kv.Head)
			found = append(found, Depth{Mailbox: h.Mailbox()})
			return false
		})
	}
	return found
}
