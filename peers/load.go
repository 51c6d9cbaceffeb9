package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"
)

// share returns the fraction of all messages that go to a mailbox.
func share(mailbox int) float64 {
	var sum float64
	for k := 1; k <= mailboxes; k++ {
		sum += math.Pow(float64(k), -zipfS)
	}
	return math.Pow(float64(mailbox+1), -zipfS) / sum
}

// drive runs the load, injects the fault, waits for stragglers and reports.
func drive(ctx context.Context, c config, p peer, cl *cluster, l *ledger) (*result, error) {
	var senders sync.WaitGroup
	defer senders.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queues [mailboxes]chan uint64
	for m := range queues {
		// Roomy enough that a stalled mailbox never holds up the others.
		queues[m] = make(chan uint64, c.Window+int(2*share(m)*float64(c.Rate)*(c.warmup+c.Duration).Seconds()))
		senders.Go(func() { send(ctx, c, p, l, m, queues[m]) })
	}
	start := l.now()
	from, to := start+c.warmup, start+c.warmup+c.Duration
	generated := make(chan error, 1)
	go func() { generated <- generate(ctx, c, l, &queues, start, to) }()

	r := &result{Config: c}
	sleep(ctx, from-l.now())
	servers0, driver0 := cl.cpu(), processCPU(os.Getpid())
	if c.Fault != "" && sleep(ctx, c.faultAt) {
		victim, err := p.Busiest(ctx)
		if err == nil {
			err = cl.procs[victim].Process.Signal(faultSignals[c.Fault])
		}
		if err != nil {
			return nil, fmt.Errorf("fault: %w", err)
		}
		r.Victim = &victim
	}
	sleep(ctx, to-l.now())
	servers1, driver1 := cl.cpu(), processCPU(os.Getpid())
	if err := <-generated; err != nil {
		return nil, err
	}

	drain, cancelDrain := context.WithTimeout(ctx, c.drain)
	defer cancelDrain()
	for l.settled.Load() < l.issued.Load() && sleep(drain, 10*time.Millisecond) {
	}
	l.report(r, from, to)
	check, cancelCheck := context.WithTimeout(ctx, 20*time.Second)
	defer cancelCheck()
	err := until(check, 20*time.Second, func(ctx context.Context) (err error) {
		// A replica that is still catching up may answer, so ask again if short.
		r.Stored, err = p.Stored(ctx)
		if err == nil && r.Stored < r.Sent-r.Unacked {
			err = fmt.Errorf("%d of %d acknowledged messages", r.Stored, r.Sent-r.Unacked)
		}
		return err
	})
	if err != nil {
		log.Printf("stored: %v", err)
	}
	r.Verified = err == nil && r.Unacked == 0 && r.AckedNotReceived == 0 && r.Corrupt == 0 && r.Stored == r.Sent

	var cpu time.Duration
	for i := range servers {
		used := servers1[i] - servers0[i]
		cpu += used
		r.ServerCores[i] = round(used.Seconds() / c.Duration.Seconds())
	}
	r.DriverCores = round((driver1 - driver0).Seconds() / c.Duration.Seconds())
	if r.SettledPerSec > 0 {
		r.ServerCPUMicros = round(float64(cpu.Microseconds()) / (r.SettledPerSec * c.Duration.Seconds()))
	}
	return r, ctx.Err()
}

// generate issues messages until end. Open loop, each has a fixed due time
// whatever the servers do. Closed loop, one is issued when another settles.
func generate(ctx context.Context, c config, l *ledger, queues *[mailboxes]chan uint64, start, end time.Duration) error {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), zipfS, 1, mailboxes-1)
	ctx, cancel := context.WithTimeout(ctx, end-l.now()+c.drain)
	defer cancel()
	for id := range uint64(len(l.entries)) {
		var due time.Duration
		if c.Rate > 0 {
			due = start + time.Duration(id)*time.Second/time.Duration(c.Rate)
			for wait := due - l.now(); wait > 0; wait = due - l.now() {
				// time.Sleep can round a short wait up to a millisecond.
				ts := syscall.NsecToTimespec(int64(wait))
				_ = syscall.Nanosleep(&ts, nil) // the loop resumes an interrupted sleep
			}
		} else {
			select {
			case l.unsettled <- struct{}{}:
			case <-ctx.Done():
			}
			due = l.now()
		}
		if due >= end {
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		m := int(zipf.Uint64())
		l.issue(id, m, due)
		queues[m] <- id
	}
	return fmt.Errorf("more than %d messages: shorten the run", len(l.entries))
}

// send is one mailbox's sender. It keeps a bounded number of messages
// unacknowledged, and repeats those that stay so for too long.
func send(ctx context.Context, c config, p peer, l *ledger, m int, queue <-chan uint64) {
	type attempt struct {
		id uint64
		at time.Duration
	}
	var attempts []attempt // oldest first
	tick := time.NewTicker(c.Retry / 10)
	defer tick.Stop()
	for {
		next := queue
		if l.boxes[m].inFlight.Load() >= l.boxes[m].window {
			next = nil
		}
		select {
		case <-ctx.Done():
			return
		case <-l.boxes[m].room:
		case id := <-next:
			l.boxes[m].inFlight.Add(1)
			attempts = append(attempts, attempt{id, l.now()})
			p.Send(m, id)
		case <-tick.C:
			for now := l.now(); len(attempts) > 0 && now-attempts[0].at >= c.Retry; attempts = attempts[1:] {
				if id := attempts[0].id; l.entries[id].acked.Load() == 0 {
					l.retries.Add(1)
					attempts = append(attempts, attempt{id, l.now()})
					p.Resend(m, id)
				}
			}
		}
	}
}
