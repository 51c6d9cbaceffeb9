// Package catchup keeps a replica's chains and accounts level with its peers'
// by reading their feeds, and decides when a replica that may have forgotten
// something can vote again.
package catchup

import (
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/chain"
	"noterelay.example/noterelay/internal/protocol/feed"
	"noterelay.example/noterelay/internal/protocol/fold"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/lane"
)

const (
	checkEvery   = 20 * time.Millisecond
	pageAccounts = 8
	maxQueued    = 64 // questions about one shard
)

// CatchUp is the catching up of all a node's replicas.
type CatchUp struct {
	h        *host.Host
	feeds    *feed.Feeds
	lanes    *lane.Lanes
	chains   *chain.Chains
	accounts *fold.Accounts
	shards   []*shard
	orders   []Order
	windows  []windows // by operator, so that a slow one holds up no other
	ticking  bool

	recovering bool // in a shard that is not being moved here

	comparing  bool          // with a majority
	comparedAt time.Duration // when that began
	behind     bool          // it is not level until that ends
	rejoining  bool          // it has stayed apart, and this comparison is its last
	lostTouch  bool          // some shard has
	unchecked  bool          // the last comparison found none for some shard
	awaiting   bool          // a timer will look for one

	rechecking bool          // some replica, for someone who asks
	askedAt    time.Duration // by the last of those

	stop        *stop         // nil until the node is told to stop
	agreedUntil time.Duration // by the administrator, to a merge of all disks
	siblings    siblings
	lists       nodeLists
	unvouched   Unvouched
	unvouchedAt time.Duration
	givenUp     wire.ShardSet
}

// windows limit the questions that are out to one operator.
type windows struct{ pages, records host.Window }

// A shard is a replica, and how its catching up stands.
type shard struct {
	*host.Replica
	readers   host.Tally[question] // how far each peer has read this replica's feed
	peers     []reading            // by operator; this one's is the node that is handing over
	queued    []question
	fetching  *fetch // of the pages whose chains are awaited, the one that came first
	paces     map[format.Address]*pace
	listed    host.Tally[*peerState] // the last page of each peer's feed, in the latest comparison
	level     bool
	alone     bool // it was compared with no majority
	lostTouch bool // with a majority, since that comparison began

	recheck, rechecked recheck // the one under way, and the last that passed

	// While not current: the last page of each peer's feed, as of after it learned this replica's epoch.
	vouched    host.Tally[*peerState]
	recorded   host.Tally[*peerState] // before its last leap: the peers that know its epoch
	claimed    format.Epoch           // that they are for
	leapt      int                    // how often since its last claim
	enteredAt  time.Duration          // that epoch
	retryAt    time.Duration
	dropMarkAt time.Duration // unless 0, when to catch up instead of waiting for its referees
	copied     bool          // in a planned move: the source has been read to its end once, and may now freeze
	pass       pass          // of that reading
	trusted    bool          // by the administrator

	gathering  *gathering       // nil until its disk is wanted for a merge
	lastVoters []uint32         // the siblings that the peers last saw vote
	company    []uint32         // and those that they have on their lists
	undecided  wire.OperatorSet // the peers whose consent that merge lacks
	doubted    wire.OperatorSet // too many disks that it relies on, and that nothing vouches for
	ourVoted   uint64           // the latest mark that a peer says this operator has voted under
}

// A question is a node's request for a page.
type question struct {
	from wire.NodeID
	wire.AskFeed
}

// reading is this replica's progress through one peer's feed.
type reading struct {
	slot, record host.Slot
	page         *wire.Feed     // whose chains are being fetched
	pageAt       time.Duration  // when the last was done with
	mark         *wire.FeedMark // as on disk, once it has been read
	skimmed      *wire.FeedMark // further on, past chains that a full disk left out; never saved
	voter        *host.Count    // likewise, the node that last voted for the peer
	voted        *host.Count    // and the latest mark that its operator has voted under
}

// New starts following the peers' feeds.
func New(h *host.Host, feeds *feed.Feeds, lanes *lane.Lanes, chains *chain.Chains, accounts *fold.Accounts) *CatchUp {
	u := &CatchUp{
		h: h, feeds: feeds, lanes: lanes, chains: chains, accounts: accounts,
		shards: make([]*shard, h.Net.Shards), orders: make([]Order, h.Net.Shards),
		siblings: siblings{asked: map[uint32]*sibling{}},
		lists:    nodeLists{told: map[wire.NodeID]telling{}, given: map[wire.NodeID][]uint32{}},
		windows:  slices.Repeat([]windows{{host.Window{Host: h, Size: 128}, host.Window{Host: h, Size: 256}}}, int(h.Operators())),
	}
	chains.Followed = func(s *host.Replica, operator uint8) wire.FeedMark { return u.mark(u.of(s), operator) }
	h.AntiEntropy(u.gossip)
	h.OnBehind(u.compare)
	u.compare()
	h.OnEpoch = append(h.OnEpoch, func(s *host.Replica, operator uint8) {
		if order := &u.orders[s.ID]; !h.Others(operator) && order.Once && order.From == nil && s.Last() != 0 {
			order.Hold = false
		}
		u.release(u.of(s), operator)
		if !h.Others(operator) {
			u.endGathering(u.of(s))
		}
		if !s.Current() {
			u.Wake()
		}
	})
	return u
}

// release frees the slots of the questions that an operator's new epoch has left with no answer to come.
// A wiped node's first claim is often outranked in every shard, and each would hold its slots until they timed out.
func (u *CatchUp) release(r *shard, changed uint8) {
	for operator := range u.h.Operators() {
		if u.h.Others(operator) && (operator == changed || !u.h.Others(changed)) {
			reading := &r.peers[operator]
			u.dropPage(reading, operator)
			u.windows[operator].records.Done(&reading.record)
		}
	}
}

// dropPage ends the wait for a page of an operator's feed, or for its chains.
func (u *CatchUp) dropPage(reading *reading, operator uint8) {
	reading.page = nil
	u.windows[operator].pages.Done(&reading.slot)
}

func (u *CatchUp) of(s *host.Replica) *shard {
	if r := u.shards[s.ID]; r == nil || r.Replica != s {
		u.shards[s.ID] = &shard{Replica: s, peers: make([]reading, u.h.Operators()), paces: map[format.Address]*pace{}}
	}
	return u.shards[s.ID]
}

// gossip prompts a peer that has more to read, or that may not know that another node has taken its place.
func (u *CatchUp) gossip(s *host.Replica, home wire.NodeID) {
	u.noteVoter(u.of(s), home)
	u.noteCut(u.of(s))
	u.followMark(u.of(s))
	u.AwaitsVerdict(s, home)
	u.tellOwnNodes(home)
	if r := u.of(s); r.peers[home.Operator].skimmed != nil && !u.lanes.Frugal(s) { // the peer takes it all for read
		u.ask(r, home)
	}
	if u.h.Unhurried(s, home) { // its feed lists only what that peer has sent it
		return
	}
	read, known := u.of(s).readers.Get(s, home.Operator)
	if end := u.feeds.End(s); (end.Seq > 0 && read.After != end || known && read.from != home) && u.h.Reach(home) {
		u.h.SendShard(s, home, &wire.Changed{})
	}
}

// OnChanged reads on in a peer's feed. It is also an heir's first word.
func (u *CatchUp) OnChanged(from host.Source, _ *wire.Changed) {
	u.noteVoter(u.of(from.Shard), from.NodeID)
	if !u.h.Unhurried(from.Shard, from.NodeID) {
		u.ask(u.of(from.Shard), from.NodeID)
	}
}

func (u *CatchUp) markKey(r *shard, operator uint8) host.Key {
	return host.TableFeedMark.Key(r.ID).Uint(uint64(operator))
}

func (u *CatchUp) mark(r *shard, operator uint8) wire.FeedMark {
	reading := &r.peers[operator]
	if reading.mark == nil {
		reading.mark = new(wire.FeedMark)
		u.h.Disk.Load(u.markKey(r, operator), reading.mark)
	}
	return *reading.mark
}

// readFrom is where the next page of a peer's feed begins. Once there is room, that is before the first chain that was left out.
func (u *CatchUp) readFrom(r *shard, operator uint8) wire.FeedMark {
	if skimmed := r.peers[operator].skimmed; skimmed != nil && u.lanes.Frugal(r.Replica) {
		return *skimmed
	}
	return u.mark(r, operator)
}

func (u *CatchUp) ask(r *shard, node wire.NodeID) {
	reading := &r.peers[node.Operator]
	u.windows[node.Operator].pages.Ask(&reading.slot, func() bool {
		if reading.page != nil || r.Erased() || r.Mine() == 0 && u.h.Others(node.Operator) {
			return false
		}
		if !u.h.ReachForPages(r.Replica, node) {
			return false
		}
		u.AwaitsVerdict(r.Replica, node) // which then comes before the page
		m := &wire.AskFeed{After: u.readFrom(r, node.Operator), Nonce: r.recheck.nonce}
		if r.copied && !u.h.Others(node.Operator) {
			m.Ticket = r.Ticket()
		}
		u.h.SendShard(r.Replica, node, m)
		return true
	})
}

// OnAskFeed serves a page of this replica's feed, behind live traffic.
func (u *CatchUp) OnAskFeed(from host.Source, m *wire.AskFeed) {
	s, r, q := from.Shard, u.of(from.Shard), question{from.NodeID, *m}
	if u.h.Others(from.Operator) {
		r.readers.Add(from, q)
	}
	serve := func() int { return u.serveFeed(r, from.NodeID, m) }
	switch votes := u.h.Votes(from.NodeID, s.ID); {
	case votes && u.h.GetsFewPages(from.NodeID): // it would get few of the chains, and asks again
	case votes && u.h.CanWait(from.NodeID): // a long feed is read from the disk, like the chains that it lists
		u.h.ServeRanked(from.NodeID, feedAsked{r, q}, host.Growing, serve)
	case !slices.Contains(r.queued, q) && len(r.queued) < maxQueued: // serving a repeat would only lengthen the wait
		r.queued = append(r.queued, q)
		u.h.ForPeer(func() int {
			r.queued = r.queued[1:]
			return serve()
		})
	}
}

type feedAsked struct {
	shard *shard
	question
}

// serveFeed sends a page, and returns its cost.
func (u *CatchUp) serveFeed(r *shard, to wire.NodeID, m *wire.AskFeed) int {
	s := r.Replica
	if s.Erased() {
		return 0
	}
	page := &wire.Feed{After: m.After, Through: wire.FeedMark{Epoch: s.Last()}, Nonce: m.Nonce, Lineage: s.Lineage()}
	if head := u.feeds.Head(s); head > m.After.Seq {
		page.Chains = make([]wire.Summary, 0, min(head-m.After.Seq, wire.MaxFeedItems))
	}
	page.Through.Seq = u.feeds.Read(s, m.After, func(item feed.Item, summary *wire.Summary) bool {
		switch {
		case item.Account:
			page.Accounts = append(page.Accounts, u.accounts.State(s, item.Name))
		case summary != nil:
			page.Chains = append(page.Chains, *summary)
		default:
			page.Chains = append(page.Chains, u.chains.Summary(item.Name))
		}
		return len(page.Chains) < wire.MaxFeedItems && len(page.Accounts) < pageAccounts
	})
	page.Last = page.Through.Seq == u.feeds.Head(s)
	if page.Last {
		page.Revoked = u.h.Revoked
		page.Kind, page.Lanes = s.Kind(), u.lanes.Beyond(s, to.Operator)
		page.Drained = u.lanes.Drained(s, page.Lanes)
		if u.h.Others(to.Operator) { // a sibling needs the plain epoch, to ask for the freeze
			page.Through = u.feeds.End(s)
		}
		if s.Mine() == 0 {
			page.Ticket = m.Ticket
		}
		if page.Ticket != 0 && page.Ticket == s.Heir() {
			page.Kind = s.HeirKind()
		}
	}
	if !page.Last || !u.h.Others(to.Operator) || u.vouch(r, to, page) {
		u.h.SendShard(s, to, page)
	}
	return (2 + 2*len(page.Chains) + 32*len(page.Accounts) + len(page.Lanes)/128) * host.KeyCost
}

// OnFeed merges a page, fetches the chains that are ahead in it, and then moves the mark past it.
func (u *CatchUp) OnFeed(from host.Source, m *wire.Feed) {
	r := u.of(from.Shard)
	reading := &r.peers[from.Operator]
	var takes bool
	switch {
	case r.gathering.awaits(from, m):
		reading, takes = &r.gathering.reading, u.takesFromCopy(r, m.Lineage)
	case m.After != u.readFrom(r, from.Operator):
	case m.Through.Epoch == 0: // a copy that never had an epoch has nothing to hand over
	case u.h.Others(from.Operator):
		takes = u.takesFromPeer(r, from, m.Lineage)
	default:
		takes = u.takesFromSource(r, from, m)
	}
	if !takes {
		return
	}
	if u.h.Apart() { // so the page has waited among the others
		u.h.TookPage(from.NodeID)
	}
	for i := range m.Accounts {
		if u.h.ShardOf(m.Accounts[i].Account.ID(u.h.Net)) == r.Replica {
			u.accounts.OnState(from, &m.Accounts[i])
		}
	}
	u.fetchChains(r, reading, from, m)
}

// finishPage goes on past a page. Neither the mark nor a catch-up may count it unless all chains up to its end were fetched.
func (u *CatchUp) finishPage(r *shard, from host.Source, m *wire.Feed, leftOut bool) {
	reading := &r.peers[from.Operator]
	reading.skimmed, reading.pageAt = nil, u.h.Now
	if leftOut || m.After != u.mark(r, from.Operator) {
		reading.skimmed = new(m.Through)
		u.lanes.LeaveOut(r.Replica)
	} else if m.Through != m.After {
		u.h.Disk.Save(u.markKey(r, from.Operator), &m.Through)
		reading.mark = new(m.Through)
	}
	u.dropPage(reading, from.Operator)
	switch {
	case !m.Last:
		u.ask(r, from.NodeID)
	case r.Current():
		u.onListed(r, from, m)
		r.recheck.onLastPage(r, from, m)
	case reading.skimmed == nil:
		u.onLastPage(r, from, m)
	}
}
