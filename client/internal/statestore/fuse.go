package statestore

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// retryPause slows a background job that failed, which Pebble starts again at once.
const retryPause = 50 * time.Millisecond

// A fuse blows at Pebble's first failure. Left to itself, Pebble would end the caller's
// process, panic, or hold writes up for ever, depending on which file it could not write.
type fuse struct {
	intact context.Context
	blow   context.CancelCauseFunc
}

func newFuse() *fuse {
	intact, blow := context.WithCancelCause(context.Background())
	return &fuse{intact, blow}
}

// err returns the first failure, or nil.
func (f *fuse) err() error { return context.Cause(f.intact) }

func (f *fuse) blowOn(err error) {
	if err != nil {
		f.blow(err)
	}
}

// guard runs a call that writes. Once the fuse has blown, it waits only so much longer.
func (f *fuse) guard(patience time.Duration, call func() error) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		f.blowOn(call())
	}()
	select {
	case <-done:
	case <-f.intact.Done():
		select {
		case <-done:
		case <-time.After(patience):
		}
	}
	return f.err()
}

func (f *fuse) Infof(string, ...any)  {}
func (f *fuse) Errorf(string, ...any) {}

// Fatalf must not return, since Pebble could then harm its files.
func (f *fuse) Fatalf(format string, args ...any) {
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			f.blow(cause) // so that callers can test for a full disk
		}
	}
	f.blow(fmt.Errorf(format, args...))
	select {}
}

func (f *fuse) listener() *pebble.EventListener {
	return &pebble.EventListener{
		DataCorruption:  func(info pebble.DataCorruptionInfo) { f.blow(info.Details) },
		BackgroundError: func(err error) { f.blow(err); time.Sleep(retryPause) },
	}
}
