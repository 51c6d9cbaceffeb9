package reconciling

import (
	"context"
	"errors"
	"fmt"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
	"noterelay.example/noterelay/internal/pause"
)

// A chain that has not answered for the network's last recovery may lack payments whose notes are out. So a member's writer
// stops at its claim. A lone key's stops when it is to pay or send a message, and a wallet with no money of its own never does.

// reconciledEvery is how often a payer that waits looks at its chain.
const reconciledEvery = 500 * time.Millisecond

// A Reconciliation is how a chain stands with the network's last recovery.
type Reconciliation struct {
	Due   bool // the key cannot pay until it is reconciled
	Fresh bool // that has ended, and nothing was written since
}

// ReadReconciliation fences no writer. On a network that was never recovered it is one call.
func ReadReconciliation(ctx context.Context, c partition.Opener, key format.Key) (state Reconciliation, _ error) {
	if mark, err := c.RecoveryFence(ctx, key.Address()); mark == 0 || err != nil {
		return state, err
	}
	err := partition.WithScratchWriter(ctx, c, key, func(w *partition.Writer) (err error) {
		state, err = ReconciliationOf(ctx, w)
		return err
	})
	return state, err
}

// ReconciliationOf is that for a writer that has not claimed its chain.
func ReconciliationOf(ctx context.Context, w *partition.Writer) (Reconciliation, error) {
	at, err := lookAtChain(ctx, w)
	return Reconciliation{Due: at.due(), Fresh: at.Through > 0 && at.Through == at.head.Number}, err
}

// UnlessUnreconciled turns ErrUnknownKey into a doubt, while a lost transition may have paid the id.
func UnlessUnreconciled(ctx context.Context, c partition.Opener, key format.Key, id string, sent api.Sent, err error) (api.Sent, error) {
	unknown := errors.Is(err, api.ErrUnknownKey) && !remote.IsSendID(id)
	begun := err == nil && sent.Outcome == api.InDoubt && sent.NoteID == format.NoteID{} && sent.Ref == slip.Ref{}
	if !unknown && !begun {
		return sent, err
	}
	if state, readErr := ReadReconciliation(ctx, c, key); readErr != nil {
		return sent, readErr
	} else if state.Due {
		sent.ID, sent.Result, err = id, api.DoubtError(format.NoteID{}, api.ErrUnreconciled), nil
	}
	return sent, err
}

// AwaitReconciled returns once key can pay again. It outwaits outages, and fences no writer.
func AwaitReconciled(ctx context.Context, c partition.Opener, key format.Key) error {
	return partition.WithScratchWriter(ctx, c, key, func(w *partition.Writer) error {
		return pause.Until(ctx, reconciledEvery, func() (bool, error) {
			at, err := lookAtChain(ctx, w)
			if api.Passing(err) {
				return false, nil
			}
			return !at.due() && at.head.Number > 0, err
		})
	})
}

// A chainLook is a chain's end, and the network's mark, as a writer that has not claimed reads them.
type chainLook struct {
	money.Reconciled
	head *api.Event
	mark uint64
	// lacksKey says that the chain has lost the replacement by which this key came in.
	lacksKey bool
}

func (l *chainLook) due() bool {
	return l.lacksKey || l.head != nil && partition.LacksRecovery(l.head, l.Reconciled, l.mark)
}

func lookAtChain(ctx context.Context, w *partition.Writer) (at chainLook, err error) {
	at.mark, err = w.Client.RecoveryFence(ctx, w.Key.Address())
	if err != nil {
		return at, err
	}
	number, err := w.ReadRegister(ctx)
	if err != nil {
		return at, err
	}
	at.head = new(api.Event)
	if number > 0 {
		at.head, err = history.Rebuild(ctx, w.Client, w.Key, number, nil)
	}
	if err != nil {
		return at, fmt.Errorf("read the chain's balances: %w", err)
	}
	at.lacksKey = number > 0 && partition.LacksKey(at.head, w.Key)
	value, err := w.Book.Register.Get(money.ReconciledKey)
	at.Reconciled = money.ReconciledIn(value)
	return at, err
}
