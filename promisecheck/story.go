package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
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
	go func() {
		<-load.Done()
		rest(ctx, patience)
		if ctx.Err() == nil {
			log.Print(name, " did not end")
			r.dumped.Do(r.dumpGoroutines)
		}
		cancel()
	}()
	if err := s(ctx, load); err != nil {
		add(r.record, &r.Unfinished, fmt.Sprintf("%s: %v", name, err))
	}
}

// dumpGoroutines shows where a call hangs that gives no error.
func (r *run) dumpGoroutines() {
	var stacks bytes.Buffer
	err := pprof.Lookup("goroutine").WriteTo(&stacks, 1)
	path := filepath.Join(r.scratch, "goroutines.txt")
	if err := errors.Join(err, os.WriteFile(path, stacks.Bytes(), 0o600)); err != nil {
		log.Print(err)
		return
	}
	log.Print("the goroutines are in ", path)
}

// decide repeats a write until it is saved or refused. It stays in doubt only if ctx ends.
func decide(ctx context.Context, write func() (client.Result, error)) (result client.Result) {
	err := persist(ctx, func() (err error) {
		result, err = write()
		if result.Outcome != client.InDoubt {
			return nil
		}
		return err
	})
	if err != nil {
		log.Print("a write stayed in doubt: ", err)
		result.Err = err
	}
	return result
}

// rest waits for a while, or until ctx ends.
func rest(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}

// newAccount makes an account with new desks, and returns their keys in its order. Those pay its banks straight.
func (r *run) newAccount(size int, banks ...client.Address) (*client.Account, []client.Key) {
	keys := make([]client.Key, size)
	for i := range keys {
		keys[i] = client.GenerateKey()
	}
	slices.SortFunc(keys, func(a, b client.Key) int { return a.Address().Compare(b.Address()) })
	account := &client.Account{Name: "promisecheck", Auditors: []client.Address{r.auditor.Address()}, Banks: banks}
	for _, key := range keys {
		account.Partitions = append(account.Partitions, key.Address())
	}
	return account, keys
}

// addTellers gives an account that is not founded yet so many tellers, and returns their keys.
func addTellers(account *client.Account, count int) (keys []client.Key) {
	for range count {
		key := client.GenerateKey()
		keys = append(keys, key)
		account.Partitions = append(account.Partitions, key.Address())
		account.Tellers.Addresses = append(account.Tellers.Addresses, key.Address())
	}
	return keys
}

// runTeller has a teller work until its writer is crashed.
func (r *run) runTeller(ctx context.Context, c *client.Client, account *client.Account, key client.Key) *client.Writer {
	w := r.openWriter(c, key, client.WriterOptions{Account: account, Recovery: recoveryOf(key).Secret.Address()})
	go func() { _ = w.Follow(ctx) }() // if it stops early, wallets cannot pay
	return w
}
