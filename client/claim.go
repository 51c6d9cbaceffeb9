package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/pause"
)

// claimState is the writer's standing with the operators.
//
// A claim also settles every doubt: once it holds, nothing proposed earlier can
// still commit. So a writer that must know claims again, raising only the nonce.
// That outranks its own last claim, and never a newer writer's.
type claimState struct {
	format.Claim
	wanted  bool
	running bool
	held    bool
	probing bool     // renewed with an empty pipeline, only to learn that it stands
	caught  *catchUp // finished, and not yet adopted
}

// Claim fences any earlier writer, catches up with the chain, and returns once
// the binding, the policy and any transitions left by a crash are settled.
func (w *Writer) Claim(ctx context.Context) error {
	var target *uint64
	return w.await(ctx, func() bool {
		w.duties.policyUrgent = true
		if !w.claim.held || w.mustWrite(time.Now()) || target == nil && w.storing {
			return false
		}
		if target == nil {
			target = &w.tip().Number
		}
		return len(w.pipeline) == 0 && !w.storing || len(w.pipeline) > 0 && w.pipeline[0].Number > *target
	})
}

// writable reports whether the writer may sign and send.
func (w *Writer) writable() bool { return w.claim.held && w.Err() == nil }

func (w *Writer) mustBind() bool { return w.account != nil && w.tip().Number == 0 }

// A catchUp claims the chain and reads what the writer does not know of it, outside the loop.
type catchUp struct {
	claim    format.Claim
	began    time.Time
	opening  bool   // may outrank other writers
	known    []Leaf // the head, and then the pipeline
	operator int

	account *Account
	headers []Header // committed, at the pipeline's numbers
	rebuilt *Event   // the chain's head, if this writer did not sign it
}

func (w *Writer) startClaim() {
	if !w.claim.wanted || w.claim.held || w.claim.running || w.Err() != nil {
		return
	}
	head, _ := w.book.head()
	c := &catchUp{began: time.Now(), opening: w.claim.Counter == 0, operator: w.route.operator, known: []Leaf{{Number: head.Number, Hash: head.Hash}}}
	if c.opening {
		w.claim.Claim = format.Claim{Counter: claimCounter(c.began), Nonce: rand.Uint64() >> 1}
		c.operator = w.client.pool.Swift(c.operator)
	}
	w.claim.Nonce++
	c.claim, w.claim.running = w.claim.Claim, true
	for _, p := range w.pipeline {
		p.doubt, c.known = true, append(c.known, Leaf{Number: p.Number, Hash: p.Hash})
	}
	go func() {
		for failures := 0; ; failures++ {
			err := w.catchUp(c)
			if err == nil {
				w.post(func() { w.claim.caught = c })
				return
			}
			if !passing(err) {
				w.halt(err)
			}
			if !pause.For(w.life, link.Backoff(failures)) {
				return
			}
		}
	}()
}

// passing reports whether an error is an outage, which trying again may outlast.
func passing(err error) bool { return errors.Is(err, link.ErrTimeout) }

func (w *Writer) catchUp(c *catchUp) error {
	claimed, err := w.sendClaim(c)
	if err != nil {
		return err
	}
	head, base := claimed.Head.Certificate, c.known[0].Number
	c.account, c.headers, c.rebuilt = claimed.Account, claimed.Head.Headers, nil
	if head.Number < base || head.Number == base && head.Hash != c.known[0].Hash {
		return fmt.Errorf("the state folder has transition %d, which the network's chain does not: was the network restored from an old copy?", base)
	}
	if i := head.Number - base; i < uint64(len(c.known)) && c.known[i].Hash == head.Hash {
		return nil
	}
	c.headers = nil
	if last := min(head.Number, c.known[len(c.known)-1].Number); last > base {
		for page, err := range w.client.walk(w.life, w.key, wire.ReadChain{Partition: w.key.Address(), From: base + 1}, last) {
			if err != nil {
				return err
			}
			c.headers = append(c.headers, page.Stretch.Headers...)
		}
	}
	c.rebuilt, err = w.takeOver(head.Number)
	c.operator = w.client.pool.Swift(c.operator) // the reads may have found a faster one to write through
	return err
}

// claimCounter makes a writer's first claim the time at which it began. So of two writers the
// later one wins, however their messages are delayed. Clocks decide nothing else: a claim
// from a clock that runs ahead is outranked by one, like any other.
func claimCounter(now time.Time) uint64 { return uint64(max(now.UnixMicro(), 1)) }

// startedLater reports whether a rival's claim was made while this writer was making its own.
func (c *catchUp) startedLater(rival format.Claim) bool {
	return rival.Counter > claimCounter(c.began) && rival.Counter <= claimCounter(time.Now())
}

func (w *Writer) sendClaim(c *catchUp) (*wire.Claimed, error) {
	for outbids := 0; ; outbids++ {
		call := link.Call{Body: &wire.Claim{Claim: c.claim}, Key: &w.key, Prefer: &c.operator}
		claimed, operator, err := link.Do(w.life, w.client.pool, call, w.checkClaimed)
		c.operator = operator
		problem, _ := errors.AsType[*wire.Problem](err)
		switch {
		case problem == nil || problem.Reason != wire.Fenced:
			c.opening = c.opening && err != nil
			return claimed, err
		case !c.opening || c.startedLater(problem.Claim):
			return nil, ErrFenced
		case problem.Claim.Counter+1 <= c.claim.Counter:
			return nil, errors.New("the chain's claim cannot be outranked")
		}
		c.claim.Counter = problem.Claim.Counter + 1
		// A second refusal means that a rival with another clock is claiming too.
		// One of the two must keep quiet until the other's claim is granted.
		if outbids > 0 && !pause.For(w.life, rand.N(link.Backoff(outbids))) {
			return nil, w.Err()
		}
	}
}

func (w *Writer) checkClaimed(claimed *wire.Claimed) error {
	net, head := w.client.net, &claimed.Head
	if len(head.Headers) == 0 && head.Certificate.Number == 0 && head.Certificate.Partition == w.key.Address() {
		claimed.Account = nil
		return head.Certificate.Verify(net)
	}
	if err := head.Verify(net, w.key.Address()); err != nil {
		return err
	}
	if head.Headers[0].Account != accountID(net, claimed.Account) {
		return errors.New("it named an account that the chain is not bound to")
	}
	return nil
}

func accountID(net *Network, account *Account) Hash {
	if account == nil {
		return Hash{}
	}
	return account.ID(net)
}

// adopt brings the loop's state up to a finished catch-up.
func (w *Writer) adopt() {
	c := w.claim.caught
	if c == nil {
		return
	}
	w.learn(c.headers)
	w.dropBeaten()
	if c.rebuilt != nil {
		w.settleInherited()
		// Keys of beaten payments must be closed on disk before the head passes their numbers.
		refusals, edits := w.takeUnstored()
		err := w.book.write(append(edits, put(numbered(eventPrefix, c.rebuilt.Number), c.rebuilt.code))...)
		w.stored(refusals, err)
		if err != nil {
			return
		}
		w.announce(c.rebuilt)
	}
	for _, p := range w.pipeline {
		p.open, p.doubt, p.rejected = 0, false, nil
	}
	unchanged := w.claim.probing && c.rebuilt == nil
	w.claim = claimState{Claim: c.claim, wanted: true, held: true}
	w.route = route{operator: c.operator, round: w.route.round}
	w.progress, w.honoured = time.Now(), c.began
	if !unchanged { // or a stream of overdrafts would keep out the notes that fund them
		w.restartIntake()
	}
	w.bind(c.account)
	w.reviewDuties()
}

func (w *Writer) bind(bound *Account) {
	wanted, tip := w.options.Account, w.tip()
	switch {
	case tip.Number == 0:
		bound = wanted
	case len(w.pipeline) > 0 && w.pipeline[0].Number == 1:
		bound = w.pipeline[0].signed.Binding
	}
	w.account = bound
	if wanted != nil && tip.Number > 0 && tip.Account != wanted.ID(w.client.net) {
		w.halt(invalid(fmt.Errorf("the partition's chain began outside account %q, and cannot join it: use a new key", wanted.Name)))
	}
}
