package host

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim/disk"
)

func firstOfThree(t *testing.T) (*Host, []wire.NodeID) { return firstOf(t, 3) }

// firstOf returns a node, and its peers, which have just answered it.
func firstOf(t *testing.T, count uint8) (*Host, []wire.NodeID) {
	key := format.GenerateKey()
	operators := []format.Operator{{Name: "a", Key: key.Address()}}
	var peers []wire.NodeID
	for i := uint8(1); i < count; i++ {
		operators = append(operators, format.Operator{Name: string(rune('a' + i)), Key: format.GenerateKey().Address()})
		peers = append(peers, wire.NodeID{Operator: i})
	}
	net, err := format.NewNetwork("n", 1, operators)
	if err != nil {
		t.Fatal(err)
	}
	h := New(net, key, wire.NodeID{}, new(disk.Disk), rand.New(rand.NewPCG(1, 0)))
	h.Advance(time.Second)
	for _, id := range peers {
		h.Offer(nil, id)
		h.peer(id).hearEcho(h.Now, h.Now)
	}
	return h, peers
}

// A peer in the middle of a long fsync says nothing, so its last word is still that it is level.
func TestAPeerThatIsLeftOutCountsAsLaggingBeforeItSaysSo(t *testing.T) {
	h, peers := firstOfThree(t)
	stuck, other := h.peer(peers[0]), h.peer(peers[1])
	stuck.spent, stuck.unechoed = mostCredit, []time.Duration{0}
	if h.Offer(nil, peers[0]) {
		t.Fatal("it is not left out")
	}
	other.lagging, h.flow.stale = true, true
	if h.Fill(0) >= 1 {
		t.Error("writes wait for it, though the other has credit")
	}
}

func TestPagesLeaveRoomForWritesAtEveryLaggardThatMaySign(t *testing.T) {
	h, peers := firstOfThree(t)
	for _, id := range peers {
		h.peer(id).lagging = true
	}
	h.measure()
	for _, id := range peers {
		if p := h.peer(id); h.pageCredit(p) >= h.credit(p) {
			t.Errorf("pages get all the credit of %v", id)
		}
	}
}

func TestAPageThatAVoteAwaitsGoesFirstAndAsAWrite(t *testing.T) {
	h, peers := firstOfThree(t)
	var served []string
	serve := func(name string) func() int {
		return func() int {
			served = append(served, name)
			return KeyCost
		}
	}
	h.peer(peers[0]).spent = leastCredit
	h.ServePage(peers[0], "lane", serve("lane"))
	h.ServeAwaited(peers[0], "first", serve("first"))
	h.ServeAwaited(peers[0], "second", serve("second"))
	h.RunBackground()
	if !slices.Equal(served, []string{"first", "second"}) {
		t.Errorf("a peer whose credit writes have taken was served %v", served)
	}
}

func TestABusyNodeRestsBetweenPagesThatNoClientWaitsFor(t *testing.T) {
	const rounds, gap = 20, longestRest / 4
	const rested = rounds / 4 // with full cores, a rest is four gaps
	for name, c := range map[string]struct {
		busy        float64
		laggards    int
		far         bool
		least, most int
	}{
		"with time to spare":           {restsFrom, 1, true, rounds, rounds},
		"for a peer that is level":     {1, 0, false, rounds, rounds},
		"for a laggard that is needed": {1, 2, true, rounds, rounds},
		"for one with a small debt":    {1, 1, false, rounds, rounds},
		"for one that stays apart":     {1, 1, true, rested, rested + 2},
	} {
		h, peers := firstOfThree(t)
		h.SetBusy(c.busy, 2)
		h.flow.pacer = h.peer(peers[1])
		h.peer(peers[0]).granted = mostCredit
		for _, id := range peers[:c.laggards] {
			h.peer(id).lagging, h.peer(id).apart = true, c.far
		}
		served := 0
		for question := range 2 * rounds {
			h.ServePage(peers[0], question, func() int {
				served++
				return RoundBudget
			})
		}
		for range rounds {
			h.RunBackground()
			h.Close()
			h.Synced()
			h.Advance(h.Now + gap)
			for _, id := range peers {
				h.peer(id).hearEcho(h.Now, h.Now)
			}
		}
		if served < c.least || served > c.most {
			t.Errorf("%s, it served %d pages in %d rounds", name, served, rounds)
		}
	}
}

func TestAGrantForABurstThatTookSecondsBringsNoSuchBurstAgain(t *testing.T) {
	const burst = 8 << 20
	h, peers := firstOfThree(t)
	p := h.peer(peers[0])
	p.spent, p.unechoed = burst, []time.Duration{h.Now}
	h.Advance(h.Now + 3*time.Second)
	h.hearGrant(p, wire.Credit{Finished: burst, Grant: burst})
	p.hearEcho(p.unechoed[0], h.Now)
	if credit := h.credit(p); credit > burst/4 {
		t.Errorf("it may owe %d bytes", credit)
	}
}

// The other laggard answers sooner, but has a gap in the new lanes too.
func TestTheOneLaggardThatSignsSetsThePace(t *testing.T) {
	h, peers := firstOfThree(t)
	signer, other := h.peer(peers[0]), h.peer(peers[1])
	signer.lagging, other.lagging = true, true
	h.LeaveLanes()
	h.Passed(peers[1], 0)
	signer.spent, signer.unechoed, h.flow.stale = mostCredit, []time.Duration{0}, true
	if !h.Offer(nil, peers[0]) || h.Fill(0) < 1 {
		t.Error("it is left out, or writes do not wait for it")
	}
	signer.returned, signer.granted, h.flow.stale = mostCredit, mostCredit, true
	if h.Fill(0) >= 1 || h.pageCredit(signer) > leastCredit {
		t.Error("pages take the credit that writes have waited for")
	}
}

func TestALaggardThatIsNotNeededOwesLittleMoreThanItFinishes(t *testing.T) {
	h, peers := firstOfThree(t)
	p := h.peer(peers[0])
	p.spent, p.unechoed = mostCredit, []time.Duration{h.Now - 200*time.Millisecond}
	if !h.Offer(nil, peers[0]) {
		t.Error("a level peer is left out for one slow round")
	}
	p.lagging, h.flow.stale = true, true
	if h.Offer(nil, peers[0]) {
		t.Error("a laggard is sent more")
	}
}

func TestOnlyASpareLaggardGetsItsChainsFirst(t *testing.T) {
	for laggards, want := range map[int][]string{1: {"chain", "lane"}, 2: {"lane", "chain"}} {
		h, peers := firstOfThree(t)
		h.flow.pacer = h.peer(peers[1])
		for _, id := range peers[:laggards] {
			h.peer(id).lagging = true
		}
		var served []string
		h.ServePage(peers[0], "lane", func() int { served = append(served, "lane"); return KeyCost })
		h.ServeRanked(peers[0], "chain", Growing, func() int { served = append(served, "chain"); return KeyCost })
		h.RunBackground()
		if !slices.Equal(served, want) {
			t.Errorf("with %d laggards it served %v", laggards, served)
		}
	}
}

func TestAPageIsWarmedOnceAndShortlyBeforeItsTurn(t *testing.T) {
	h, peers := firstOfThree(t)
	h.peer(peers[0]).granted = mostCredit
	warmed, served := map[int]int{}, 0
	for i := range 6 * warmAhead {
		question := i % (3 * warmAhead) // so each is asked twice
		h.ServeWarmed(peers[0], question, func() { warmed[question]++ }, func() int {
			if warmed[question] != 1 || len(warmed) > served+1+warmAhead {
				t.Fatalf("page %d was warmed %d times, and %d pages in all", question, warmed[question], len(warmed))
			}
			served++
			return KeyCost
		})
	}
	for range 4 {
		h.RunBackground()
		h.Close()
		h.Synced()
	}
	if served != 3*warmAhead {
		t.Errorf("it served %d pages", served)
	}
}

// A full link shows in no core's time.
func TestPagesRestWhileWritesWaitInTheMajoritysQueues(t *testing.T) {
	const rounds, gap, backlog, rest = 80, 5 * time.Millisecond, 40 * time.Millisecond, 80 * time.Millisecond
	h, peers := firstOfThree(t)
	laggard, voter := h.peer(peers[0]), h.peer(peers[1])
	laggard.lagging, laggard.apart, laggard.granted = true, true, mostCredit
	served := 0
	for question := range rounds {
		h.ServePage(peers[0], question, func() int {
			served++
			return RoundBudget
		})
	}
	for range rounds {
		h.Beat(peers[1])
		voter.unechoed, h.flow.stale = []time.Duration{h.Now - backlog}, true
		h.RunBackground()
		h.Close()
		h.Synced()
		h.Advance(h.Now + gap)
	}
	if rests := int(rounds * gap / rest); served < rests || served > rests+2 {
		t.Errorf("it served %d pages in the time of %d rests", served, rests)
	}
}

func TestPagesAndChoresDoNotWaitForEachOther(t *testing.T) {
	const rounds = 10
	h, peers := firstOfThree(t)
	h.peer(peers[0]).granted = mostCredit
	chores, pages := 0, 0
	for question := range 100 {
		h.Background(func() int { chores++; return RoundBudget })
		h.ServePage(peers[0], question, func() int { pages++; return RoundBudget })
	}
	for range rounds {
		h.RunBackground()
		h.Close()
		h.Synced()
	}
	if chores != rounds/2 || pages != rounds/2 {
		t.Errorf("in %d rounds it did %d chores, and served %d pages", rounds, chores, pages)
	}
}
