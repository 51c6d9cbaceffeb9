package mailbox

import (
	"hash/maphash"
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// cachedViews is enough that few share a place, among the mailboxes whose fetches or transitions are under way.
const cachedViews = 4096

// viewedRows is how many rows all views may have room for, at 56 bytes each.
const viewedRows = 64 * cachedViews

// A view is what the sheets say of one mailbox. Making it reads a page of each, so only a mailbox that is read has one.
type view struct {
	mailbox format.Address
	group   group
	sheets  []*sheet
	tallies []*tally // by sheet
	rows    []row    // of the sheets without a tally, in order; some may have died since
	found   int      // the row after the last that FindWhole found
}

var noView = new(view)

// view returns a mailbox's view, valid until the next call, or nil if it gave up.
func (b *Boxes) view(s *shard, mailbox *format.Address, p patience) *view {
	c, sheets := &b.catalog, b.sheetsOf(s)
	if len(sheets) == 0 {
		return noView
	}
	if c.views == nil || c.viewed > b.h.Scale(viewedRows) {
		c.views, c.viewed = make([]view, b.h.Scale(cachedViews)), 0
	}
	v := &c.views[maphash.Bytes(hashSeed, mailbox[:])%uint64(len(c.views))]
	if len(v.sheets) == len(sheets) && v.mailbox == *mailbox {
		return v
	}
	*v = view{mailbox: *mailbox, group: b.groupOf(mailbox), tallies: v.tallies[:0], rows: v.rows[:0]}
	whole, scan := true, sheetScan{Boxes: b, from: rowKey{v.group, 0}, to: rowKey{v.group, noEnd}, patience: p}
	keep := func(r row) bool {
		c.viewed -= cap(v.rows)
		v.rows = append(v.rows, r)
		c.viewed += cap(v.rows)
		return true
	}
	for _, sh := range sheets { // each of them even if one is not in memory, so that the disk reads all at once
		t := sh.tally(v.group)
		v.tallies = append(v.tallies, t)
		whole = (t != nil || sh.filter.excludes(v.group) || scan.through(sh, keep)) && whole
	}
	if !whole {
		return nil
	}
	v.sheets = sheets
	return v
}

// addSheets adds a mailbox's runs in the sheets to a usage.
func (b *Boxes) addSheets(u *Usage, v *view) {
	for _, t := range v.tallies {
		if t != nil {
			u.add(t.Usage)
		}
	}
	for i := range v.rows {
		if r := &v.rows[i]; b.lives(r.arrival) {
			u.add(r.usage())
		}
	}
}

func (r *row) usage() Usage { return Usage{r.arrival, r.arrival + 1, uint64(r.notes), uint64(r.bytes)} }

// A listing is what is known of a mailbox's run without reading it.
type listing struct {
	arrival uint64
	mark    format.NoteMark // or 0
	keyed   []byte          // the value of its key, if it has one
}

func (r *row) listing() listing { return listing{arrival: r.arrival, mark: r.mark} }

// scanMailboxRows visits a mailbox's runs that arrived in [from, to), and have no keys. The visit must ask for no other view.
func (b *Boxes) scanMailboxRows(s *shard, mailbox *format.Address, from, to uint64, visit func(listing) bool) {
	if from < s.covered && !b.scanView(b.view(s, mailbox, patient), from, to, visit) {
		return
	}
	if box := s.box(mailbox); box != nil {
		for i := s.seek(box, from); i != 0 && s.entries[i].arrival < to; i = s.entries[i].next {
			if e := &s.entries[i]; !visit(listing{arrival: e.arrival, mark: e.mark}) {
				return
			}
		}
	}
}

func (b *Boxes) scanView(v *view, from, to uint64, visit func(listing) bool) bool {
	rows := v.rows
	scan := sheetScan{Boxes: b, from: rowKey{v.group, from}, to: rowKey{v.group, to}, patience: patient}
	visitRow := func(r row) bool { return visit(r.listing()) }
	for i, sh := range v.sheets {
		if t := v.tallies[i]; t != nil && t.Notes > 0 && from < t.End && t.Front < to && !scan.through(sh, visitRow) {
			return false
		}
		for ; len(rows) > 0 && rows[0].arrival < sh.to; rows = rows[1:] {
			if arrival := rows[0].arrival; from <= arrival && arrival < to && b.lives(arrival) && !visit(rows[0].listing()) {
				return false
			}
		}
	}
	return true
}

// FindWhole finds a mailbox's run at a position without reading it, if its notes have exactly these ids. It
// looks only among a wallet's filed runs, which are each in another part of the disk. FindIDs finds all runs.
func (b *Boxes) FindWhole(mailbox format.Address, p format.Position, ids []format.NoteID) (ref Ref, found bool) {
	s := b.shardOf(mailbox)
	digest := b.catalog.digest(&mailbox, p, len(ids), func(i int) *format.NoteID { return &ids[i] })
	if i := s.find(p); i != 0 {
		if s.entries[i].digest != digest {
			return ref, false
		}
		return s.ref(i), true
	}
	v := b.view(s, &mailbox, patient)
	for _, start := range [...]int{v.found, 0} { // sources mostly come in order
		if i := slices.IndexFunc(v.rows[start:], func(r row) bool { return r.digest == digest && b.lives(r.arrival) }); i >= 0 {
			r := &v.rows[start+i]
			v.found = start + i + 1
			return Ref{p, r.arrival, uint64(r.notes), uint64(r.bytes)}, true
		}
	}
	return ref, false
}
