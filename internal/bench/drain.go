package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/pause"
)

// tellEvery is how often a long step of the drain says how far it is.
const tellEvery = 10 * time.Second

// An owner is a partition that the drain empties: a desk, or a wallet that collects.
type owner struct {
	key     client.Key
	party   history.Party
	receive func(context.Context) error
	drains  bool   // all its outputs are known, so it can be drained
	read    uint64 // how far its chain is in the record
	marks   []uint64
}

func (r *run) owners(ctx context.Context) (desks, all []*owner) {
	_ = r.eachDesk(ctx, func(_ context.Context, d *desk) error { d.leave(false); return nil })
	for _, d := range r.desks {
		if d != nil {
			desks = append(desks, &owner{key: d.key, drains: true, receive: func(ctx context.Context) error {
				c := r.newClient()
				defer c.Close()
				_, err := receive(ctx, c, d.key, d.writerOptions(d.stateDir()))
				return err
			}})
		}
	}
	all = slices.Clip(desks)
	for wallet := range r.collector.wallets {
		all = append(all, &owner{key: r.walletKey(wallet), drains: true,
			receive: func(ctx context.Context) error { return r.receiveAsWallet(ctx, wallet) }})
	}
	r.closeShoppers()
	for i, s := range r.shoppers {
		all = append(all, &owner{key: s.key, drains: r.Parts == 1,
			receive: func(ctx context.Context) error { return r.receiveAs(ctx, i, s.key) }})
	}
	for _, o := range all {
		o.party = history.PartyOf(o.key.Address())
	}
	return desks, all
}

// drain consumes all that is left, and reads every chain to its end. It reads
// them even if a mailbox could not be drained, since they may show why.
func (r *run) drain(ctx context.Context) error {
	if _, err := meet(ctx, r, "done", true); err != nil {
		return err
	}
	desks, all := r.owners(ctx)
	undrained := r.emptyAll(ctx, desks, all)
	r.recordRefusals()
	return errors.Join(undrained, r.eachOwner(ctx, "chains read", len(all), func(ctx context.Context, i int) error {
		o := all[i]
		if err := r.readChain(ctx, i, o); err != nil {
			return err
		}
		r.record.Ends.Add(history.ChainEnd{Partition: o.party, Number: o.read})
		if o.drains && undrained == nil {
			r.record.Drained.Add(o.party)
		}
		return nil
	}))
}

// emptyAll goes on until no process has committed more outputs, as a desk may when it consumes a shopper's note.
func (r *run) emptyAll(ctx context.Context, desks, all []*owner) error {
	if err := r.empty(ctx, desks); err != nil {
		return err
	}
	for round, before := 0, -1; ; round++ {
		owed, total, err := r.outputsOwed(ctx, round)
		if err != nil || total == before {
			return err
		}
		before = total
		if err := r.awaitOutputs(ctx, all, owed); err != nil || len(r.shoppers) == 0 {
			return err
		}
	}
}

// awaitOutputs allows for outputs that are still on their way. It ends when each mailbox has
// yielded as many as it is owed, or none has come for as long as a sender would wait.
func (r *run) awaitOutputs(ctx context.Context, all []*owner, owed map[history.Party]int) error {
	for before, since := -1, time.Now(); ; {
		lacking, missing := r.lackingOutputs(all, owed)
		if missing != before {
			before, since = missing, time.Now()
		} else if time.Since(since) > patience || !pause.For(ctx, time.Second) {
			return ctx.Err() // the checker will name what is lost
		}
		if err := r.empty(ctx, lacking); err != nil || missing == 0 {
			return err
		}
	}
}

// empty has the owners consume what waits for them now, and reads their chains.
func (r *run) empty(ctx context.Context, owners []*owner) error {
	return r.eachOwner(ctx, "mailboxes emptied", len(owners), func(ctx context.Context, i int) error {
		if err := insist(ctx, owners[i].receive); err != nil {
			return fmt.Errorf("drain the mailbox of %v: %w", owners[i].party, err)
		}
		return r.readChain(ctx, i, owners[i])
	})
}

// eachOwner is each for a step of the drain. It logs its progress, since many wallets take minutes and would look like a hang.
func (r *run) eachOwner(ctx context.Context, what string, count int, job func(context.Context, int) error) error {
	var done atomic.Int64
	defer inBackground(ctx, func(ctx context.Context) {
		for pause.For(ctx, tellEvery) {
			r.options.Log("%d of %d %s", done.Load(), count, what)
		}
	})()
	// A wallet's session mostly waits for round trips, so a larger machine has room for more of them.
	limit := min(max(256*runtime.GOMAXPROCS(0), atOnce), 4*atOnce)
	return eachUpTo(ctx, limit, count, func(ctx context.Context, i int) error {
		defer done.Add(1)
		return job(ctx, i)
	})
}

// insist gives a step three tries, since a network may be slow just after its faults.
func insist(ctx context.Context, step func(context.Context) error) error {
	err := step(ctx)
	for try := 1; err != nil && try < 3 && pause.For(ctx, time.Second); try++ {
		err = step(ctx)
	}
	return err
}

func (r *run) readChain(ctx context.Context, connection int, o *owner) error {
	return insist(ctx, func(ctx context.Context) error {
		for stretch, err := range r.wallets.use(connection, 0).Headers(ctx, o.key, o.key.Address(), o.read+1) {
			if err != nil {
				return fmt.Errorf("read the chain of %v: %w", o.party, err)
			}
			for i := range stretch.Headers {
				commit := history.CommitOf(r.Network, &stretch.Headers[i])
				if slices.Equal(commit.Marks, o.marks) {
					commit.Marks = o.marks // they are most of a long record's memory
				}
				r.record.Commits.Add(commit)
				o.read, o.marks = commit.Number, commit.Marks
			}
		}
		return nil
	})
}

// An outputCount is how many outputs one load process has committed.
type outputCount struct {
	ToDesks []int
	All     int
}

// outputsOwed counts the committed outputs for each mailbox. For desks and for the total, it counts other processes' too.
func (r *run) outputsOwed(ctx context.Context, round int) (owed map[history.Party]int, total int, _ error) {
	owed, committed := map[history.Party]int{}, figures.Committed(r.record)
	mine := outputCount{ToDesks: make([]int, r.Desks)}
	for t := range r.record.Signed.All() {
		if _, ok := committed[t.Step]; ok {
			delete(committed, t.Step)
			mine.All += len(t.Outputs)
			for i := range t.Outputs {
				owed[t.Outputs[i].To]++
			}
		}
	}
	for desk, address := range r.Account.Partitions {
		mine.ToDesks[desk] = owed[history.PartyOf(address)]
		delete(owed, history.PartyOf(address))
	}
	parts, err := meet(ctx, r, fmt.Sprint("draining, in round ", round+1), mine)
	for _, theirs := range parts {
		total += theirs.All
		for desk, count := range theirs.ToDesks[:min(len(theirs.ToDesks), r.Desks)] {
			owed[history.PartyOf(r.Account.Partitions[desk])] += count
		}
	}
	return owed, total, err
}

func (r *run) lackingOutputs(owners []*owner, owed map[history.Party]int) (lacking []*owner, missing int) {
	consumed, committed := map[history.Party]int{}, figures.Committed(r.record)
	for t := range r.tallies.All() {
		if _, ok := committed[t.Step]; ok {
			delete(committed, t.Step)
			consumed[t.Partition] += int(t.outputs)
		}
	}
	for _, o := range owners {
		if short := owed[o.party] - consumed[o.party]; short > 0 {
			lacking, missing = append(lacking, o), missing+short
		}
	}
	return lacking, missing
}

// audit waits for a root that covers the ends of this process's desks, and audits it from the start.
func (r *run) audit(ctx context.Context) error {
	ends := map[history.Party]uint64{}
	for end := range r.record.Ends.All() {
		ends[end.Partition] = end.Number
	}
	behind := func(l client.Leaf) bool { return l.Number < ends[history.PartyOf(l.Partition)] }
	c := r.newClient()
	defer c.Close()
	for limit := time.Now().Add(patience); pause.For(ctx, rootEvery); {
		if root, err := r.readRoot(ctx, c, 1<<32); err == nil && !slices.ContainsFunc(root.Leaves, behind) {
			break
		} else if time.Now().After(limit) {
			return fmt.Errorf("no root covered the desks' last transitions within %v (last error: %v)", patience, err)
		}
	}
	if _, err := c.Audit(ctx, r.keys[r.Part], r.Account, nil, nil); err != nil {
		return fmt.Errorf("audit the treasury: %w", err)
	}
	return nil
}
