// Package teller keeps one chain's writer running on any of several hosts. Each host is a standby until the
// chain stalls, and is one again once it is fenced. So hosts need no roles, and no word of each other.
//
// No command uses it yet. What the active host books is up to client.Writer.
package teller

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/clientcore/standby"
	"noterelay.example/noterelay/internal/pause"
)

// prepareEvery is how far behind a standby's state may fall, and so how much a takeover must read.
const prepareEvery = 250 * time.Millisecond

// A Host is one machine's part in one teller.
type Host struct {
	Client  *client.Client
	Key     client.Key
	Options client.WriterOptions
	// OnActive, if set, is told when this host has claimed the chain.
	OnActive func(*client.Writer)
	// OnStandby, if set, is told when it follows the chain: at the start with nil, and then with what ended its turn.
	OnStandby func(cause error)
}

// Run returns when ctx ends, or with an error that no other try could mend.
func (h *Host) Run(ctx context.Context) error {
	watch := standby.New(rand.New(rand.NewPCG(rand.Uint64(), 0)))
	for cause := error(nil); ; watch.Lost(time.Now()) {
		w, err := h.Client.OpenWriter(ctx, h.Key, h.Options)
		if err != nil {
			return err
		}
		if h.OnStandby != nil {
			h.OnStandby(cause)
		}
		cause = h.takeTurn(ctx, w, watch)
		stopped := w.Err()
		if err := errors.Join(context.Cause(ctx), w.Close()); err != nil {
			return err
		}
		if stopped != nil && !errors.Is(stopped, client.ErrFenced) {
			return stopped
		}
		if errors.Is(cause, client.ErrInvalid) {
			return cause
		}
	}
}

// takeTurn stands by, and then writes for as long as it can.
func (h *Host) takeTurn(ctx context.Context, w *client.Writer, watch *standby.Watch) error {
	following, stop := context.WithCancel(ctx)
	prepared := make(chan struct{})
	go func() {
		defer close(prepared)
		for ; following.Err() == nil; pause.For(following, prepareEvery) {
			_, _ = w.Prepare(following) // the claim reads what this misses, and reports what lasts
		}
	}()
	for ctx.Err() == nil && !watch.Saw(h.look(ctx, watch)) {
		pause.For(ctx, standby.LookEvery)
	}
	stop()
	<-prepared
	if err := errors.Join(ctx.Err(), w.Err()); err != nil {
		return err
	}
	if err := w.Claim(ctx); err != nil {
		return err
	}
	if h.OnActive != nil {
		h.OnActive(w)
	}
	return w.Follow(ctx)
}

// look reads the mailbox only while the head stands still, so a busy teller's standby opens no notes.
func (h *Host) look(ctx context.Context, watch *standby.Watch) standby.Look {
	look := standby.Look{Began: time.Now()}
	head, err := h.Client.Head(ctx, h.Key, h.Key.Address())
	if err == nil && !watch.Moved(head.Number) {
		for _, err = range h.Client.Inbox(ctx, h.Key) {
			look.Waiting = true
			break
		}
	}
	look.Head, look.Failed, look.Ended = head.Number, err != nil, time.Now()
	return look
}
