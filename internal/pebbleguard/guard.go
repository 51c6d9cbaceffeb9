// Package pebbleguard turns Pebble's failures into errors. Left to itself, Pebble would end the
// process, or hold writes up for ever, depending on which file it could not read or write.
package pebbleguard

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryPause slows a background job that failed, which Pebble starts again at once.
const retryPause = 50 * time.Millisecond

// A Guard remembers the first failure of one database, for good. It is also that database's logger.
type Guard struct {
	damaged error

	intact context.Context // its cause is the first failure
	fail   context.CancelCauseFunc

	park   func()
	parked chan struct{} // closed once one of Pebble's goroutines is parked in Fatalf
}

// New returns a guard that wraps the error damaged around each report of corrupt data.
func New(damaged error) *Guard {
	g := &Guard{damaged: damaged, parked: make(chan struct{})}
	g.intact, g.fail = context.WithCancelCause(context.Background())
	g.park = sync.OnceFunc(func() { close(g.parked) })
	return g
}

// Classify marks err as damage if it is one of Pebble's corruption errors.
func (g *Guard) Classify(err error) error {
	if pebble.IsCorruptionError(err) {
		return g.asDamage(err)
	}
	return err
}

func (g *Guard) asDamage(err error) error {
	if errors.Is(err, g.damaged) {
		return err
	}
	return fmt.Errorf("%w: %w", g.damaged, err)
}

// Open is pebble.Open under this guard. A missing file is damage, and so is any
// error that did not come from the system, since that is Pebble's verdict on its files.
func (g *Guard) Open(dir string, options *pebble.Options) (*pebble.DB, error) {
	if !options.ReadOnly {
		if err := numberByTime(options.FS, dir); err != nil {
			return nil, err
		}
	}
	db, err := pebble.Open(dir, options)
	errno, fromSystem := errors.AsType[syscall.Errno](err)
	if err != nil && g.Err() == nil && (!fromSystem || errno == syscall.ENOENT) {
		return nil, g.asDamage(err)
	}
	return db, err
}

// numberByTime has Pebble number its next files from the time, by a temporary file that it passes and deletes.
// After a restore it would otherwise use numbers again, and a table of the abandoned history could pass for a new one.
func numberByTime(fs vfs.FS, dir string) error {
	f, err := fs.Create(fs.PathJoin(dir, fmt.Sprintf("temporary.%d.dbtmp", time.Now().UnixMicro())), vfs.WriteCategoryUnspecified)
	if errors.Is(err, os.ErrNotExist) {
		return nil // there is no database yet
	} else if err != nil {
		return err
	}
	return f.Close()
}

// Fail records err, unless it is nil, and returns the first failure.
func (g *Guard) Fail(err error) error {
	if err != nil {
		g.fail(g.Classify(err))
	}
	return g.Err()
}

// Err returns the first failure, or nil.
func (g *Guard) Err() error { return context.Cause(g.intact) }

// Failed is closed at the first failure.
func (g *Guard) Failed() <-chan struct{} { return g.intact.Done() }

// OnFailure calls then, in a goroutine of its own, with the first failure.
func (g *Guard) OnFailure(then func(error)) { context.AfterFunc(g.intact, func() { then(g.Err()) }) }

// Run makes a call that uses Pebble, records its error, and returns the first failure.
// It stops waiting for the call if Pebble is parked, or once giveUp, which may be nil, is closed.
func (g *Guard) Run(giveUp <-chan struct{}, call func() error) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = g.Fail(call())
	}()
	select {
	case <-done:
	case <-g.parked:
	case <-giveUp:
	}
	return g.Err()
}

// Infof drops Pebble's chatter.
func (g *Guard) Infof(string, ...any) {}

// Errorf drops what the Listener hears of as well.
func (g *Guard) Errorf(string, ...any) {}

// Fatalf parks its caller: Pebble expects the process to end here, and could harm its files by going on.
func (g *Guard) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			err = fmt.Errorf("tables failed: %w", cause) // so that callers can test for a full disk
		}
	}
	_ = g.Fail(err)
	g.park()
	select {}
}

// Listener reports the failures of Pebble's background work to the guard.
func (g *Guard) Listener() *pebble.EventListener {
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { _ = g.Fail(g.asDamage(info.Details)) },
		BackgroundError: func(err error) {
			_ = g.Fail(err)
			time.Sleep(retryPause)
		},
	}
}
