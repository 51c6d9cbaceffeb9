package bench

import (
	"context"
	"errors"
	"sync"
)

// trouble collects what went wrong besides the notes' outcomes.
type trouble struct {
	log func(string, ...any)

	mu       sync.Mutex
	failures []string       // make the run fail
	warnings map[string]int // are to be expected under faults
}

func (t *trouble) fail(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failures = append(t.failures, err.Error())
	t.log("Failure: %v", err)
}

// warn counts the failures to do something, and logs the first.
func (t *trouble) warn(to string, err error) {
	if err == nil || errors.Is(err, context.Canceled) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.warnings[to]++
	if t.warnings[to] == 1 {
		t.log("The first failure to %s: %v", to, err)
	}
}
