package serve

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestABlockedWriteHoldsUpTheReplyWriterOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s replyWriter
		began, stuck, wrote := time.Now(), make(chan struct{}), make(chan time.Duration)
		write := func() { wrote <- time.Since(began) }
		s.add(func() { <-stuck })
		s.add(func() { <-stuck })
		s.add(write)
		if waited := <-wrote; waited != 2*blockedAfter {
			t.Errorf("the write waited %v behind two blocked ones", waited)
		}
		close(stuck)
		synctest.Wait()
		s.add(write) // an idle replyWriter starts again
		<-wrote
	})
}

func TestTheReplyWriterMakesEachWriteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s replyWriter
		var counts [300]atomic.Int32
		var written sync.WaitGroup
		written.Add(len(counts))
		for i := range counts {
			go s.add(func() {
				time.Sleep(time.Duration(i%4) * blockedAfter / 2) // some end just as their relief starts
				counts[i].Add(1)
				written.Done()
			})
		}
		written.Wait()
		time.Sleep(2 * blockedAfter)
		for i := range counts {
			if n := counts[i].Load(); n != 1 {
				t.Errorf("write %d was made %d times", i, n)
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.working {
			t.Error("the replyWriter would never start again")
		}
	})
}
