// Package try is the few helpers that nearly every test needs.
package try

import (
	"errors"
	"iter"
	"testing"
	"time"
)

// A Test is a *testing.T, a *testing.B, or a property test's stand-in for one.
type Test interface {
	Helper()
	Fatalf(format string, args ...any)
}

// Long has `go test -short` skip a test. It is for those that start real nodes or compute for many seconds.
// Each harness that starts nodes calls it.
func Long(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("it is a long test, which -short leaves out")
	}
}

// Value returns the result of a call that only prepares a test, and panics if that failed.
func Value[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// All is Value for each item of a sequence.
func All[T any](sequence iter.Seq2[T, error]) (all []T) {
	for item, err := range sequence {
		all = append(all, Value(item, err))
	}
	return all
}

// OK ends the test if there is an error.
func OK(t Test, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatalf("%v", err)
	}
}

// Until waits for a condition. It ends the test after a time that a slow machine will not reach.
func Until(t Test, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
