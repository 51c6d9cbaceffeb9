package auditing

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// Audit checks the latest root, and every header between it and since, which is
// the root that the last audit returned, or nil for the start. It returns the
// root to save for the next audit. Proof of a fault is an ErrAudit. Progress
// may be nil; it is told how many headers were checked. It waits up to the client's timeout
// for a first root. Without one the error is ErrEmptyRoot: no desk has joined, or account is not the one that they joined.
func Audit(ctx context.Context, c *remote.Conn, key format.Key, account *format.Account, since *format.Root, progress func(done, total uint64)) (*format.Root, error) {
	if since == nil {
		since = &format.Root{}
		for _, partition := range account.Founded().Partitions {
			since.Leaves = append(since.Leaves, format.Leaf{Partition: partition})
		}
	} else if err := c.VerifySaved(ctx, func() error { return since.Verify(c.Net, account) }); err != nil {
		return nil, api.Invalid(fmt.Errorf("the saved root: %w", err))
	}
	root, err := rootToAudit(ctx, c, key, account, since)
	if err != nil {
		return nil, err
	}
	if !remote.Covers(root.Leaves, since.Leaves) {
		return nil, fmt.Errorf("%w: the latest root, of height %d, does not descend from the saved one, of height %d", api.ErrAudit, root.Height(), since.Height())
	}
	if err := members.AuditAmendments(ctx, c, key, account, root); err != nil {
		return nil, err
	}
	if err := auditLeaves(ctx, c, key, root); err != nil {
		return nil, err
	}
	a := &audit{founders: len(account.Founded().Partitions), client: c, key: key, root: root, progress: progress, total: root.Height() - since.Height()}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(folder.AuditReaders)
	for i, end := range root.Leaves {
		start := format.Leaf{Partition: end.Partition} // of a desk that has joined since
		if i < len(since.Leaves) {
			start = since.Leaves[i]
		}
		// Spans overlap by one header, which is what links them.
		for from := start.Number + 1; from <= end.Number && ctx.Err() == nil; from += folder.AuditSpan {
			group.Go(func() error { return a.span(ctx, start, end, from, min(from+folder.AuditSpan, end.Number)) })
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
func auditLeaves(ctx context.Context, c *remote.Conn, key format.Key, root *format.Root) error {
	return api.ForEach(ctx, root.Leaves, func(ctx context.Context, _ int, leaf format.Leaf) error {
		lacks, err := folder.ChainLacks(ctx, c, key, leaf, 0)
		if lacks {
			return fmt.Errorf("%w: the root folds transition %d of %s, which its chain does not have", api.ErrAudit, leaf.Number, leaf.Partition)
		}
		return err
	})
}

// rootToAudit returns the latest root. Unless since is past the start, it waits for one that is not empty, since roots lag a moment.
func rootToAudit(ctx context.Context, c *remote.Conn, key format.Key, account *format.Account, since *format.Root) (root *format.Root, err error) {
	deadline := time.Now().Add(c.Pool.Timeout)
	err = pause.Until(ctx, 100*time.Millisecond, func() (bool, error) {
		root, err = c.Root(ctx, key, account)
		switch {
		case err != nil || root.Height() > 0 || since.Height() > 0:
			return true, err
		case time.Now().After(deadline):
			return true, api.ErrEmptyRoot
		}
		return false, nil
	})
	return root, err
}

type audit struct {
	client   *remote.Conn
	key      format.Key
	root     *format.Root
	founders int
	progress func(done, total uint64)

	mu          sync.Mutex
	done, total uint64
	ends        []format.Leaf // the first and last header of each span
}

// span checks the headers numbered from and to, and those between, of the chain between two leaves.
func (a *audit) span(ctx context.Context, start, end format.Leaf, from, to uint64) error {
	var ends []format.Leaf
	var before *format.Header
	for page, err := range a.client.Walk(ctx, a.key, wire.ReadChain{Partition: end.Partition, From: from}, to) {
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
				ends = append(ends, h.Leaf(a.client.Net))
			}
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ends = append(a.ends, ends...)
	a.done += min(to-from+1, folder.AuditSpan)
	if a.progress != nil {
		a.progress(a.done, a.total)
	}
	return nil
}

func (a *audit) header(h, before *format.Header, start, end format.Leaf) error {
	fault := ""
	switch {
	case h.Number == start.Number+1 && h.Previous != start.Hash:
		return remote.ErrFork(h.Partition, h.Number)
	case h.Account != a.root.Account || len(h.Marks) < a.founders:
		fault = "is not bound to the account"
	case before != nil && lowersMark(h, before):
		fault = "lowers a dependency mark"
	case h.Number == end.Number && h.Leaf(a.client.Net) != end:
		fault = "is not the one in the root"
	case !h.Within(a.root.Leaves):
		fault = "consumed an output that the root does not include, so the cut is not consistent"
	default:
		return nil
	}
	return fmt.Errorf("%w: transition %d of %s %s", api.ErrAudit, h.Number, h.Partition, fault)
}

func lowersMark(h, before *format.Header) bool {
	for i, mark := range before.Marks {
		if i >= len(h.Marks) || h.Marks[i] < mark {
			return true
		}
	}
	return false
}

// checkJoints checks that spans agree on the headers that they share.
func (a *audit) checkJoints() error {
	hashes := map[format.Leaf]format.Hash{}
	for _, leaf := range a.ends {
		place := format.Leaf{Partition: leaf.Partition, Number: leaf.Number}
		if other, found := hashes[place]; found && other != leaf.Hash {
			return remote.ErrFork(leaf.Partition, leaf.Number+1)
		}
		hashes[place] = leaf.Hash
	}
	return nil
}
