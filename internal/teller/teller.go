// Package teller keeps one chain's writer running on any of several hosts. Each host is a standby until the
// chain stalls, and is one again once it is fenced. So hosts need no roles, and no word of each other.
//
// What the active host books is up to client.Writer.
package teller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/clientcore/standby"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

const (
	// prepareEvery is how far behind a standby's state may fall, and so how much a takeover must read.
	prepareEvery = 250 * time.Millisecond
	// checkEvery is how often the active host looks at its own chain, for its Status and to know that it runs.
	checkEvery = time.Second
)

// A Host is one machine's part in one teller.
type Host struct {
	Client  *client.Client
	Key     client.Key
	Options client.WriterOptions
	// OnActive, if set, is told when this host has claimed the chain.
	OnActive func(*client.Writer)
	// OnStandby, if set, is told when it follows the chain: at the start with nil, and then with what ended its turn.
	OnStandby func(cause error)
	// OnRestated, if set, is told what this host has written again, since a recovery had lost it.
	OnRestated func(client.Restated)

	mu      sync.Mutex
	status  Status
	writer  *client.Writer
	crashed bool
}

// A Status is what a host last knew.
type Status struct {
	Active, Ended bool
	Unreconciled  bool      // it waits for that, after a recovery
	Heard         time.Time // from a majority; zero until the host has caught up with the chain
	Head          uint64
	Stalled       time.Duration // that head has stood still beside a waiting note
}

// Status may be called at any time.
func (h *Host) Status() (status Status) {
	h.locked(func() { status = h.status })
	return status
}

func (h *Host) locked(do func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	do()
}

// Crash ends Run as a kill would, for tests: nothing more is stored or sent.
func (h *Host) Crash() {
	var w *client.Writer
	h.locked(func() { h.crashed, w = true, h.writer })
	if w != nil {
		w.Crash()
	}
}

// Lasts reports whether an error needs a person, as a replaced key or a revoked token does. A host outwaits any other.
func Lasts(err error) bool {
	problem, _ := errors.AsType[*client.Problem](err)
	return problem != nil && problem.Reason == wire.Denied || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrClosed) || spoilsFolder(err)
}

func spoilsFolder(err error) bool {
	return errors.Is(err, client.ErrAstray) || errors.Is(err, client.ErrDamaged)
}

// Run returns when ctx ends, or with an error that no other try could mend. A teller needs only its chain,
// so it sets aside a folder with transitions that the operators have lost. It does so only once for damage, which a bad disk would repeat.
func (h *Host) Run(ctx context.Context) error {
	defer h.locked(func() { h.status.Ended = true })
	cause := h.takeTurns(ctx, nil)
	for wasDamaged := false; spoilsFolder(cause) && h.Options.State != ""; {
		damaged := errors.Is(cause, client.ErrDamaged)
		if damaged && wasDamaged {
			break
		}
		if !damaged {
			if err := h.restate(ctx); err != nil {
				return errors.Join(cause, err)
			}
		}
		aside, err := h.Client.SetStateAside(h.Key, h.Options.State)
		if err != nil {
			return errors.Join(cause, err)
		}
		cause, wasDamaged = h.takeTurns(ctx, fmt.Errorf("its folder was moved to %s: %w", aside, cause)), wasDamaged || damaged
	}
	return cause
}

func (h *Host) takeTurns(ctx context.Context, cause error) error {
	var watch *standby.Watch
	for ; ; watch.Lost(time.Now()) {
		w, err := h.open(ctx)
		if err != nil {
			return err
		}
		if watch == nil {
			watch = standby.New(rand.New(rand.NewPCG(rand.Uint64(), 0)))
			watch.Wrote(w.State().Number)
		}
		if h.OnStandby != nil {
			h.OnStandby(cause)
		}
		cause = h.takeTurn(ctx, w, watch)
		stopped := w.Err()
		if stopped == nil && errors.Is(cause, client.ErrUnreconciled) { // as a standby finds
			stopped = cause
		}
		if err := errors.Join(context.Cause(ctx), w.Close()); err != nil {
			return err
		}
		if errors.Is(stopped, client.ErrUnreconciled) {
			if err := h.awaitReconciled(ctx, stopped); err != nil {
				return err
			}
			cause = nil
		} else if stopped != nil && !errors.Is(stopped, client.ErrFenced) {
			return stopped
		}
		if Lasts(cause) {
			return cause
		}
	}
}

// awaitReconciled leaves the chain to whoever reconciles it.
func (h *Host) awaitReconciled(ctx context.Context, cause error) error {
	h.locked(func() { h.status.Unreconciled = true })
	defer h.locked(func() { h.status.Unreconciled = false })
	if h.OnStandby != nil {
		h.OnStandby(cause)
	}
	if err := h.restate(ctx); err != nil {
		return err
	}
	return h.Client.AwaitReconciled(ctx, h.Key)
}

// restate writes again what this host's key and folder have, and a recovery has lost: a freeze, or a key's replacement.
func (h *Host) restate(ctx context.Context) error {
	o := &h.Options
	options := client.ReconcileOptions{RestateOnly: true, State: o.State, Account: o.Account, Recovery: o.Recovery}
	return pause.Until(ctx, checkEvery, func() (bool, error) {
		done, err := h.Client.Reconcile(ctx, h.Key, options)
		if h.OnRestated != nil && done.Restated != (client.Restated{}) {
			h.OnRestated(done.Restated)
		}
		if Lasts(err) {
			return false, err
		}
		return err == nil, nil
	})
}

func (h *Host) open(ctx context.Context) (*client.Writer, error) {
	_ = h.Client.DropStaleState(ctx, h.Key, h.Options.State) // it only saves time
	w, err := h.Client.OpenWriter(ctx, h.Key, h.Options)
	if err != nil {
		return nil, err
	}
	var crashed bool
	h.locked(func() { h.writer, crashed = w, h.crashed })
	if crashed {
		w.Crash()
	}
	return w, nil
}

// takeTurn stands by, and then writes for as long as it can.
func (h *Host) takeTurn(ctx context.Context, w *client.Writer, watch *standby.Watch) error {
	if err := h.standBy(ctx, w, watch); err != nil {
		return err
	}
	// It looks during the claim too, or a slow takeover would pass for a freeze, after which a host does not back off.
	defer repeat(ctx, checkEvery, func(ctx context.Context) { _, _ = h.look(ctx, watch) })() // Follow meets any error that lasts
	if err := w.Claim(ctx); err != nil {
		return err
	}
	h.locked(func() { h.status.Active = true })
	defer h.locked(func() { h.status.Active = false })
	if h.OnActive != nil {
		h.OnActive(w)
	}
	defer repeat(ctx, checkEvery, h.recoveryCheck(w))()
	return w.Follow(ctx)
}

// recoveryCheck has the active writer confirm its claim after each recovery, which stops it if it must be reconciled.
// It may have no write to learn that from: its place in the mailbox may be past the end that is left, so that it sees new notes late.
func (h *Host) recoveryCheck(w *client.Writer) func(context.Context) {
	var confirmed uint64
	return func(ctx context.Context) {
		if mark, err := h.Client.RecoveryMark(ctx, h.Key); err == nil && mark > confirmed && w.Confirm(ctx) == nil {
			confirmed = mark
		}
	}
}

// standbyRecoveryCheck is recoveryCheck for a standby, which would otherwise seem healthy until a note waits.
func (h *Host) standbyRecoveryCheck(w *client.Writer) func(context.Context) (unreconciled bool) {
	var confirmed uint64
	var asked time.Time
	return func(ctx context.Context) bool {
		if time.Since(asked) < checkEvery {
			return false
		}
		asked = time.Now()
		mark, err := h.Client.RecoveryMark(ctx, h.Key)
		if err != nil || mark <= confirmed {
			return false
		}
		state, err := w.Reconciliation(ctx)
		if err == nil {
			confirmed = mark
		}
		return err == nil && state.Due
	}
}

// standBy follows the chain, and returns nil when it is time to take over.
func (h *Host) standBy(ctx context.Context, w *client.Writer, watch *standby.Watch) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	unreconciled := h.standbyRecoveryCheck(w)
	prepare := func(ctx context.Context) {
		if _, err := w.Prepare(ctx); Lasts(err) { // otherwise the claim reads what this misses
			fail(err)
		} else if unreconciled(ctx) {
			fail(client.ErrUnreconciled)
		}
	}
	// A host that is far behind would make a short stall a long one.
	prepare(ctx)
	defer repeat(ctx, prepareEvery, prepare)()
	defer repeat(ctx, prepareEvery, w.RemindOfDuties)() // which runs until it is stopped
	for ; ; pause.For(ctx, standby.LookEvery) {
		due, err := h.look(ctx, watch)
		if err := cmp.Or(context.Cause(ctx), w.Err(), err); due || err != nil {
			return err
		}
	}
}

// repeat calls do in the background, after each pause, until stop.
func repeat(ctx context.Context, every time.Duration, do func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for pause.For(ctx, every) {
			do(ctx)
		}
	})
	return func() { cancel(); running.Wait() }
}

// look reports whether to take over. It reads the mailbox only while the head stands still.
func (h *Host) look(ctx context.Context, watch *standby.Watch) (due bool, lasting error) {
	look := standby.Look{Began: time.Now()}
	head, err := h.Client.Head(ctx, h.Key, h.Key.Address())
	if err == nil && !watch.Moved(head.Number) {
		look.Waiting, err = h.Client.HasReadyMail(ctx, h.Key)
	}
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	look.Head, look.Failed, look.Ended = head.Number, err != nil, time.Now()
	due = watch.Saw(look)
	if err == nil {
		h.locked(func() {
			h.status.Heard, h.status.Head, h.status.Stalled = look.Ended, look.Head, watch.Stalled(look.Ended)
		})
	} else if Lasts(err) {
		return false, err
	}
	return due, nil
}
