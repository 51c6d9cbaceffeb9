package client_test

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The outage leaves a backlog in which some payment runs out of time during every signature.
func TestADeskPaysAgainRightAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, desk := newPipedStage(t), client.GenerateKey()
		start := time.Now()
		back := start.Add(4 * time.Second)
		s.chain(desk, func(*format.Transition) codec.Value {
			if time.Since(start) > 500*ms && time.Now().Before(back) {
				return decline(wire.InDoubt)
			}
			return nil
		})
		slowly := client.WriterOptions{OnSign: func(*client.Event) { time.Sleep(30 * ms) }}
		writer := try.Value(s.connect(brief).OpenWriter(t.Context(), desk, slowly))
		var saved [8]atomic.Int32 // by the second
		var pay func(id string)
		pay = func(id string) {
			writer.PayAsync(id, usd(desk, 0), func(r client.Result) {
				switch second := int(time.Since(start) / time.Second); {
				case second >= len(saved):
				case r.Outcome == client.Saved:
					saved[second].Add(1)
				case r.Outcome == client.InDoubt:
					time.AfterFunc(200*ms, func() { pay(id) })
				}
			})
		}
		for time.Since(start) < 8*time.Second {
			pay(client.NewPayID())
			time.Sleep(10 * ms)
		}
		time.Sleep(time.Second)
		try.OK(t, writer.Close())
		for second := 5; second < len(saved); second++ {
			if saved[second].Load() == 0 {
				t.Errorf("nothing was saved in second %d, and the outage ended at 4", second)
			}
		}
	})
}

func TestOperatorsThatAreDownDoNotKeepDeadLinksFromBeingReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, cuts := newPipedStage(t), new(atomic.Int32)
		s.play(func(_ int, body codec.Value) codec.Value { return s.receipts(body) })
		c := s.stage.connect(client.Options{Dial: func(_ context.Context, operator int, _ string) (net.Conn, error) {
			if operator >= 3 {
				return nil, net.ErrClosed
			}
			ours, theirs := net.Pipe()
			s.pipes[operator].conns <- theirs
			return forgottenLine{ours, cuts.Load(), cuts}, nil
		}})
		for i := range 30 {
			expect(t, c.SendNotes(t.Context(), s.note(i))[0], client.Saved)
			time.Sleep(time.Duration(i%3) * time.Second)
			cuts.Add(1)
		}
	})
}

// A throttledLine carries 4 MB a second.
type throttledLine struct{ net.Conn }

func (l throttledLine) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	time.Sleep(time.Duration(n) * time.Second / 4e6)
	return n, err
}

func TestAStandbyMayReadKeptNotesForLongerThanItsTimeout(t *testing.T) {
	d := newKeepingDesk(t)
	first := d.claim(d.options)
	const count = 56 // which take 3.5 s
	for i := range count {
		d.send(client.Payment{To: d.key.Address(), Memo: strconv.AppendInt(make([]byte, 250_000), int64(i), 10)})
	}
	try.OK(t, first.Receive(t.Context()))
	far := d.connect(client.Options{Timeout: 3 * time.Second, Dial: func(ctx context.Context, _ int, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return throttledLine{conn}, err
	}})
	standby := d.writer(far, d.key, d.options)
	try.OK(t, standby.Claim(t.Context()))
	if got := standby.Unhandled().Notes; got != count {
		t.Errorf("the standby has %d notes, want %d", got, count)
	}
}
