package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
)

// An untimed run does not ask how soon writes go on, which depends on the machine. It waits until they have,
// and causes no further fault meanwhile, since that might free what was stuck.

const (
	sendsTo      = "sends to desk"
	paymentsFrom = "payments from desk"
	ringPayments = "payments from wallet"
	twinMessages = "messages from the twins of trader"

	idle = moment(math.MaxInt64) // for a stream that has nothing to save
)

// A stream is writes of one kind, from or to one desk or wallet.
type stream struct {
	what string
	desk int
}

func (s stream) String() string { return fmt.Sprint(s.what, " ", s.desk) }

// stream returns the one that a write belongs to.
func (w *write) stream() stream {
	if w.From == outside {
		return stream{sendsTo, w.To}
	}
	return stream{paymentsFrom, w.From}
}

// progress follows the streams of a load.
type progress struct {
	began    sync.Map     // from a stream to when its last saved write began
	restarts sync.RWMutex // a desk holds it for reading while it changes its writer
}

// reach notes that a stream has saved a write that began at this time. A new stream starts at 0.
func (p *progress) reach(s stream, began moment) { p.began.Store(s, began) }

// await waits until each stream has saved a write that began after this call.
// No desk restarts meanwhile, since a slow machine may need longer for a restart than the time between two.
func (p *progress) await(ctx context.Context) error {
	p.restarts.Lock()
	defer p.restarts.Unlock()
	start, stopped := now(), map[string]stream{}
	for s := range p.began.Range {
		stopped[s.(stream).String()] = s.(stream)
	}
	return until(ctx, func() error {
		maps.DeleteFunc(stopped, func(_ string, s stream) bool {
			began, _ := p.began.Load(s)
			return began.(moment) > start
		})
		if len(stopped) > 0 {
			return fmt.Errorf("these have stopped: %s", strings.Join(slices.Sorted(maps.Keys(stopped)), ", "))
		}
		return nil
	})
}

// awaitWrites is for moments at which every write must be possible. A timed run leaves them to the judge.
func (r *run) awaitWrites(ctx context.Context) error {
	if !r.Untimed {
		return nil
	}
	return r.progress.await(ctx)
}
