package mailbox

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// Sheets are written on the loop, in steps too short to delay a round much.
const (
	stepEvery   = 2 * time.Millisecond
	stepPages   = 16
	mostHaste   = 4 // times that, when runs are filed faster than it would keep up with
	usualSheets = 7
	rowsPerRun  = 16 // that the jobs write for each, over its life

	fewDead      = 8 // rows, of which at most one is dead, are copied without asking which
	pageBytes    = 1 << 10
	mostUnsynced = 4 // of a job's blocks
	mergeShare   = 4 // of the free space, since a merge takes room before it frees any
)

// plan begins the jobs that are due.
func (b *Boxes) plan() {
	c := &b.catalog
	for i := len(c.sheets) - 1; i >= 0; i-- {
		if sh := c.sheets[i]; sh.live == 0 && !sh.busy {
			b.deleteSheet(sh)
		}
	}
	for rest := c.sheets; len(rest) > 0; {
		due := worthMerging(rest)
		if len(due) > 0 && lengthOf(due) <= b.diskFree/mergeShare {
			b.beginMerge(slices.Clone(due))
		}
		rest = rest[:len(rest)-max(len(due), 1)]
	}
	if b.flushDue() {
		b.beginFlush()
	}
	if !c.stepping && len(c.jobs) > 0 {
		c.stepping, c.stepped = true, b.h.Now
		b.h.Repeat(stepEvery, b.step)
	}
}

// worthMerging returns the last few sheets, from one that is not much larger than all after it. So a
// row is written about once each time that the waiting runs quadruple. A sheet that is half dead is written again by itself.
func worthMerging(sheets []*sheet) (due []*sheet) {
	var later uint64
	for i := len(sheets) - 1; i >= 0 && !sheets[i].busy; i-- {
		live := uint64(sheets[i].live)
		if 2*live < 3*later || later == 0 && 2*live <= sheets[i].runs {
			due = sheets[i:]
		}
		later += live
	}
	return due
}

func lengthOf(sheets []*sheet) (bytes uint64) {
	for _, sh := range sheets {
		for _, length := range sh.segments {
			bytes += length
		}
	}
	return bytes
}

func (b *Boxes) beginMerge(sheets []*sheet) {
	j := &job{Boxes: b, merges: sheets, out: &sheet{from: sheets[0].from, to: sheets[len(sheets)-1].to}}
	for _, sh := range sheets {
		sh.busy = true
		j.out.live += sh.live
		j.sources = append(j.sources, &source{refill: b.pagesOf(sh)})
	}
	b.begin(j)
}

func (b *Boxes) begin(j *job) {
	j.out.filter, j.out.untallied = newFilter(uint64(j.out.live)), make([]uint64, len(b.shards))
	b.catalog.jobs = append(b.catalog.jobs, j)
}

// step gives the newest jobs their turn first. They are the smallest, and a large one can wait.
func (b *Boxes) step() (again bool) {
	c, least := &b.catalog, stepPages*b.limits.pageRows()
	steps := int(min(b.h.Now-c.stepped, tickEvery) / stepEvery) // a busy loop comes to its timers late
	rows := max(steps*min(c.owed/int(tickEvery/stepEvery), mostHaste*least), least)
	c.owed, c.stepped = max(c.owed-rows, 0), b.h.Now
	if behind := len(c.sheets) - usualSheets; behind > 0 { // so a flood of runs slows the loop, and cannot leave the merges behind
		rows = max(rows, steps*least) * (1 + behind)
	}
	rows = b.trimIndex(rows)
	for i := len(c.jobs) - 1; i >= 0; i-- {
		j := c.jobs[i]
		rows = j.advance(rows)
		if len(j.sources) == 0 && len(j.unsynced) == 0 {
			c.jobs = slices.Delete(c.jobs, i, i+1)
			j.finish()
		}
	}
	b.plan()
	c.stepping = len(c.jobs) > 0 || c.flushing
	return c.stepping
}

// A source gives a job rows in order.
type source struct {
	rows   []row
	next   int
	refill func(rows []row) ([]row, supply)
}

// A supply is how a refill went.
type supply int

const (
	refilled supply = iota // though perhaps with no rows
	awaitsDisk
	exhausted
)

func (b *Boxes) pagesOf(sh *sheet) func([]row) ([]row, supply) {
	rest, slot, waited := sh.blocks, 0, time.Duration(0)
	return func(rows []row) ([]row, supply) {
		if len(rest) == 0 {
			return rows, exhausted
		}
		if slot == 0 && waited < lastLook && !b.h.Disk.Segments().Fetch(rest[0].place) {
			waited += stepEvery
			return rows, awaitsDisk
		}
		slot++
		rows = decodePage(rows, b.h.Disk.Segments().Read(rest[0].place, slot, kv.Body)[kv.Body])
		if slot == int(rest[0].pages) {
			rest, slot, waited = rest[1:], 0, 0
		}
		if fewDead*(sh.runs-uint64(sh.live)) > sh.runs {
			rows = b.liveRows(rows)
		}
		return rows, refilled
	}
}

// A job writes a sheet. Nothing points to its segments until it is finished, so a crash only wastes its work.
type job struct {
	*Boxes
	merges  []*sheet // none in a flush
	sources []*source
	out     *sheet

	begun     bool
	last      row
	groupRuns int    // in its mailbox
	untallied []row  // those, until there are enough for a tally
	tally     *tally // from then on
	fullest   int    // the most so far
	page      []byte
	pageRows  int
	pages     [][]byte // of the next block
	firsts    []row    // of those

	segment, written uint64
	unsynced         []kv.Writing
}

// advance reads up to so many rows, and returns how many it did not.
func (j *job) advance(rows int) int {
	for ; len(j.unsynced) > 0; j.unsynced = j.unsynced[1:] {
		place, done := j.unsynced[0]()
		if !done {
			break
		}
		j.out.blocks[len(j.out.blocks)-len(j.unsynced)].place = place
	}
	for rows > 0 && len(j.unsynced) < mostUnsynced && len(j.sources) > 0 {
		i := slices.IndexFunc(j.sources, func(s *source) bool { return s.next == len(s.rows) })
		if i < 0 {
			rows -= j.mergeRows(rows)
		} else if j.refill(i) {
			rows -= 1 + j.limits.pageRows()/8 // even a page of dead rows costs something
		} else {
			break
		}
	}
	if len(j.sources) == 0 {
		j.endGroup()
		j.endPage()
		j.endBlock()
	}
	return rows
}

func (j *job) refill(i int) (ready bool) {
	s := j.sources[i]
	rows, got := s.refill(s.rows[:0])
	s.rows, s.next = rows, 0
	if got == exhausted {
		j.sources = slices.Delete(j.sources, i, i+1)
	}
	return got != awaitsDisk
}

// mergeRows goes on until a source needs more. A shard that has been away gets its positions
// again, so two sources can have one key. The later one's row then comes first, and the other is dead.
func (j *job) mergeRows(most int) (rows int) {
	for {
		least := j.sources[0]
		for _, s := range j.sources[1:] {
			if !least.rows[least.next].less(&s.rows[s.next].rowKey) {
				least = s
			}
		}
		if r := &least.rows[least.next]; !j.begun || r.rowKey != j.last.rowKey {
			j.put(r)
		}
		least.next++
		rows++
		if rows == most || least.next == len(least.rows) {
			return rows
		}
	}
}

func (j *job) put(r *row) {
	if r.group != j.last.group {
		j.endGroup()
	}
	if r.isMailbox() {
		j.count(r)
	}
	if j.pageRows == 0 {
		j.firsts = append(j.firsts, *r)
	}
	j.page = appendRow(j.page, &j.last, r)
	j.last, j.begun = *r, true
	j.pageRows++
	if j.pageRows == j.limits.pageRows() || len(j.page) >= pageBytes {
		j.endPage()
	}
}

// count gives a mailbox a tally once it is deep, or the fullest so far, which a census wants to know.
func (j *job) count(r *row) {
	j.out.filter.add(r.group)
	j.out.runs++
	j.groupRuns++
	j.untallied = append(j.untallied, *r)
	if j.groupRuns < j.limits.deepRuns() && j.groupRuns <= j.fullest {
		return
	}
	if j.tally == nil {
		j.out.tallies = append(j.out.tallies, tally{group: r.group})
		j.tally = &j.out.tallies[len(j.out.tallies)-1]
	}
	for i := range j.untallied {
		if r := &j.untallied[i]; j.lives(r.arrival) {
			j.tally.add(r.usage())
		}
	}
	j.untallied = j.untallied[:0]
}

func (j *job) endGroup() {
	var bytes uint64
	for i := range j.untallied {
		bytes += uint64(j.untallied[i].bytes)
	}
	j.out.untallied[j.last.shard()] += bytes
	j.out.most, j.fullest = max(j.out.most, bytes), max(j.fullest, j.groupRuns)
	j.groupRuns, j.untallied, j.tally = 0, j.untallied[:0], nil
}

func (j *job) endPage() {
	if j.pageRows == 0 {
		return
	}
	j.pages, j.page, j.pageRows = append(j.pages, slices.Clone(j.page)), j.page[:0], 0
	if len(j.pages) == j.limits.blockPages() {
		j.endBlock()
	}
}

func (j *job) endBlock() {
	if len(j.pages) == 0 {
		return
	}
	var fences []byte
	for i := range j.firsts {
		fences = appendRow(fences, &j.firsts[max(i-1, 0)], &j.firsts[i])
	}
	j.out.blocks = append(j.out.blocks, sheetBlock{first: j.firsts[0].rowKey, pages: uint16(len(j.pages))})
	j.writeBlock(append([][]byte{fences}, j.pages...))
	j.pages, j.firsts = j.pages[:0], j.firsts[:0]
}

func (j *job) writeBlock(pages [][]byte) {
	files := j.h.Disk.Segments()
	if j.written == 0 {
		j.segment = j.segments.nextNumber()
	}
	var slots kv.Slots
	var bytes uint64
	for slot, page := range pages {
		slots.Add(slot)
		bytes += uint64(len(page))
	}
	j.unsynced = append(j.unsynced, files.Write(j.segment, slots, bytes, func(buf []byte, slot int, part kv.Part) []byte {
		if part == kv.Head {
			return buf
		}
		return append(buf, pages[slot]...)
	}))
	j.written += bytes
	if j.written >= files.FullAt() {
		j.endSegment()
	}
}

func (j *job) endSegment() {
	if j.written > 0 {
		j.h.Disk.Segments().End(j.segment)
		j.written = 0
	}
}

func (j *job) finish() {
	j.endSegment()
	for _, sh := range j.merges {
		j.deleteSheet(sh)
	}
	j.addSheet(j.out)
}
