package client

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

const (
	auditSpan    = 8 * format.MaxHeaders // a long chain is checked in spans, in parallel
	auditReaders = 16
)

// Audit checks the latest root, and every header between it and since, which is
// the root that the last audit returned, or nil for the start. It returns the
// root to save for the next audit. Proof of a fault is an ErrAudit. Progress
// may be nil; it is told how many headers were checked. It waits up to the client's timeout
// for a first root. Without one the error is ErrEmptyRoot: no desk has joined, or account is not the one that they joined.
func (c *Client) Audit(ctx context.Context, key Key, account *Account, since *Root, progress func(done, total uint64)) (*Root, error) {
	if since == nil {
		since = &Root{}
		for _, partition := range account.Founded().Partitions {
			since.Leaves = append(since.Leaves, Leaf{Partition: partition})
		}
	} else if err := c.VerifySaved(ctx, func() error { return since.Verify(c.net, account) }); err != nil {
		return nil, invalid(fmt.Errorf("the saved root: %w", err))
	}
	root, err := c.rootToAudit(ctx, key, account, since)
	if err != nil {
		return nil, err
	}
	if !covers(root.Leaves, since.Leaves) {
		return nil, fmt.Errorf("%w: the latest root, of height %d, does not descend from the saved one, of height %d", ErrAudit, root.Height(), since.Height())
	}
	if err := c.auditAmendments(ctx, key, account, root); err != nil {
		return nil, err
	}
	if err := c.auditLeaves(ctx, key, root); err != nil {
		return nil, err
	}
	a := &audit{founders: len(account.Founded().Partitions), client: c, key: key, root: root, progress: progress, total: root.Height() - since.Height()}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(auditReaders)
	for i, end := range root.Leaves {
		start := Leaf{Partition: end.Partition} // of a desk that has joined since
		if i < len(since.Leaves) {
			start = since.Leaves[i]
		}
		// Spans overlap by one header, which is what links them.
		for from := start.Number + 1; from <= end.Number && ctx.Err() == nil; from += auditSpan {
			group.Go(func() error { return a.span(ctx, start, end, from, min(from+auditSpan, end.Number)) })
		}
	}
	interrupted := context.Cause(ctx)
	if err := cmp.Or(group.Wait(), interrupted); err != nil {
		return nil, err
	}
	if err := a.checkJoints(); err != nil {
		return nil, err
	}
	return root, nil
}

// auditLeaves checks that each chain has the root's transition. A recovery can keep a root, and lose what that folds.
func (c *Client) auditLeaves(ctx context.Context, key Key, root *Root) error {
	return forEach(ctx, root.Leaves, func(ctx context.Context, _ int, leaf Leaf) error {
		lacks, err := c.chainLacks(ctx, key, leaf, 0)
		if lacks {
			return fmt.Errorf("%w: the root folds transition %d of %s, which its chain does not have", ErrAudit, leaf.Number, leaf.Partition)
		}
		return err
	})
}

// rootToAudit returns the latest root. Unless since is past the start, it waits for one that is not empty, since roots lag a moment.
func (c *Client) rootToAudit(ctx context.Context, key Key, account *Account, since *Root) (root *Root, err error) {
	deadline := time.Now().Add(c.pool.Timeout)
	err = pause.Until(ctx, 100*time.Millisecond, func() (bool, error) {
		root, err = c.Root(ctx, key, account)
		switch {
		case err != nil || root.Height() > 0 || since.Height() > 0:
			return true, err
		case time.Now().After(deadline):
			return true, ErrEmptyRoot
		}
		return false, nil
	})
	return root, err
}

type audit struct {
	client   *Client
	key      Key
	root     *Root
	founders int
	progress func(done, total uint64)

	mu          sync.Mutex
	done, total uint64
	ends        []Leaf // the first and last header of each span
}

// span checks the headers numbered from and to, and those between, of the chain between two leaves.
func (a *audit) span(ctx context.Context, start, end Leaf, from, to uint64) error {
	var ends []Leaf
	var before *Header
	for page, err := range a.client.walk(ctx, a.key, wire.ReadChain{Partition: end.Partition, From: from}, to) {
		if err != nil {
			return err
		}
		headers := page.Stretch.Headers
		headers = headers[:min(uint64(len(headers)), to-headers[0].Number+1)]
		for i := range headers {
			h := &headers[i]
			if err := a.header(h, before, start, end); err != nil {
				return err
			}
			before = h
			if h.Number == from || h.Number == to {
				ends = append(ends, h.Leaf(a.client.net))
			}
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ends = append(a.ends, ends...)
	a.done += min(to-from+1, auditSpan)
	if a.progress != nil {
		a.progress(a.done, a.total)
	}
	return nil
}

func (a *audit) header(h, before *Header, start, end Leaf) error {
	fault := ""
	switch {
	case h.Number == start.Number+1 && h.Previous != start.Hash:
		return errFork(h.Partition, h.Number)
	case h.Account != a.root.Account || len(h.Marks) < a.founders:
		fault = "is not bound to the account"
	case before != nil && lowersMark(h, before):
		fault = "lowers a dependency mark"
	case h.Number == end.Number && h.Leaf(a.client.net) != end:
		fault = "is not the one in the root"
	case !h.Within(a.root.Leaves):
		fault = "consumed an output that the root does not include, so the cut is not consistent"
	default:
		return nil
	}
	return fmt.Errorf("%w: transition %d of %s %s", ErrAudit, h.Number, h.Partition, fault)
}

func lowersMark(h, before *Header) bool {
	for i, mark := range before.Marks {
		if i >= len(h.Marks) || h.Marks[i] < mark {
			return true
		}
	}
	return false
}

// checkJoints checks that spans agree on the headers that they share.
func (a *audit) checkJoints() error {
	hashes := map[Leaf]Hash{}
	for _, leaf := range a.ends {
		place := Leaf{Partition: leaf.Partition, Number: leaf.Number}
		if other, found := hashes[place]; found && other != leaf.Hash {
			return errFork(leaf.Partition, leaf.Number+1)
		}
		hashes[place] = leaf.Hash
	}
	return nil
}
