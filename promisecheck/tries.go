package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	betweenTries = 100 * time.Millisecond
	errorsKept   = 20 // different ones, since an error may hold a number that changes
)

// A failure is one error that a repeated call got, and when.
type failure struct {
	span
	text  string
	count int
}

// A history is how the tries of one call failed. Its last error alone is often just the check's own cancellation.
type history struct {
	failures []failure
	last     error
}

func (h *history) add(try span, err error) {
	h.last = err
	i := slices.IndexFunc(h.failures, func(f failure) bool { return f.text == err.Error() })
	if i >= 0 {
		h.failures[i].End = try.End
		h.failures[i].count++
		return
	}
	if len(h.failures) == errorsKept {
		h.failures = slices.Delete(h.failures, errorsKept/2, errorsKept/2+1) // keep the first and the latest
	}
	h.failures = append(h.failures, failure{try, err.Error(), 1})
}

func (h *history) Error() string {
	var lines []string
	for _, f := range h.failures {
		lines = append(lines, fmt.Sprintf("%d× from %v to %v: %s", f.count, f.Start, f.End, f.text))
	}
	return strings.Join(lines, " | ")
}

func (h *history) Unwrap() error { return h.last }

// persist retries try until it succeeds, or returns the history of its errors once ctx ends.
func persist(ctx context.Context, try func() error) error {
	var h history
	for {
		start := now()
		err := try()
		if err == nil {
			return nil
		}
		h.add(span{start, now()}, err)
		if ctx.Err() != nil {
			return &h
		}
		time.Sleep(betweenTries)
	}
}

// until is persist, which also gives up once patience is spent.
func until(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return persist(ctx, try)
}
