package client

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format/wire"
)

// readChain returns one verified page of a chain that is known to reach number known.
func (c *Client) readChain(ctx context.Context, key Key, request wire.ReadChain, known uint64) (*wire.History, error) {
	page, _, err := link.Do(ctx, c.pool, link.Call{Body: &request, Key: &key}, func(page *wire.History) error {
		headers := page.Stretch.Headers
		switch {
		case len(headers) == 0 && max(page.Head, known) >= max(request.From, 1):
			return errors.New("it left out committed transitions")
		case len(headers) == 0:
			return nil
		case request.From != 0 && request.From != wire.FromSnapshot && headers[0].Number != request.From, request.Changes && (len(page.Changes) == 0 || len(page.Changes) > len(headers)):
			return errors.New("it sent another part of the chain")
		}
		return page.Stretch.Verify(c.net, request.Partition)
	})
	return page, err
}

// walk yields linked pages from request.From that reach number to at least, or for 0 the chain's head.
func (c *Client) walk(ctx context.Context, key Key, request wire.ReadChain, to uint64) iter.Seq2[*wire.History, error] {
	return func(yield func(*wire.History, error) bool) {
		var previous *Hash
		for request, to := request, to; ; {
			page, err := c.readChain(ctx, key, request, to)
			if err == nil && len(page.Stretch.Headers) == 0 {
				if request.From > page.Head+1 {
					yield(nil, errPastEnd(request.From-1, page.Head))
				}
				return
			}
			if err == nil && previous != nil && page.Stretch.Headers[0].Previous != *previous {
				err = errFork(request.Partition, request.From)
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

func errPastEnd(after, head uint64) error {
	return invalid(fmt.Errorf("the chain ends at transition %d, before %d: is this the right key and network?", head, after))
}

// checkCursor fails if a key's chain has not reached transition after. A state folder may be behind
// its chain, as a standby's is, so the operators are asked about a number past the last that it knows.
func (c *Client) checkCursor(ctx context.Context, key Key, after, known uint64) error {
	if after <= known {
		return nil
	}
	head, err := c.Head(ctx, key, key.Address())
	if err == nil && after > head.Number {
		return errPastEnd(after, head.Number)
	}
	return err
}

func errFork(partition Address, number uint64) error {
	return fmt.Errorf("%w: transition %d of %s does not follow the one before it", ErrAudit, number, partition)
}

// Headers yields a chain's committed headers from number from to its head, in
// verified stretches that link up. From 0 yields the last header alone.
// It yields nothing from the number after the head, and ErrInvalid from a later one.
func (c *Client) Headers(ctx context.Context, key Key, partition Address, from uint64) iter.Seq2[*Stretch, error] {
	return func(yield func(*Stretch, error) bool) {
		for page, err := range c.walk(ctx, key, wire.ReadChain{Partition: partition, From: from}, 0) {
			if err != nil {
				yield(nil, err)
			} else if !yield(&page.Stretch, nil) {
				return
			}
		}
	}
}

// Head returns a chain's last committed header, verified. Its Number is 0 if the chain is empty.
func (c *Client) Head(ctx context.Context, key Key, partition Address) (Header, error) {
	for stretch, err := range c.Headers(ctx, key, partition, 0) {
		if err != nil {
			return Header{}, err
		}
		return stretch.Headers[len(stretch.Headers)-1], nil
	}
	return Header{Partition: partition}, nil
}
