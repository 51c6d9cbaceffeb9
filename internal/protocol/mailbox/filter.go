package mailbox

// mostFiltered is the most runs in a sheet that gets a filter. A larger one has most mailboxes anyway.
const mostFiltered = 4 << 20

// A filter is a Bloom filter of a sheet's mailboxes, with a byte for each run. It is only in memory, and an empty one passes all.
type filter []uint64

func newFilter(runs uint64) filter {
	if runs > mostFiltered {
		return nil
	}
	return make(filter, runs/8+1)
}

// bitsOf picks four bits of one word. A group's name is a hash already.
func (f filter) bitsOf(g group) (word *uint64, bits uint64) {
	return &f[g.name>>32*uint64(len(f))>>32], 1<<(g.name%64) | 1<<(g.name>>6%64) | 1<<(g.name>>12%64) | 1<<(g.name>>18%64)
}

func (f filter) add(g group) {
	if len(f) > 0 {
		word, bits := f.bitsOf(g)
		*word |= bits
	}
}

func (f filter) excludes(g group) bool {
	if len(f) == 0 {
		return false
	}
	word, bits := f.bitsOf(g)
	return *word&bits != bits
}
