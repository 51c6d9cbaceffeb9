package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/pause"
)

// A tellerPair is one teller on its two hosts, which know of each other only through its chain.
type tellerPair struct {
	run    *run
	number int
	key    files.TellerKey
	places int // how many of the hosts it uses

	mu    sync.Mutex
	hosts [2]*tellerHost // nil while one is down
}

type tellerHost struct {
	tellerProgram
	client *client.Client
	stop   func()
}

func (r *run) eachTeller(ctx context.Context, do func(context.Context, *tellerPair) error) error {
	return each(ctx, len(r.tellers), func(ctx context.Context, i int) error {
		if err := do(ctx, r.tellers[i]); err != nil {
			return fmt.Errorf("teller %d: %w", r.tellers[i].number, err)
		}
		return nil
	})
}

// openTellers returns once every process's tellers are in its record, and at work.
func (r *run) openTellers(ctx context.Context) error {
	if !r.hasTellers() {
		return nil
	}
	for i, address := range r.Account.Tellers.Addresses {
		r.isTeller[address] = true
		if r.partOfTeller(i) != r.Part {
			continue
		}
		key, found := r.tellerKeys[address]
		if !found {
			return fmt.Errorf("the key of teller %d is not in the folder %q, beside that of the desks' keys", i, tellersFolder)
		}
		r.tellers = append(r.tellers, &tellerPair{run: r, number: i, key: key})
	}
	if err := r.eachTeller(ctx, func(ctx context.Context, t *tellerPair) (err error) {
		t.places, err = r.programs.enrol(ctx, t)
		return err
	}); err != nil {
		return err
	}
	if err := r.startTellers(ctx); err != nil {
		return err
	}
	_, err := meet(ctx, r, "done with the tellers", true)
	return err
}

// startTellers starts each standby once its first host is active.
func (r *run) startTellers(ctx context.Context) error {
	return r.eachTeller(ctx, func(inner context.Context, t *tellerPair) error {
		first := t.start(ctx, 0)
		limited, cancel := context.WithTimeout(inner, patience)
		defer cancel()
		if err := pause.Until(limited, lookEvery, func() (bool, error) { return first.active(), nil }); err != nil {
			return fmt.Errorf("could not claim its chain: %w", err)
		}
		if t.places > 1 {
			t.start(ctx, 1)
		}
		return nil
	})
}

func (r *run) stopTellers(crash bool) {
	var stopping sync.WaitGroup
	defer stopping.Wait()
	for _, t := range r.tellers {
		for place := range t.hosts {
			stopping.Go(func() { t.end(place, crash) })
		}
	}
}

func (t *tellerPair) stateDir(place int) string {
	return filepath.Join(t.run.options.Dir, "tellers", fmt.Sprint(t.number, "-", place))
}

func (t *tellerPair) start(ctx context.Context, place int) *tellerHost {
	h := new(tellerHost)
	asTeller(ctx, func(ctx context.Context) {
		h.client = t.run.newClient()
		h.tellerProgram = t.run.programs.newTeller(h.client, t, place)
		h.stop = inBackground(ctx, func(ctx context.Context) {
			if err := h.Run(ctx); ctx.Err() == nil && t.host(place) == h {
				t.run.trouble.fail(fmt.Errorf("a host of teller %d stopped: %w", t.number, err))
			}
		})
	})
	t.replace(place, h)
	return h
}

func (t *tellerPair) host(place int) *tellerHost {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hosts[place]
}

func (t *tellerPair) replace(place int, h *tellerHost) (old *tellerHost) {
	t.mu.Lock()
	defer t.mu.Unlock()
	old, t.hosts[place] = t.hosts[place], h
	return old
}

func (t *tellerPair) end(place int, crash bool) {
	h := t.replace(place, nil)
	if h == nil {
		return
	}
	if crash {
		h.Crash()
	}
	h.stop()
	h.client.Close()
}

// play crashes the active host at each of the teller's events, and starts it again at that event's end.
func (t *tellerPair) play(ctx context.Context) {
	var playing sync.WaitGroup
	defer playing.Wait()
	for _, e := range t.run.Events {
		if e.Teller == nil || *e.Teller != t.number {
			continue
		}
		playing.Go(func() {
			if !e.At.Reach(ctx, t.run.start) {
				return
			}
			during, cancel := context.WithDeadline(ctx, t.run.start.Add(t.run.End(e).Duration()))
			defer cancel()
			place, err := t.awaitActive(during)
			if err != nil {
				t.run.trouble.warn("find a teller's active host to crash", err)
				return
			}
			t.run.options.Log("%6.1f s: %v", e.At, e)
			t.end(place, true)
			if t.run.End(e).Reach(ctx, t.run.start) {
				t.start(ctx, place)
			}
		})
	}
}

func (t *tellerPair) awaitActive(ctx context.Context) (place int, err error) {
	err = pause.Until(ctx, lookEvery, func() (bool, error) {
		for place = range t.hosts {
			if h := t.host(place); h != nil && h.active() {
				return true, nil
			}
		}
		return false, nil
	})
	return place, err
}

// awaitEmpty waits until the teller's hosts have consumed all that waits.
func (t *tellerPair) awaitEmpty(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errors.New("notes still wait for the teller"))
	defer cancel()
	return pause.Until(ctx, 10*lookEvery, func() (bool, error) {
		for _, err := range t.run.connections.use(t.number, 0).Inbox(ctx, t.key.Key) {
			return false, err
		}
		return true, nil
	})
}
