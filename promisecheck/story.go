package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"noterelay.example/noterelay/client"
)

// A story is a small load with keys of its own, which runs beside the main one and meets the same faults.
// It begins new work while load lasts, and repeats each call until that has an answer or ctx ends.
type story func(ctx, load context.Context) error

// tell runs a story, which must end within patience of the load.
func (r *run) tell(ctx, load context.Context, name string, s story) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(load, func() { time.AfterFunc(patience, cancel) })
	if err := s(ctx, load); err != nil {
		add(r.record, &r.Unfinished, fmt.Sprintf("%s: %v", name, err))
	}
}

// persist retries try until it succeeds, or returns its last error once ctx ends.
func persist(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// decide repeats a write until it is saved or refused. It stays in doubt only if ctx ends.
func decide(ctx context.Context, write func() (client.Result, error)) (result client.Result) {
	_ = persist(ctx, func() (err error) {
		result, err = write()
		if result.Outcome != client.InDoubt {
			return nil
		}
		return err
	})
	return result
}

// rest waits for a while, or until ctx ends.
func rest(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}

// newFolder names a state folder that nobody has used.
func (r *run) newFolder() string {
	return filepath.Join(r.scratch, "story-"+strconv.FormatUint(r.folders.Add(1), 10))
}

// newAccount makes an account with new desks, and returns their keys in its order.
func (r *run) newAccount(size int) (*client.Account, []client.Key) {
	keys := make([]client.Key, size)
	for i := range keys {
		keys[i] = client.GenerateKey()
	}
	slices.SortFunc(keys, func(a, b client.Key) int { return a.Address().Compare(b.Address()) })
	account := &client.Account{Name: "promisecheck", Auditors: []client.Address{r.auditor.Address()}}
	for _, key := range keys {
		account.Partitions = append(account.Partitions, key.Address())
	}
	return account, keys
}
