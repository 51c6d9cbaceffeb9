package remote

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// ReadChain returns one verified page of a chain that is known to reach number known.
func (c *Conn) ReadChain(ctx context.Context, key format.Key, request wire.ReadChain, known uint64) (*wire.History, error) {
	page, _, err := link.Do(ctx, c.Pool, link.Call{Body: &request, Key: &key}, func(page *wire.History) error {
		headers := page.Stretch.Headers
		switch {
		case len(headers) == 0 && max(page.Head, known) >= max(request.From, 1):
			return errors.New("it left out committed transitions")
		case len(headers) == 0:
			return nil
		case request.From != 0 && request.From != wire.FromSnapshot && headers[0].Number != request.From, request.Changes && (len(page.Changes) == 0 || len(page.Changes) > len(headers)):
			return errors.New("it sent another part of the chain")
		}
		return page.Stretch.Verify(c.Net, request.Partition)
	})
	return page, err
}

// Walk yields linked pages from request.From that reach number to at least, or for 0 the chain's head.
func (c *Conn) Walk(ctx context.Context, key format.Key, request wire.ReadChain, to uint64) iter.Seq2[*wire.History, error] {
	return func(yield func(*wire.History, error) bool) {
		var previous *format.Hash
		for request, to := request, to; ; {
			page, err := c.ReadChain(ctx, key, request, to)
			if err == nil && len(page.Stretch.Headers) == 0 {
				if request.From > page.Head+1 {
					yield(nil, ErrPastEnd(request.From-1, page.Head))
				}
				return
			}
			if err == nil && previous != nil && page.Stretch.Headers[0].Previous != *previous {
				err = ErrFork(request.Partition, request.From)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			last := page.Stretch.Certificate.Ballot
			if count := len(page.Changes); request.Changes && count < len(page.Stretch.Headers) { // the other changes did not fit
				last.Number, last.Hash = page.Stretch.Headers[count].Number-1, page.Stretch.Headers[count].Previous
			}
			if to == 0 {
				to = page.Head
			}
			if !yield(page, nil) || last.Number >= to {
				return
			}
			request.From, previous = last.Number+1, &last.Hash
		}
	}
}

func ErrPastEnd(after, head uint64) error {
	return api.Invalid(fmt.Errorf("the chain ends at transition %d, before %d: is this the right key and network?", head, after))
}

// CheckCursor fails if a key's chain has not reached transition after. A state folder may be behind
// its chain, as a standby's is, so the operators are asked about a number past the last that it knows.
func (c *Conn) CheckCursor(ctx context.Context, key format.Key, after, known uint64) error {
	if after <= known {
		return nil
	}
	head, err := c.Head(ctx, key, key.Address())
	if err == nil && after > head.Number {
		return ErrPastEnd(after, head.Number)
	}
	return err
}

func ErrFork(partition format.Address, number uint64) error {
	return fmt.Errorf("%w: transition %d of %s does not follow the one before it", api.ErrAudit, number, partition)
}

// Headers yields a chain's committed headers from number from to its head, in
// verified stretches that link up. From 0 yields the last header alone.
// It yields nothing from the number after the head, and ErrInvalid from a later one.
func (c *Conn) Headers(ctx context.Context, key format.Key, partition format.Address, from uint64) iter.Seq2[*format.Stretch, error] {
	return func(yield func(*format.Stretch, error) bool) {
		for page, err := range c.Walk(ctx, key, wire.ReadChain{Partition: partition, From: from}, 0) {
			if err != nil {
				yield(nil, err)
			} else if !yield(&page.Stretch, nil) {
				return
			}
		}
	}
}

// Head returns a chain's last committed header, verified. Its Number is 0 if the chain is empty.
func (c *Conn) Head(ctx context.Context, key format.Key, partition format.Address) (format.Header, error) {
	for stretch, err := range c.Headers(ctx, key, partition, 0) {
		if err != nil {
			return format.Header{}, err
		}
		return stretch.Headers[len(stretch.Headers)-1], nil
	}
	return format.Header{Partition: partition}, nil
}
