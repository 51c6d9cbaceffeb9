package model

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
)

var large = flag.Bool("large", false, "also check the models that take minutes")

var (
	errFork  = errors.New("two certificates conflict")
	errLost  = errors.New("a committed entry is on no majority")
	errStuck = errors.New("a majority cannot agree on a log by itself")
	errOwed  = errors.New("a majority cannot restore the past by itself")
)

// check holds a state to the promises.
func (m rules) check(s *state, certs []ballot, majorities [][]int) error {
	var chain log
	for _, cert := range certs {
		if cert.extends(chain) {
			chain = cert.log
		} else if !chain.extends(cert.log) {
			return errFork
		}
	}
	for _, survivors := range majorities {
		var stored numbers
		for _, i := range survivors {
			stored |= (s.replicas[i].stored | s.replicas[i].aside) & span(0, s.replicas[i].shared(chain))
		}
		if stored != span(0, chain.length()) {
			return errLost
		}
		if err := m.recover(*s, survivors, certs, chain); err != nil {
			return err
		}
		forgetful := *s // as after lost disks and archives
		for _, i := range survivors {
			forgetful.replicas[i].stored &^= span(0, max(s.replicas[i].committed, 1)-1)
		}
		if err := m.recover(forgetful, survivors, certs, chain); errors.Is(err, errStuck) {
			return err
		}
	}
	return nil
}

// recover fails unless the survivors alone come to one log, with all that is committed, so that any can lead. They must then owe nothing.
func (m rules) recover(s state, survivors []int, certs []ballot, chain log) error {
	for before := (state{}); before != s; {
		before = s
		for _, i := range survivors {
			for _, peer := range survivors {
				m.pull(&s.replicas[i], s.replicas[peer], certs)
				m.mend(&s.replicas[i], s.replicas[peer])
			}
		}
	}
	first := s.replicas[survivors[0]]
	differs := func(i int) bool {
		return s.replicas[i].ballot != first.ballot || s.replicas[i].committed != first.committed
	}
	if !first.extends(chain) || slices.ContainsFunc(survivors, differs) {
		return errStuck
	}
	if slices.ContainsFunc(survivors, func(i int) bool { return s.replicas[i].stored != span(0, first.length()) }) {
		return errOwed
	}
	return nil
}

func (r replica) key() (key [12]byte) {
	key = [12]byte{r.term, r.promise, r.committed, byte(r.stored), 11: byte(r.aside)}
	copy(key[4:], r.log[:])
	copy(key[8:], r.voted[:])
	return key
}

// explore returns how many states there are, or the first that breaks a promise.
func (m rules) explore() (int, error) {
	seen, queue, majorities := map[state]bool{{}: true}, []state{{}}, m.majorities()
	visit := func(s state) {
		slices.SortFunc(s.replicas[:m.replicas], func(a, b replica) int { // they differ only by name
			x, y := a.key(), b.key()
			return bytes.Compare(x[:], y[:])
		})
		if !seen[s] {
			seen[s], queue = true, append(queue, s)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		certs := m.certificates(&s)
		if err := m.check(&s, certs, majorities); err != nil {
			return 0, fmt.Errorf("%w: %+v", err, s)
		}
		for i := range int(m.replicas) {
			m.steps(s, i, certs, majorities, visit)
		}
	}
	return len(seen), nil
}

func TestEveryStateKeepsThePromises(t *testing.T) {
	models := []rules{{replicas: 3, terms: 2, length: 2}, {replicas: 3, terms: 1, length: 4}, {replicas: 5, terms: 1, length: 2}}
	if *large {
		models = append(models, rules{replicas: 3, terms: 2, length: 3}, rules{replicas: 5, terms: 1, length: 3})
	}
	for _, m := range models {
		t.Run(fmt.Sprintf("%d replicas, %d terms, %d entries", m.replicas, m.terms, m.length), func(t *testing.T) {
			t.Parallel()
			states, err := m.explore()
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("%d states", states)
		})
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for broken, want := range map[rules]error{
		{dropsTail: true}:     errLost,
		{dropsRemnant: true}:  errLost,
		{stopsAtHole: true}:   errOwed,
		{waitsWithTail: true}: errStuck,
	} {
		broken.replicas, broken.terms, broken.length = 3, 1, 4
		if _, err := broken.explore(); !errors.Is(err, want) {
			t.Errorf("%+v: got %v, want %v", broken, err, want)
		}
	}
}
