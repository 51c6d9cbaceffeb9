package check

import (
	"cmp"
	"slices"

	"noterelay.example/noterelay/internal/bench/history"
)

func (c *checker) checkFetches() {
	fetches := map[history.Party][]*history.Fetch{}
	all := slices.Collect(c.rec.Fetches.All())
	c.report.Checked.Fetches = len(all)
	for i, notes := range lookUpEach(c, all, func(f *history.Fetch) []history.ID { return f.Notes }) {
		f := all[i]
		fetches[f.Mailbox] = append(fetches[f.Mailbox], f)
		for j, n := range notes {
			if c.appear(f.Notes[j], n, f.Mailbox, "fetched by") {
				n.due = min(n.due, f.End)
			}
		}
	}
	due := map[history.Party][]*note{}
	for i := range c.notes {
		if n := &c.notes[i]; n.due != history.Never && fetches[n.To] != nil {
			due[n.To] = append(due[n.To], n)
		}
	}
	for mailbox, notes := range due {
		c.checkMailbox(notes, fetches[mailbox])
	}
}

// checkMailbox sweeps one mailbox's fetches in time, so that each looks only at the notes then waiting.
func (c *checker) checkMailbox(notes []*note, fetches []*history.Fetch) {
	slices.SortFunc(notes, func(m, n *note) int { return cmp.Compare(m.due, n.due) })
	slices.SortFunc(fetches, func(f, g *history.Fetch) int { return cmp.Compare(f.Start, g.Start) })
	var waiting []*note
	for _, f := range fetches {
		for ; len(notes) > 0 && c.before(notes[0].due, f.Start); notes = notes[1:] {
			waiting = append(waiting, notes[0])
		}
		held := setOf(f.Notes)
		waiting = slices.DeleteFunc(waiting, func(n *note) bool {
			spent := c.spentFrom(n)
			skipped := !held[n.ID] && c.before(f.End, spent)
			if skipped {
				c.violate(Skipped, "note %v waited for %v since %v, and the fetch from %v to %v lacks it", n.ID, n.To, n.due, f.Start, f.End)
			}
			return skipped || spent <= f.Start
		})
	}
}
