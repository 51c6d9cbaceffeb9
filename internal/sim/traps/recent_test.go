package traps

import "testing"

// A feed's last places are served and compared from memory. The reader here has a past state of the
// chain there, and the chain changes several times at one place of the other's feed.
func TestAFeedInMemoryTellsAChainsLatestState(t *testing.T) {
	s, n := five(t)
	w := s.Writer()
	s.Commit(n[0], w, w.Next(nil))
	s.Run(ages)
	s.Isolate(n[4])
	s.Commit(n[1], w, w.Next(nil)) // in a new term, so that the first change is only a promise
	s.Commit(n[1], w, w.Next(nil))
	s.tells(n[4], w)
}
