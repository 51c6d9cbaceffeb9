package client_test

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWriterIsNotCurrentOnceTheOperatorsHaveLostItsHead(t *testing.T) {
	w := newWorld(t)
	writer := w.writer(w.connect(client.Options{}), w.desk(100), client.WriterOptions{})
	w.losing(func() {
		try.Value(writer.Pay(t.Context(), "lost", usd(client.GenerateKey(), 1)))
		try.OK(t, writer.CheckCurrent(t.Context()))
	})
	w.eventually("word of the loss", func() bool {
		err := writer.CheckCurrent(t.Context())
		if err == nil {
			t.Fatal("it calls itself current")
		}
		return errors.Is(err, client.ErrAstray)
	})
}

// polledDesk returns a writer with one transition. For each read of its head, the operators note it and then take so long.
func polledDesk(t *testing.T, tokenRate uint32, delay time.Duration) (_ *client.Writer, reads func() []time.Time) {
	s, desk := newPipedStage(t), client.GenerateKey()
	_, committed := s.chain(desk, func(*format.Transition) codec.Value { return nil })
	s.tokenRate = tokenRate
	writer := try.Value(s.client().OpenWriter(t.Context(), desk, client.WriterOptions{}))
	t.Cleanup(func() { try.OK(t, writer.Close()) })
	try.Value(writer.Pay(t.Context(), "a", usd(desk, 0)))
	var began []time.Time
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delay = func(_ int, body codec.Value) time.Duration {
		if _, read := body.(*wire.ReadChain); read {
			return delay
		}
		return 0
	}
	s.script = func(int, codec.Value) codec.Value {
		began = append(began, time.Now())
		return &wire.History{Head: 1, Stretch: *s.certify(desk.Address(), *committed...)}
	}
	return writer, func() []time.Time {
		s.mu.Lock()
		defer s.mu.Unlock()
		return began
	}
}

func TestPollersOfAWritersCurrencyLeaveMostOfTheTokensRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tokenRate, pollers, polls = 16, 16, 20
		const limit = 50 * time.Millisecond // far less than the wait for a turn
		writer, reads := polledDesk(t, tokenRate, limit/2)
		began := time.Now()
		var polling sync.WaitGroup
		for i := range pollers {
			polling.Go(func() {
				for range polls {
					time.Sleep(time.Duration(i) * time.Millisecond)
					asked := time.Now()
					if err := writer.CheckCurrentWithin(t.Context(), limit); err != nil {
						t.Error(err)
					} else if all := reads(); all[len(all)-1].Before(asked) {
						t.Error("a read that began before the question answered it")
					}
				}
			})
		}
		polling.Wait()
		if count, earned := len(reads()), tokenRate*time.Since(began).Seconds(); count > 2*polls || float64(count) > earned/4 {
			t.Errorf("%d polls each made %d reads, while the token earned %.0f", polls, count, earned)
		}
	})
}

func TestASlowReadOfTheHeadTakesNoTimeFromOtherAskers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, _ := polledDesk(t, 8, 2*time.Second)
		var asking sync.WaitGroup
		for range 10 {
			asking.Go(func() {
				if writer.CheckCurrentWithin(t.Context(), time.Second) == nil {
					t.Error("a check outlasted its limit")
				}
			})
			asking.Go(func() {
				if err := writer.CheckCurrentWithin(t.Context(), 2100*time.Millisecond); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(300 * time.Millisecond)
		}
		asking.Wait()
	})
}
