package folder

import (
	"context"
	"encoding/binary"
	"time"

	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format"
)

const (
	LimitEvery = time.Second
	// stretchesPerLimit is how finely LimitEvents counts. It deletes a stretch of events at a time.
	stretchesPerLimit = 64
)

// EventSizes knows how large the stored events are, in stretches from the oldest on.
type EventSizes struct {
	Book      *Book
	Limit     uint64
	stretches []eventStretch
	bytes     uint64 // of all the stretches
	Last      uint64 // the number up to which events are counted
}

type eventStretch struct{ last, bytes uint64 }

// Count adds the events that were committed since it last ran.
func (s *EventSizes) Count(ctx context.Context) error {
	head, _ := s.Book.Head()
	for ctx.Err() == nil {
		key, value, err := s.Book.Store.Next(layout.Numbered(layout.EventPrefix, s.Last+1), layout.Numbered(layout.EventPrefix, head.Number+1))
		if err != nil || value == nil {
			return err
		}
		s.Last = binary.BigEndian.Uint64([]byte(key[len(layout.EventPrefix):]))
		if n := len(s.stretches); n == 0 || s.stretches[n-1].bytes >= s.Limit/stretchesPerLimit {
			s.stretches = append(s.stretches, eventStretch{})
		}
		newest := &s.stretches[len(s.stretches)-1]
		newest.last = s.Last
		newest.bytes += uint64(len(value))
		s.bytes += uint64(len(value))
	}
	return context.Cause(ctx)
}

// Trim deletes the oldest stretches that are handled, until the rest fit the limit.
func (s *EventSizes) Trim(net *format.Network) error {
	handled, err := s.Book.Number(layout.BookmarkKey)
	if err != nil {
		return err
	}
	var upTo uint64
	for s.bytes > s.Limit && s.stretches[0].last <= handled {
		upTo = s.stretches[0].last
		s.bytes -= s.stretches[0].bytes
		s.stretches = s.stretches[1:]
	}
	return s.Book.Trim(net, upTo)
}
