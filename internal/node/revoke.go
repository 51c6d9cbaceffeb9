package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/revoke"
)

const (
	revokedFile = "revoked"

	offerPatience = 2 * time.Second
	firstReoffer  = 100 * time.Millisecond
	lastReoffer   = 10 * time.Second
	recheckEvery  = time.Minute // one peer that already agrees is asked again
)

// revocations is the revoked tokens, and what the peers are known to hold of them.
type revocations struct {
	*revoke.Set
	changed chan struct{}

	mu      sync.Mutex
	fresh   []revoke.Entry // not offered yet
	unsaved bool
	held    map[wire.NodeID]revoke.Digests
}

func (n *node) loadRevocations() *revocations {
	r := &revocations{Set: revoke.NewSet(n.Network), changed: make(chan struct{}, 1), held: map[wire.NodeID]revoke.Digests{}}
	if err := r.Load(filepath.Join(n.Data, revokedFile)); err != nil {
		n.Log.Error("cannot read the revoked tokens; fetching them from the peers", "error", err)
	}
	return r
}

// revoke takes entries from anyone, ends their tokens' connections, and saves the lists.
func (n *node) revoke(entries ...revoke.Entry) error {
	r := n.revoked
	r.mu.Lock() // throughout, so that an entry that is already known is also saved
	defer r.mu.Unlock()
	added, refusal := r.Add(entries...)
	if len(added) > 0 {
		n.Log.Info("revoked tokens", "new", len(added), "connections_closed", n.clients.expel(r.Set))
		defer signal(r.changed)
	}
	r.fresh = append(r.fresh, added...)
	if len(added) == 0 && !r.unsaved {
		return refusal
	}
	err := r.Save(filepath.Join(n.Data, revokedFile))
	r.unsaved = err != nil
	return errors.Join(refusal, err)
}

// takeOffer reports whether all of a peer's entries are now on disk.
func (n *node) takeOffer(from wire.NodeID, offer *revoke.Offer) bool {
	err := n.revoke(offer.Entries...)
	if err != nil {
		n.Log.Warn("cannot keep a peer's revocations", "operator", from.Operator, "error", err)
	}
	return err == nil
}

func (n *node) answerOffer(from wire.NodeID, question []byte) codec.Value {
	var offer revoke.Offer
	if codec.Decode(question, &offer) != nil || !n.takeOffer(from, &offer) {
		return nil
	}
	return &revoke.Offer{Digests: n.revoked.Digests(), Entries: n.revoked.Missing(offer.Digests)}
}

// spreadRevocations offers the lists to each peer that is not known to hold the same.
func (n *node) spreadRevocations(ctx context.Context) error {
	r, rechecked := n.revoked, time.Now()
	for wait := firstReoffer; ; wait = min(2*wait, lastReoffer) {
		select {
		case <-ctx.Done():
			return nil
		case <-r.changed:
			wait = firstReoffer
		case <-time.After(wait):
		}
		peers := n.cluster.peers()
		recheck := len(peers) > 0 && time.Since(rechecked) > recheckEvery
		if recheck {
			rechecked = time.Now()
		}
		due, fresh := r.due(peers, recheck)
		var offers sync.WaitGroup
		for _, peer := range due {
			offers.Go(func() { n.offer(ctx, peer, fresh) })
		}
		offers.Wait()
	}
}

// due returns the peers that need an offer, and takes the entries that are new since the last.
func (r *revocations) due(peers []wire.NodeID, recheck bool) (due []wire.NodeID, fresh []revoke.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if recheck {
		delete(r.held, peers[rand.N(len(peers))])
	}
	own := r.Digests()
	fresh, r.fresh = r.fresh[:min(len(r.fresh), revoke.MaxPerOperator)], nil
	return slices.DeleteFunc(peers, func(peer wire.NodeID) bool {
		held, known := r.held[peer]
		return known && held == own
	}), fresh
}

// offer sends the new entries, and then a whole list if those were not enough.
func (n *node) offer(ctx context.Context, peer wire.NodeID, entries []revoke.Entry) {
	r := n.revoked
	for range 2 {
		var answer revoke.Offer
		if !n.ask(ctx, peer, topicRevocations, &revoke.Offer{Digests: r.Digests(), Entries: entries}, &answer, offerPatience) || !n.takeOffer(peer, &answer) {
			return
		}
		r.mu.Lock()
		r.held[peer] = answer.Digests
		r.mu.Unlock()
		entries = r.Missing(answer.Digests)
		if entries == nil {
			return
		}
	}
}

// lacking lists the other operators that are not known to have saved this operator's whole list.
func (n *node) lacking() (operators []int) {
	r, self := n.revoked, n.self.Operator
	r.mu.Lock()
	defer r.mu.Unlock()
	own, has := r.Digests(), map[uint8]bool{self: true}
	for peer, held := range r.held {
		has[peer.Operator] = has[peer.Operator] || held[self] == own[self]
	}
	for operator := range n.Network.Operators {
		if !has[uint8(operator)] {
			operators = append(operators, operator)
		}
	}
	return operators
}

func revokedProblem() *wire.Problem {
	return &wire.Problem{Reason: wire.Denied, Detail: wire.Revoked}
}

// expel ends the connections whose tokens are revoked, and counts them.
func (cs *clients) expel(revoked *revoke.Set) (count int) {
	cs.mu.RLock()
	defer cs.mu.RUnlock()
	for _, c := range cs.byID {
		if revoked.Has(revoke.NameOf(c.token)) && !c.expelled.Swap(true) {
			c.reply(wire.Reply{Body: revokedProblem()})
			time.AfterFunc(time.Second, func() { _ = c.conn.Close() }) // closing at once could lose the message
			count++
		}
	}
	return count
}
