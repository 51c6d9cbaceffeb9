package serve

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/node/revoke"
	"noterelay.example/noterelay/internal/pause"
)

const (
	revokedFile = "revoked"

	offerPatience = 2 * time.Second
	firstReoffer  = 100 * time.Millisecond
	lastReoffer   = 10 * time.Second
	recheckEvery  = time.Minute // one peer that already agrees is asked again
)

// Revocations keeps the revoked tokens on disk, and spreads them to the peers.
type Revocations struct {
	*revoke.Set
	server   *Server
	changed  pause.Signal
	doubted  atomic.Bool // the files may lack what this node has said that it saved
	unproven atomic.Bool // the whole folder may be an old copy

	saving      sync.Mutex // taken before mu
	save        func() error
	learnt      bool // so the next save ends the doubt
	savingSince atomic.Pointer[time.Time]

	mu      sync.Mutex
	fresh   []revoke.Entry                 // not offered yet
	unsaved []revoke.Entry                 // in force, but not on disk
	held    map[wire.NodeID]revoke.Digests // by each peer, as far as is known
	heard   wire.OperatorSet               // the others whose lists it has fetched since its start
	vouched wire.OperatorSet               // those of them whose lists count
}

// LoadRevocations fills the server's revoked tokens from a data folder.
func LoadRevocations(s *Server, folder string) *Revocations {
	path := filepath.Join(folder, revokedFile)
	r := &Revocations{Set: s.Revoked, server: s, changed: pause.NewSignal(), held: map[wire.NodeID]revoke.Digests{}}
	r.save = func() error { return r.Save(path) }
	if err := r.Load(path); err != nil {
		s.Log.Error("cannot read the revoked tokens; fetching them from the peers", "error", err)
		r.doubted.Store(true)
	}
	s.unsure.Store(errLearning)
	s.Peers.Answer(peer.TopicRevocations, r.answerIf(false))
	s.Peers.Answer(peer.TopicDoubtedRevocations, r.answerIf(true))
	s.Peers.Answer(peer.TopicSureRevocations, r.answerIfSure)
	return r
}

// Revoke takes entries from anyone, ends their tokens' connections, and returns once the lists are saved.
func (r *Revocations) Revoke(entries ...revoke.Entry) error {
	refusal := r.enforce(entries)
	r.saving.Lock()
	defer r.saving.Unlock()
	return errors.Join(refusal, r.flush())
}

// takeOffer reports whether all of a peer's entries are now on disk.
// It does not queue behind a save, which may hang. The peer offers them again.
func (r *Revocations) takeOffer(from wire.NodeID, offer *revoke.Offer) bool {
	err := r.enforce(offer.Entries)
	if r.saving.TryLock() {
		err = errors.Join(err, r.flush())
		r.saving.Unlock()
	}
	if err != nil {
		r.server.Log.Warn("cannot keep a peer's revocations", "operator", from.Operator, "error", err)
	}
	return err == nil && r.countUnsaved() == 0
}

// enforce puts entries in force, whatever the disk does.
func (r *Revocations) enforce(entries []revoke.Entry) error {
	r.mu.Lock() // throughout, so that an entry that is known is either saved or listed as unsaved
	defer r.mu.Unlock()
	added, refusal := r.Add(entries...)
	if len(added) > 0 {
		r.server.Log.Info("revoked tokens", "new", len(added), "connections_closed", r.server.expel())
		r.changed.Raise()
	}
	r.fresh = append(r.fresh, added...)
	r.unsaved = append(r.unsaved, added...)
	return refusal
}

// flush saves the lists until no entry is unsaved. The caller holds r.saving.
func (r *Revocations) flush() error {
	defer r.savingSince.Store(nil)
	for count := r.countUnsaved(); count > 0 || r.learnt && r.doubted.Load(); count = r.countUnsaved() {
		r.savingSince.Store(new(time.Now()))
		if err := r.save(); err != nil {
			return err
		}
		r.mu.Lock()
		r.unsaved = slices.Clone(r.unsaved[count:])
		r.mu.Unlock()
		if r.learnt {
			r.doubted.Store(false)
		}
	}
	return nil
}

func (r *Revocations) countUnsaved() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.unsaved)
}

// Stalled returns how long the save that is under way has taken.
func (r *Revocations) Stalled() time.Duration {
	if since := r.savingSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// answerOffer tells only of what is on disk. It answers even if it cannot save, since a peer that has just started waits for that.
func (r *Revocations) answerOffer(_ context.Context, from wire.NodeID, question []byte) codec.Value {
	var offer revoke.Offer
	if codec.Decode(question, &offer) != nil {
		return nil
	}
	r.takeOffer(from, &offer)
	r.mu.Lock()
	defer r.mu.Unlock()
	saved := r.Set
	if len(r.unsaved) > 0 {
		saved = r.Without(r.unsaved)
	}
	return &revoke.Offer{Digests: saved.Digests(), Entries: saved.Missing(offer.Digests)}
}

// Spread learns what the node has missed, and offers the lists to each peer that is not known to hold the same.
func (r *Revocations) Spread(ctx context.Context) error {
	var learning sync.WaitGroup
	defer learning.Wait()
	learning.Go(func() { r.learn(ctx) })
	rechecked := time.Now()
	for wait := firstReoffer; ; wait = min(2*wait, lastReoffer) {
		select {
		case <-ctx.Done():
			return nil
		case <-r.changed:
			wait = firstReoffer
		case <-time.After(wait):
		}
		peers := r.server.Cluster.Neighbours()
		recheck := len(peers) > 0 && time.Since(rechecked) > recheckEvery
		if recheck {
			rechecked = time.Now()
		}
		due, fresh := r.due(peers, recheck)
		var offers sync.WaitGroup
		for _, peer := range due {
			offers.Go(func() { r.offer(ctx, peer, fresh) })
		}
		offers.Wait()
	}
}

// due returns the peers that need an offer, and takes the entries that are new since the last.
func (r *Revocations) due(peers []wire.NodeID, recheck bool) (due []wire.NodeID, fresh []revoke.Entry) {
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
func (r *Revocations) offer(ctx context.Context, to wire.NodeID, entries []revoke.Entry) {
	for range 2 {
		var answer revoke.Offer
		if !r.server.Peers.Ask(ctx, to, peer.TopicRevocations, &revoke.Offer{Digests: r.Digests(), Entries: entries}, &answer, offerPatience) || !r.takeOffer(to, &answer) {
			return
		}
		r.mu.Lock()
		r.held[to] = answer.Digests
		r.mu.Unlock()
		entries = r.Missing(answer.Digests)
		if entries == nil {
			return
		}
	}
}

// Lacking lists the other operators that are not known to have saved this operator's whole list.
func (r *Revocations) Lacking() (operators []int) {
	self := r.server.Self.Operator
	r.mu.Lock()
	defer r.mu.Unlock()
	own, has := r.Digests(), map[uint8]bool{self: true}
	for peer, held := range r.held {
		has[peer.Operator] = has[peer.Operator] || held[self] == own[self]
	}
	for operator := range r.server.Network.Operators {
		if !has[uint8(operator)] {
			operators = append(operators, operator)
		}
	}
	return operators
}

// RevokedProblem is what the holder of a revoked token is told.
func RevokedProblem() *wire.Problem {
	return &wire.Problem{Reason: wire.Denied, Detail: wire.Revoked}
}

// expel ends the connections whose tokens are revoked, and counts them.
func (s *Server) expel() (count int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, c := range s.byID {
		if s.Revoked.Bars(c.token) && c.expel(RevokedProblem()) {
			count++
		}
	}
	return count
}
