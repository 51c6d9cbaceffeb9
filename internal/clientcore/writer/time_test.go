package writer

import (
	"testing"
	"time"
)

// A wakingHost always wants a transition, and counts its drafts, which are empty.
type wakingHost struct {
	Host
	knowsTime bool
	drafts    int
}

func (h *wakingHost) Due() time.Duration { return 0 }
func (h *wakingHost) KnowsTime() bool    { return h.knowsTime }

func (h *wakingHost) Draft() Draft {
	h.drafts++
	return emptyDraft{}
}

type emptyDraft struct{ Draft }

func (emptyDraft) End() (*Transition, error) { return nil, nil }

func TestAWriterDraftsNothingUntilItsHostKnowsTheTime(t *testing.T) {
	host := new(wakingHost)
	m := New(Config{MaxPayments: 1, Timeout: time.Second}, host, nil, nil)
	m.claim.phase = held
	if wait := m.build(); host.drafts != 0 || wait != Never {
		t.Errorf("after a sleep it makes %d drafts, and waits %v", host.drafts, wait)
	}
	host.knowsTime = true
	m.build()
	if host.drafts != 1 {
		t.Errorf("once it has the time it makes %d drafts", host.drafts)
	}
}
