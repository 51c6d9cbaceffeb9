package client_test

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"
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

// A pipedStage is a stage with no sockets, for a virtual clock.
type pipedStage struct {
	*stage
	pipes []*pipe
	dials atomic.Int32
	line  func(net.Conn) net.Conn // wraps the client's end, if set
}

func newPipedStage(t *testing.T) *pipedStage {
	s := new(pipedStage)
	s.stage = newStageOn(t, func() net.Listener {
		s.pipes = append(s.pipes, &pipe{net.TCPAddr{Port: len(s.pipes) + 1}, t.Context(), make(chan net.Conn, 16)})
		return s.pipes[len(s.pipes)-1]
	})
	s.network.Scheme = freeSignatures{}
	return s
}

func (s *pipedStage) client(via ...int) *client.Client { return s.connect(client.Options{}, via...) }

func (s *pipedStage) connect(options client.Options, via ...int) *client.Client {
	options.Dial = func(_ context.Context, operator int, _ string) (net.Conn, error) {
		s.dials.Add(1)
		ours, theirs := net.Pipe()
		s.pipes[operator].conns <- theirs
		if s.line != nil {
			ours = s.line(ours)
		}
		return ours, nil
	}
	return s.stage.connect(options, via...)
}

func (s *pipedStage) note(i int) client.Note {
	return client.Opaque(s.network, client.Address{}, []byte(strconv.Itoa(i)))
}

func (s *stage) receipts(body codec.Value) codec.Value {
	var ids []format.NoteID
	for _, note := range body.(*wire.Send).Notes {
		ids = append(ids, note.ID)
	}
	tree := format.NewTree(ids)
	receipts := &wire.Receipts{Proof: s.attest(format.HeldStatement(s.network, tree.Root()), 3)}
	for i, id := range ids {
		receipts.Notes = append(receipts.Notes, wire.Saved{ID: id, Path: tree.Path(i)})
	}
	return receipts
}

// The operators save 2,000 notes a second in all, and for one second the client posts three times that.
func TestAClientOffersABusyOperatorLittleMoreThanItTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, cost = 6000, ms / 2
		s, free := newPipedStage(t), time.Now()
		offered, requests, asked := 0, 0, map[int]bool{}
		s.delay = func(_ int, body codec.Value) time.Duration {
			if _, write := body.(*wire.Send); write {
				return 5*ms + max(time.Until(free), 0)
			}
			return ms
		}
		s.play(func(operator int, body codec.Value) codec.Value {
			notes := len(body.(*wire.Send).Notes)
			offered, requests, asked[operator] = offered+notes, requests+1, true
			if time.Until(free) > 50*ms {
				return wire.Busy(20*ms, "no room")
			}
			free = time.Now().Add(max(time.Until(free), 0) + time.Duration(notes)*cost)
			return s.receipts(body)
		})
		c, results := s.client(), make(chan client.Result, count)
		for i := range count {
			c.Post([]client.Note{s.note(i)}, func(_ int, r client.Result) { results <- r })
			time.Sleep(cost / 3)
		}
		for range count {
			expect(t, <-results, client.Saved)
		}
		s.play(nil)
		t.Logf("%d notes offered in %d requests", offered, requests)
		if len(asked) > 1 || offered > 2*count || requests > count/4 {
			t.Errorf("it asked %d operators", len(asked))
		}
	})
}

func TestBusyIsNeverReportedAsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, key, requests := newPipedStage(t), client.GenerateKey(), 0
		s.play(func(int, codec.Value) codec.Value { requests++; return wire.Busy(100*ms, "no room") })
		c := s.client()
		writer := try.Value(c.OpenWriter(t.Context(), key, client.WriterOptions{}))
		defer writer.Crash()
		var calls sync.WaitGroup
		for i := range 100 {
			time.Sleep(10 * ms)
			calls.Go(func() {
				_, read := c.Consumed(t.Context(), key.Address(), client.NoteID{})
				sent, paid := c.SendNotes(t.Context(), s.note(i))[0], result(writer.Pay(t.Context(), "", usd(key, 0)))
				for _, err := range []error{read, sent.Err, paid.Err} {
					if !errors.Is(err, client.ErrBusy) || errors.Is(err, client.ErrUnreachable) || errors.Is(err, client.ErrInDoubt) {
						t.Errorf("got %v", err)
					}
				}
			})
		}
		calls.Wait()
		s.play(func(int, codec.Value) codec.Value { return nil })
		if requests > 400 || s.dials.Load() > 3 {
			t.Errorf("300 calls took %d requests and %d dials", requests, s.dials.Load())
		}
	})
}

// No operator says "busy" here. They only answer later and later, or not at all.
func TestATimeoutIsBusyOnlyIfAQueueExplainsIt(t *testing.T) {
	for name, test := range map[string]struct {
		ahead, served int
		want, not     error
	}{
		"it moves":        {40, 40, client.ErrBusy, client.ErrUnreachable},
		"it stands still": {40, 0, client.ErrUnreachable, client.ErrBusy},
		"it is very long": {1000, 0, client.ErrBusy, client.ErrUnreachable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, requests := newPipedStage(t), 0
				s.delay = func(_ int, body codec.Value) time.Duration {
					if _, write := body.(*wire.Send); write {
						return time.Duration(requests) * 100 * ms
					}
					return ms
				}
				s.play(func(_ int, body codec.Value) codec.Value {
					requests++
					if requests > test.served {
						return nil
					}
					return s.receipts(body)
				})
				c := s.client(0)
				for i := range test.ahead {
					c.Post([]client.Note{s.note(i)}, func(int, client.Result) {})
					time.Sleep(400 * ms / time.Duration(test.ahead))
				}
				last := c.SendNotes(t.Context(), s.note(test.ahead))[0]
				expect(t, last, client.InDoubt, test.want)
				if errors.Is(last.Err, test.not) {
					t.Errorf("got %v", last.Err)
				}
			})
		})
	}
}

func TestALateWriterStaysWithAnOperatorThatAnswersPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, key, submits := newPipedStage(t), client.GenerateKey(), 0
		s.chain(key, func(*format.Transition) codec.Value { submits++; return nil })
		s.delay = func(_ int, body codec.Value) time.Duration {
			if _, slow := body.(*wire.Submit); slow {
				return 2500 * ms
			}
			return ms
		}
		writer := try.Value(s.client().OpenWriter(t.Context(), key, client.WriterOptions{}))
		defer writer.Crash()
		try.Value(writer.Pay(t.Context(), "", usd(key, 0)))
		s.play(nil)
		if submits != 1 {
			t.Errorf("it sent the transition %d times", submits)
		}
	})
}

// A slowLine brings in 1 Mbit a second.
type slowLine struct{ net.Conn }

func (l slowLine) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), 1500)])
	time.Sleep(time.Duration(n) * 8 * time.Microsecond)
	return n, err
}

func TestABacklogDrainsOnASlowLine(t *testing.T) {
	for name, runNotes := range map[string]int{"small runs": 1, "runs that take longer than the timeout": 250} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const count = 750
				s, key := newPipedStage(t), client.GenerateKey()
				s.line = func(c net.Conn) net.Conn { return slowLine{c} }
				runs, served := make([]format.Run, count/runNotes), 0
				for i := range count {
					run := &runs[i/runNotes]
					run.Seq, run.Notes = uint64(1+i/runNotes), append(run.Notes, client.Opaque(s.network, key.Address(), strconv.AppendInt(make([]byte, 3900), int64(i), 10)))
				}
				s.play(func(_ int, body codec.Value) codec.Value {
					fetch := body.(*wire.Fetch)
					page := &wire.Page{Cursor: fetch.Cursor}
					for bytes := 0; bytes < int(fetch.MaxBytes) && int(page.Cursor.Next) < len(runs); page.Cursor.Next++ {
						page.Runs = append(page.Runs, runs[page.Cursor.Next])
						bytes, served = bytes+runs[page.Cursor.Next].Size(), served+runNotes
					}
					page.More = int(page.Cursor.Next) < len(runs)
					return page
				})
				got := len(try.All(s.client().Inbox(t.Context(), key)))
				s.play(nil)
				if got != count || served != count {
					t.Errorf("it got %d notes, and asked for %d", got, served)
				}
			})
		})
	}
}

// A forgottenLine loses all that is written once a firewall has forgotten it, and tells nobody.
type forgottenLine struct {
	net.Conn
	born int32
	cuts *atomic.Int32
}

func (l forgottenLine) Write(p []byte) (int, error) {
	if l.cuts.Load() != l.born {
		return len(p), nil
	}
	return l.Conn.Write(p)
}

func TestAClientOutlivesAnyNumberOfDeadLinks(t *testing.T) {
	for name, via := range map[string][]int{"any operator": nil, "one operator": {2}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, cuts := newPipedStage(t), new(atomic.Int32)
				s.line = func(c net.Conn) net.Conn { return forgottenLine{c, cuts.Load(), cuts} }
				s.play(func(_ int, body codec.Value) codec.Value { return s.receipts(body) })
				c := s.client(via...)
				for i := range 12 {
					expect(t, c.SendNotes(t.Context(), s.note(i))[0], client.Saved)
					time.Sleep(time.Duration(i%3) * 400 * ms)
					cuts.Add(1)
				}
			})
		})
	}
}

func TestAFullWriterSaysSoAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, key := newPipedStage(t), client.GenerateKey()
		s.chain(key, func(*format.Transition) codec.Value { return nil })
		s.delay = func(int, codec.Value) time.Duration { return 10 * ms }
		writer := try.Value(s.client().OpenWriter(t.Context(), key, client.WriterOptions{Opaque: true}))
		defer writer.Crash()
		const fit = 64 << 20 / client.MaxMemo
		long, results := client.Payment{To: key.Address(), Memo: make([]byte, client.MaxMemo)}, make(chan client.Result, fit)
		for range fit {
			writer.PayAsync("", long, func(r client.Result) { results <- r })
		}
		began := time.Now()
		expect(t, result(writer.Pay(t.Context(), "", long)), client.Refused, client.ErrBusy)
		expect(t, result(writer.Pay(t.Context(), "a", long)), client.InDoubt, client.ErrBusy)
		if time.Since(began) > 0 {
			t.Error("it waited for the network")
		}
		for range fit {
			expect(t, <-results, client.Saved)
		}
		try.Value(writer.Pay(t.Context(), "a", long))
	})
}
