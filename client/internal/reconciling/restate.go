package reconciling

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

// A recovery must let no thief back in. So what a key or its folder still knows of that is written again first, with no
// wait for anybody's rows.

// Restated is what a recovery had lost, and the key or its folder still had.
type Restated struct {
	Key      bool `json:"key,omitempty"`      // the replacement of a desk's or a teller's key by this one
	Controls int  `json:"controls,omitempty"` // wallets' freezes and limits, and banks' allowances
	Words    int  `json:"words,omitempty"`    // wallets' recovery words and new keys
}

// keyInForce returns the key with which a chain can be written. That is the address's own if the chain has even lost
// the name of its recovery key, which the options then get.
func keyInForce(ctx context.Context, c *remote.Conn, key format.Key, o *ReconcileOptions) (format.Key, error) {
	if !remote.WasRecovered(key) {
		return key, nil
	}
	named, err := members.RecoveryOf(ctx, c, key)
	if err != nil || named != (format.Address{}) {
		return key, err
	}
	o.Recovery = key.Custody().Recovery
	return api.KeyFromSeed(key.Seed()), nil
}

func restateKey(ctx context.Context, c *remote.Conn, key format.Key, done *Restated) error {
	return whileFenced(func() error {
		restated, err := members.RestateKey(ctx, c, key)
		done.Key = done.Key || restated
		return err
	})
}

// restateSafeguards writes those of a teller's folder that its chain lacks.
func restateSafeguards(
	ctx context.Context, c partition.Opener, key format.Key, o *ReconcileOptions, done *Restated,
) error {
	all, err := readSafeguards(ctx, c.Conn, key, o.State)
	if err != nil || len(all) == 0 {
		return err
	}
	return withWriter(ctx, c, key, o, func(w *partition.Writer) error {
		at, err := lookAtChain(ctx, w)
		lost := slices.DeleteFunc(slices.Clone(all), func(s *money.Safeguard) bool {
			isLost, readErr := s.IsLost(c.Net, w.Book.Register)
			err = errors.Join(err, readErr)
			return !isLost
		})
		if err != nil || len(lost) == 0 || at.head.Number == 0 && o.Account == nil {
			return err
		}
		if err := beginRestating(ctx, w, &at); err != nil {
			return err
		}
		return commitSafeguards(ctx, w, lost, done)
	})
}

// beginRestating records where the chain stood, since the next transitions take lost numbers.
func beginRestating(ctx context.Context, w *partition.Writer, at *chainLook) error {
	from, err := w.BeforeReplacements(ctx, at.head.Number)
	if err == nil {
		err = claimAt(ctx, w, at.head)
	}
	if err != nil || !at.due() && (at.head.Number > 0 || at.mark == 0) {
		return err
	}
	return w.CommitEdit(ctx, func(d *booking.Draft) { d.BeginReconciling(from) })
}

func commitSafeguards(ctx context.Context, w *partition.Writer, lost []*money.Safeguard, done *Restated) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rebookAtOnce)
	for _, s := range lost {
		group.Go(func() error {
			verdict, err := w.CommitStep(ctx, func(d *booking.Draft) money.Verdict { return d.Restate(s) })
			mu.Lock()
			defer mu.Unlock()
			if verdict.Outcome == money.Credited && s.IsCustody() {
				done.Words++
			} else if verdict.Outcome == money.Credited {
				done.Controls++
			}
			return err
		})
	}
	return group.Wait()
}

// readSafeguards returns all that a folder has, if that has a lost transition.
func readSafeguards(
	ctx context.Context, c *remote.Conn, key format.Key, state string,
) (all []*money.Safeguard, err error) {
	records, err := folder.OpenRecords(ctx, c, key, state)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, records.Close()) }()
	if err := folder.CheckFurthest(ctx, c, key, records.Book, 0); !errors.Is(err, writer.ErrAstray) {
		return nil, err
	}
	register := records.Book.Register
	for _, table := range money.SafeguardTables {
		for key, err := range register.Keys(table, table+strings.Repeat("\xff", len(format.Address{})+1)) {
			if err != nil {
				return nil, err
			}
			if s, err := money.SafeguardIn(register, key); err != nil {
				return nil, err
			} else if s != nil {
				all = append(all, s)
			}
		}
	}
	return all, nil
}
