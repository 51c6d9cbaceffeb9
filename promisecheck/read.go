package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"noterelay.example/noterelay/client"
)

func (r *run) linkOf(h client.Header) link {
	if h.Number == 0 {
		return link{}
	}
	return link{h.Number, tagOf(h.Hash(r.network)), tagOf(h.Previous), tagOf(h.SubRoot)}
}

// readRoot uses a new client each time, since a client hides a root lower than its last.
func (r *run) readRoot(ctx context.Context, operator int) (rootRead, error) {
	c := r.dial(operator)
	defer c.Close()
	read := rootRead{span: span{Start: now()}, Operator: operator}
	root, err := c.Root(ctx, r.auditor, r.account)
	if err != nil {
		return read, err
	}
	read.End = now()
	for _, leaf := range root.Leaves {
		read.Leaves = append(read.Leaves, link{Number: leaf.Number, Hash: tagOf(leaf.Hash), SubRoot: tagOf(leaf.SubRoot)})
	}
	add(r.record, &r.Roots, read)
	return read, nil
}

// readInbox records only whole reads.
func (r *run) readInbox(ctx context.Context, operator, partition int) ([]uint64, error) {
	read := inboxRead{span: span{Start: now()}, Operator: operator, Partition: partition}
	for note, err := range r.via[operator].Inbox(ctx, r.keys[partition]) {
		if err != nil {
			return nil, err
		}
		read.Serials = append(read.Serials, serialOf(note.Memo))
	}
	read.End = now()
	add(r.record, &r.Inboxes, read)
	return read.Serials, nil
}

func (r *run) readHead(ctx context.Context, operator, partition int) (link, error) {
	key := r.keys[partition]
	header, err := r.via[operator].Head(ctx, key, key.Address())
	if err != nil {
		return link{}, err
	}
	head := r.linkOf(header)
	add(r.record, &r.Sightings, sighting{now(), fmt.Sprint("a reader at operator ", operator), partition, head.Number, head.Hash})
	return head, nil
}

// browse reads an inbox and a head. A read may fail during a fault; it may not be wrong.
func (r *run) browse(ctx context.Context, operator int) {
	_, _ = r.readInbox(ctx, operator, rand.IntN(desks+vaults))
	_, _ = r.readHead(ctx, operator, rand.IntN(desks))
}

func (r *run) held(by string, partition int, number uint64, balances client.Balances) {
	add(r.record, &r.Holdings, holding{by, partition, number, balances.Of(asset).Lo})
}

// readBalances reads a desk's latest balance, and opens its leaf of the latest root.
func (r *run) readBalances(ctx context.Context, operator, desk int) {
	c := r.via[operator]
	if state, err := c.Balance(ctx, r.keys[desk]); err == nil {
		r.held("a reader", desk, state.Number, state.Balances)
	}
	root, err := c.Root(ctx, r.auditor, r.account)
	if err != nil {
		return
	}
	opened, err := c.Disclose(ctx, r.keys[desk], root)
	if err != nil {
		return
	}
	if err := opened.Verify(r.network, r.account, root); err != nil {
		add(r.record, &r.BadAudits, fmt.Sprintf("desk %d's disclosure at %v: %v", desk, now(), err))
	}
	r.held("a disclosure", desk, opened.Number, opened.Balances)
}

func (r *run) readFate(operator int, it item, id client.NoteID) {
	start := now()
	if consumed, err := r.via[operator].Consumed(context.Background(), r.keys[it.To].Address(), id); err == nil {
		add(r.record, &r.Fates, fateRead{span{start, now()}, operator, it.Serial, consumed})
	}
}

// audit returns the root for the next audit.
func (r *run) audit(ctx context.Context, operator int, since *client.Root) (*client.Root, error) {
	root, err := r.via[operator].Audit(ctx, r.auditor, r.account, since, nil)
	if errors.Is(err, client.ErrAudit) {
		add(r.record, &r.BadAudits, fmt.Sprintf("operator %d at %v: %v", operator, now(), err))
	}
	if err != nil {
		return since, err
	}
	r.Audits++
	return root, nil
}

func (r *run) keepAuditing(ctx context.Context) {
	var last *client.Root
	every(ctx, time.Second, func() { last, _ = r.audit(ctx, rand.IntN(r.Operators), last) })
}

// readChains extends the record's chains to their heads.
func (r *run) readChains(ctx context.Context) error {
	for partition, key := range r.keys {
		chain := &r.Chains[partition]
		for stretch, err := range r.parties[partition].client.Headers(ctx, key, key.Address(), uint64(len(*chain))+1) {
			if err != nil {
				return err
			}
			for _, header := range stretch.Headers {
				*chain = append(*chain, r.linkOf(header))
			}
		}
	}
	return nil
}
