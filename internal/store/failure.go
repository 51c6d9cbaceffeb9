package store

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// ErrDamaged marks stored data that is missing or fails its checksum. A full or
// failing disk is not damage: those errors wrap the system's, such as syscall.ENOSPC.
var ErrDamaged = errors.New("store is damaged")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}

// classify marks Pebble's corruption errors as ErrDamaged.
func classify(err error) error {
	if pebble.IsCorruptionError(err) && !errors.Is(err, ErrDamaged) {
		return damaged("%w", err)
	}
	return err
}

func fromSystem(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno)
}

// health remembers a store's first error, for good. It is also Pebble's logger.
type health struct {
	once   sync.Once
	err    error         // set before failed closes
	failed chan struct{} // closed at the first error

	wedge  func()
	wedged chan struct{} // closed once a Pebble goroutine is parked in Fatalf
}

func newHealth() *health {
	h := &health{failed: make(chan struct{}), wedged: make(chan struct{})}
	h.wedge = sync.OnceFunc(func() { close(h.wedged) })
	return h
}

// fail records err, unless it is nil, and returns the store's first error.
func (h *health) fail(err error) error {
	if err != nil {
		h.once.Do(func() {
			h.err = classify(err)
			close(h.failed)
		})
	}
	return h.failure()
}

func (h *health) failure() error {
	select {
	case <-h.failed:
		return h.err
	default:
		return nil
	}
}

// must panics as kv.Map specifies if a read failed.
func (h *health) must(err error) {
	if err != nil {
		_ = h.fail(err)
		panic(kv.Failure{Err: classify(err)})
	}
}

// guard runs work that uses Pebble, and stops waiting for it if Pebble is wedged.
func (h *health) guard(call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return h.fail(err)
	case <-h.wedged:
		return h.failure()
	}
}

func (h *health) Infof(string, ...any)  {}
func (h *health) Errorf(string, ...any) {}

// Fatalf parks its caller: Pebble expects the process to end here, and could
// harm its files by going on.
func (h *health) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			err = fmt.Errorf("tables failed: %w", cause)
		}
	}
	_ = h.fail(err)
	h.wedge()
	select {}
}

func (h *health) listener() *pebble.EventListener {
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { _ = h.fail(damaged("%w", info.Details)) },
		BackgroundError: func(err error) {
			_ = h.fail(err)
			time.Sleep(50 * time.Millisecond) // Pebble starts the job again at once, until it is closed.
		},
	}
}
