package client_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// farWrite is how long a write takes among operators that are far apart.
const farWrite = 200 * ms

// farStage has operators that are too busy for every read, and for notes while full holds.
func farStage(t *testing.T, full func() bool) *pipedStage {
	s := newPipedStage(t)
	s.delay = func(_ int, body codec.Value) time.Duration {
		if _, write := body.(*wire.Send); write {
			return farWrite
		}
		return ms
	}
	s.play(func(_ int, body codec.Value) codec.Value {
		if _, write := body.(*wire.Send); !write || full() {
			return wire.Busy(20*ms, "no room")
		}
		return s.receipts(body)
	})
	return s
}

// postSteadily posts a note at each interval, and returns the longest that any of the last second's took.
func (s *pipedStage) postSteadily(t *testing.T, c *client.Client, every, span time.Duration) (slowest time.Duration) {
	var open sync.WaitGroup
	var mu sync.Mutex
	end := time.Now().Add(span)
	for i := 0; time.Now().Before(end); i++ {
		sent := time.Now()
		open.Add(1)
		c.Post([]client.Note{s.note(i)}, func(_ int, r client.Result) {
			defer open.Done()
			mu.Lock()
			defer mu.Unlock()
			if r.Outcome != client.Saved {
				t.Errorf("note %d is not saved: %v", i, r.Err)
			}
			if end.Sub(sent) <= time.Second {
				slowest = max(slowest, time.Since(sent))
			}
		})
		time.Sleep(every)
	}
	open.Wait()
	return slowest
}

func TestRefusedPollsHoldNoNoteBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		s := farStage(t, func() bool { return time.Since(began) < 100*ms }) // which narrows the window
		c := s.client()
		var polling sync.WaitGroup
		polling.Go(func() {
			c.Inbox(t.Context(), client.GenerateKey())(func(client.Incoming, error) bool { return false })
		})
		if slowest := s.postSteadily(t, c, 30*ms, 3*time.Second); slowest > farWrite*5/4 {
			t.Errorf("a note took %v", slowest)
		}
		polling.Wait()
		s.play(nil)
	})
}

func TestAHeavySenderFarAwaySoonRegainsItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		s := farStage(t, func() bool { return time.Since(began) < time.Second })
		if slowest := s.postSteadily(t, s.client(), 2*ms, 5*time.Second); slowest > farWrite*5/4 {
			t.Errorf("three seconds after the last refusal, a note took %v", slowest)
		}
		s.play(nil)
	})
}
