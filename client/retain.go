package client

import (
	"context"
	"encoding/binary"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/pause"
)

const (
	limitEvery = time.Second
	// stretchesPerLimit is how finely LimitEvents counts. It deletes a stretch of events at a time.
	stretchesPerLimit = 64
)

// LimitEvents deletes the oldest events whenever the stored ones pass maxBytes, until ctx ends or the writer
// stops. It deletes none past the bookmark, so those that are not handled may pass the limit.
// A desk keeps a few bytes of each idempotency key, by which it finds the rest in its chain.
func (w *Writer) LimitEvents(ctx context.Context, maxBytes uint64) error {
	sizes := &eventSizes{book: w.book, limit: maxBytes, last: w.Trimmed()}
	for {
		err := sizes.count(ctx)
		if err == nil {
			err = sizes.trim(w.client.net)
		}
		switch {
		case w.Err() != nil: // which has closed the store
			return w.Err()
		case err != nil:
			return err
		case !pause.For(ctx, limitEvery):
			return context.Cause(ctx)
		}
	}
}

// eventSizes knows how large the stored events are, in stretches from the oldest on.
type eventSizes struct {
	book      *book
	limit     uint64
	stretches []eventStretch
	bytes     uint64 // of all the stretches
	last      uint64 // the number up to which events are counted
}

type eventStretch struct{ last, bytes uint64 }

// count adds the events that were committed since it last ran.
func (s *eventSizes) count(ctx context.Context) error {
	head, _ := s.book.head()
	for ctx.Err() == nil {
		key, value, err := s.book.store.Next(layout.Numbered(layout.EventPrefix, s.last+1), layout.Numbered(layout.EventPrefix, head.Number+1))
		if err != nil || value == nil {
			return err
		}
		s.last = binary.BigEndian.Uint64([]byte(key[len(layout.EventPrefix):]))
		if n := len(s.stretches); n == 0 || s.stretches[n-1].bytes >= s.limit/stretchesPerLimit {
			s.stretches = append(s.stretches, eventStretch{})
		}
		newest := &s.stretches[len(s.stretches)-1]
		newest.last = s.last
		newest.bytes += uint64(len(value))
		s.bytes += uint64(len(value))
	}
	return context.Cause(ctx)
}

// trim deletes the oldest stretches that are handled, until the rest fit the limit.
func (s *eventSizes) trim(net *Network) error {
	handled, err := s.book.number(layout.BookmarkKey)
	if err != nil {
		return err
	}
	var upTo uint64
	for s.bytes > s.limit && s.stretches[0].last <= handled {
		upTo = s.stretches[0].last
		s.bytes -= s.stretches[0].bytes
		s.stretches = s.stretches[1:]
	}
	return s.book.trim(net, upTo)
}
