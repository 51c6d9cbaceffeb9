package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"time"
)

const patience = time.Minute

func (r *run) allVote(ctx context.Context) error {
	for _, o := range r.parties[0].client.Status(ctx).Operators {
		if !o.Voting {
			return errors.Join(fmt.Errorf("operator %d does not vote", o.Operator), o.Err)
		}
	}
	return nil
}

// drain settles and consumes everything once the faults are over, and reads the final state.
func (r *run) drain(ctx context.Context) {
	stage := func(name string, try func() error) {
		log.Print("drain: ", name)
		if err := until(ctx, try); err != nil {
			r.Unfinished = append(r.Unfinished, fmt.Sprintf("%s: %v", name, err))
		}
	}
	r.Chains = make([][]link, len(r.keys))
	stage("wait for all operators", func() error { return r.allVote(ctx) })
	for _, p := range r.parties {
		p.retire()
		p.reopen()
	}
	stage("settle what is in doubt", func() error { return r.settle(ctx) })
	r.open.Wait()
	stage("read the vaults", func() error {
		return r.everywhere(desks, func(operator, partition int) error {
			_, err := r.readInbox(ctx, operator, partition)
			return err
		})
	})
	stage("consume everything", func() error { return r.consume(ctx) })
	stage("read the event logs", func() (err error) {
		for _, p := range r.parties {
			err = errors.Join(err, p.readEvents())
		}
		return err
	})
	for _, p := range r.parties {
		p.retire()
	}
	stage("read every operator", func() error { return r.readEndings(ctx) })
	stage("wait for the last root", func() error { return r.lastRoot(ctx) })
	stage("audit from the start", func() error {
		_, err := r.audit(ctx, 0, nil)
		return err
	})
}

// everywhere calls do for each operator, and each partition from first on.
func (r *run) everywhere(first int, do func(operator, partition int) error) (err error) {
	for operator := range r.Operators {
		for partition := first; partition < len(r.keys); partition++ {
			if failure := do(operator, partition); failure != nil {
				err = fmt.Errorf("partition %d at operator %d: %w", partition, operator, failure)
			}
		}
	}
	return err
}

func (r *run) settle(ctx context.Context) error {
	for _, p := range r.parties[:desks] {
		if p.newest().Err() != nil {
			p.retire()
			p.folder++ // a fenced writer never claims the chain back
			p.reopen()
		}
		if err := p.newest().Claim(ctx); err != nil {
			return fmt.Errorf("desk %d: %w", p.number, err)
		}
	}
	r.open.Wait()
	if count := r.repeatDoubtful(math.MaxInt); count > 0 {
		return fmt.Errorf("%d writes are in doubt", count)
	}
	return nil
}

func (r *run) consume(ctx context.Context) error {
	for _, p := range r.parties {
		if err := p.newest().Receive(ctx); err != nil {
			return fmt.Errorf("partition %d: %w", p.number, err)
		}
	}
	if err := r.readChains(ctx); err != nil {
		return err
	}
	if owed := gather(r.record).owed(); len(owed) > 0 {
		return fmt.Errorf("%d notes have not arrived", len(owed))
	}
	return nil
}

// readEndings fails while an operator lags, so that it gets time to catch up.
func (r *run) readEndings(ctx context.Context) error {
	if err := r.readChains(ctx); err != nil {
		return err
	}
	r.Endings = nil
	f := gather(r.record)
	return r.everywhere(0, func(operator, partition int) error {
		head, headErr := r.readHead(ctx, operator, partition)
		state, stateErr := r.via[operator].Balance(ctx, r.keys[partition])
		waiting, inboxErr := r.readInbox(ctx, operator, partition)
		if err := errors.Join(headErr, stateErr, inboxErr); err != nil {
			return err
		}
		e := ending{operator, partition, head, state.Balances.Of(asset).Lo, 0}
		for _, serial := range waiting {
			if f.consumed[serial] != nil {
				e.Waiting++
			}
		}
		r.Endings = append(r.Endings, e)
		if length := f.length(partition); head.Number != length || state.Number != length || e.Waiting > 0 {
			return errors.New("it lags")
		}
		return nil
	})
}

func (r *run) lastRoot(ctx context.Context) error {
	for operator := range r.Operators {
		root, err := r.readRoot(ctx, operator)
		if err != nil {
			return err
		}
		for desk, leaf := range root.Leaves {
			if head := uint64(len(r.Chains[desk])); leaf.Number < head {
				return fmt.Errorf("it has desk %d at %d of %d", desk, leaf.Number, head)
			}
		}
	}
	return nil
}
