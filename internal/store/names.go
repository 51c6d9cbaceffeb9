package store

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// After a restore, a store numbers its rounds as it did in the history that was abandoned. So each start draws a tag, and a log file's
// name says which start wrote it and which wrote the round before. A copy from another history then replaces no file, and follows none.

const (
	logPattern      = "%016x-%016x-%016x.log"
	untaggedPattern = "%016x.log" // of formats 1 to 5
)

// A tag tells one start of a store from all others. It is 0 for those of formats 1 to 5, and before the first round.
type tag uint64

func drawTag() tag { return tag(max(rand.Uint64(), 1)) }

// A logName is that of a log file.
type logName struct {
	first           uint64 // round
	follows, writer tag
}

func (n logName) String() string {
	if n.writer == 0 {
		return fmt.Sprintf(untaggedPattern, n.first)
	}
	return fmt.Sprintf(logPattern, n.first, n.follows, n.writer)
}

// list returns the name of every log file on disk, in the order of their first rounds.
func (l *roundLog) list() (found []logName, err error) {
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		var n logName
		_, _ = fmt.Sscanf(name, logPattern, &n.first, &n.follows, &n.writer) // an untagged name ends early
		if n.String() == name {
			found = append(found, n)
		}
	}
	slices.SortFunc(found, func(a, b logName) int { return cmp.Compare(a.first, b.first) })
	return found, err
}

// listNumbered returns the numbers in the names that fit a pattern, in order.
func listNumbered(fs vfs.FS, dir, pattern string) (numbers []uint64, err error) {
	names, err := fs.List(dir)
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, pattern, &number); err == nil && name == fmt.Sprintf(pattern, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}
