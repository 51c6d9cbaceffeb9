package serve

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/node/revoke"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
)

// A node that starts may have missed revocations, or lost them with its disk. So it
// serves no client until it has fetched the lists of as many operators as it needs to vote.

const (
	learnEvery   = 20 * time.Millisecond
	askListsNext = 100 * time.Millisecond
	listsTimeout = 500 * time.Millisecond // doubles, since a full list is megabytes
)

var errLearning = wire.Problemf(wire.NotReady, "this node is catching up: fetching the revoked tokens")

var errUnvouched = wire.Problemf(wire.NoMajority, "this operator cannot reach a majority of the operators that can vouch for their data")

// Unsure returns why the node cannot tell yet which tokens are revoked, or nil.
func (s *Server) Unsure() *wire.Problem { return s.unsure.Load() }

// setUnsure also tells the protocol, whose stance is what every status judges. To be fetching lists is no lack of a majority.
func (s *Server) setUnsure(why *wire.Problem) {
	s.Loop.Post(func(core *protocol.Core) { core.SetLacksLists(why != nil && why.Reason == wire.NoMajority) })
	s.unsure.Store(why)
}

// Sources returns the operators whose lists the node has fetched while it learnt, and those of them that are in doubt. Its own is among them.
func (r *Revocations) Sources() (heard, doubted wire.OperatorSet) {
	self := r.server.Self.Operator
	r.mu.Lock()
	defer r.mu.Unlock()
	doubted = r.heard &^ r.vouched
	if r.doubted.Load() {
		doubted = doubted.With(self)
	}
	return r.heard.With(self), doubted
}

func (r *Revocations) noteSource(operator uint8, vouched bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard = r.heard.With(operator)
	if vouched {
		r.vouched = r.vouched.With(operator)
	}
}

// Learning reports whether that is for the lack of lists that it can get, and not of a majority.
func (s *Server) Learning() bool { return s.Unsure() == errLearning }

// Unvouched reports whether it has the lists of a majority, of which too many are in doubt.
func (s *Server) Unvouched() bool { return s.Unsure() == errUnvouched }

// AwaitLists spares a client that comes just after the start a refusal.
func (s *Server) AwaitLists() {
	for s.Learning() && time.Since(s.began) < wire.DeclineAfter {
		time.Sleep(learnEvery / 4)
	}
}

// askOperators begins to fetch the lists of the operators that have not answered yet.
func (r *Revocations) askOperators(ctx context.Context, fetches *sync.WaitGroup) {
	s := r.server
	heard, _ := r.Sources()
	for contact, first := range s.Cluster.Contacts() {
		if heard.Has(first.Operator) {
			continue
		}
		node := func() []wire.NodeID { return s.Cluster.Contacts()[contact : contact+1] }
		fetches.Go(func() {
			if r.fetchFrom(ctx, peer.TopicRevocations, node, offerPatience) {
				r.noteSource(first.Operator, true)
			}
		})
		fetches.Go(func() {
			if !r.fetchFrom(ctx, peer.TopicDoubtedRevocations, node, offerPatience) {
				return
			}
			r.noteSource(first.Operator, false)
			if r.fetchFrom(ctx, peer.TopicRevocations, node, askListsNext) { // its doubt may end at any moment
				r.noteSource(first.Operator, true)
			}
		})
	}
}

// learn returns once the node may serve clients, or ctx has ended.
func (r *Revocations) learn(ctx context.Context) {
	s := r.server
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.askOperators(ctx, &fetches)
	var fromSibling atomic.Bool
	fetches.Go(func() {
		fromSibling.Store(r.fetchFrom(ctx, peer.TopicSureRevocations, s.Cluster.Siblings, offerPatience))
	})
	majority, others := s.Network.Majority(), len(s.Network.Operators)-1
	for touched, mostInTouch := time.Now(), 0; pause.For(ctx, learnEvery); {
		r.mu.Lock()
		heard, lists := r.heard.Len(), r.vouched.Len()
		r.mu.Unlock()
		inDoubt := max(heard-lists, 0)
		var inTouch, voting int
		var proven bool
		running := s.Loop.Do(ctx, func(core *protocol.Core) {
			inTouch, proven = core.InTouch(), core.Verdict == wire.Current
			voting, _ = core.Progress()
			r.noteStore(core)
		})
		if !running {
			return
		}
		if inTouch > mostInTouch { // the first question to that operator may be lost, and the disk would vote before its timeout
			mostInTouch = inTouch
			r.askOperators(ctx, &fetches)
		}
		// A disk that votes with no more peers than these has lost nothing, so it counts too. One that caught up has heard from more.
		// A sibling that has learnt the lists counts in its place, since a node that only forwards never votes.
		own := voting > 0 && !r.doubted.Load() || fromSibling.Load()
		canVouch, awaited := inTouch-inDoubt, inTouch
		if proven {
			awaited = canVouch
		}
		switch {
		case lists >= min(majority, others), own && lists >= max(majority-1, awaited), heard == others: // nobody else is left to ask
			r.endDoubt()
			s.setUnsure(nil)
			return
		case canVouch >= majority, own && canVouch >= majority-1:
			touched = time.Now()
			s.setUnsure(errLearning)
		case time.Since(touched) <= wire.DeclineAfter:
		case heard >= majority, own && heard >= max(majority-1, inTouch):
			s.setUnsure(errUnvouched)
		default:
			s.setUnsure(wire.Problemf(wire.NoMajority, "this operator cannot reach a majority of the operators"))
		}
	}
}

func (r *Revocations) answerIfSure(ctx context.Context, from wire.NodeID, question []byte) codec.Value {
	partial := r.countUnsaved() > 0 // a sibling takes this answer for all that a majority has
	if partial || r.server.Unsure() != nil {
		return nil
	}
	return r.answerOffer(ctx, from, question)
}

// fetchFrom gets all the lists of any one of some nodes, unless ctx ends first.
func (r *Revocations) fetchFrom(ctx context.Context, topic peer.Topic, among func() []wire.NodeID, longest time.Duration) bool {
	for patience := min(listsTimeout, longest); ; patience = min(2*patience, longest) {
		nodes := among()
		var to wire.NodeID
		if len(nodes) > 0 {
			to = nodes[rand.N(len(nodes))]
		}
		ask := func(shown revoke.Digests) (*revoke.Offer, bool) {
			answer := new(revoke.Offer)
			if !r.server.Peers.Ask(ctx, to, topic, &revoke.Offer{Digests: shown}, answer, patience) {
				return nil, false
			}
			r.takeOffer(to, answer) // entries that cannot be saved are in force all the same
			return answer, true
		}
		if len(nodes) > 0 && r.Fetch(ask) {
			return true
		}
		if !pause.For(ctx, askListsNext) {
			return false
		}
	}
}
