package loop

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

var (
	roomy    = threadTimes{ran: 10, waited: 1}
	crowded  = threadTimes{ran: 10, waited: 20}
	starving = threadTimes{ran: 10, waited: 200}
)

// restAfter returns a node's rest after ten seconds of the same load and machine.
func restAfter(p *throttle, awaitedRate float64, times threadTimes) time.Duration {
	for range 10 * time.Second / crowdEvery {
		p.look(awaitedRate, mostCrowdRest, times)
	}
	return time.Duration(p.crowdRest.Load())
}

func TestRestGrowsInACrowdAndEndsAfterIt(t *testing.T) {
	var p throttle
	if rest := restAfter(&p, 0, crowded); rest != mostCrowdRest {
		t.Fatalf("the rest in a crowd is %v, want %v", rest, mostCrowdRest)
	}
	if rest := restAfter(&p, 0, roomy); rest != 0 {
		t.Fatalf("the rest is still %v", rest)
	}
}

func TestANodeThatClientsWaitForRestsLast(t *testing.T) {
	var p throttle
	if rest := restAfter(&p, 100, crowded); rest != 0 {
		t.Errorf("in a crowd it rests for %v", rest)
	}
	if rest := restAfter(&p, 10000, starving); rest != mostCrowdRest {
		t.Errorf("when it starves it rests for %v, want %v", rest, mostCrowdRest)
	}
}

func TestNobodyAwaitsAnOutput(t *testing.T) {
	var p throttle
	direct, outputs := make([]format.Note, 3), []format.Note{{Stamp: new(format.Stamp)}}
	p.countAwaited(&wire.Envelope{Messages: []wire.Message{
		{Body: &wire.Append{Runs: []format.Run{{Notes: direct}, {Notes: outputs}}}},
		{Body: &wire.Forward{Call: wire.Call{Conn: 1, Body: &wire.Fetch{}}}},
		{Body: &wire.Forward{Call: wire.Call{Body: &wire.Send{Notes: outputs}}}},
	}})
	if got := p.awaited.Load(); got != 4 {
		t.Errorf("%d are awaited, want the three direct notes and the fetch", got)
	}
}

func TestASmallOperatorIsNeverACrowd(t *testing.T) {
	var p throttle
	p.crowdRest.Store(int64(mostCrowdRest))
	p.adapt(8)
	if p.crowdRest.Load() != 0 {
		t.Fatal("one of 8 nodes rests as in a crowd")
	}
}

func TestTurnsAreSpacedBySiblingsAfterABurst(t *testing.T) {
	for nodes, want := range map[int]time.Duration{1: 0, 5: 4 * restPerSibling, 200: mostUsualRest} {
		var p throttle
		p.adapt(nodes)
		now := time.Now()
		for turn := range turnBurst + 1 {
			if rest := p.restAt(now, true); rest != 0 {
				t.Fatalf("one of %d nodes rests %v before turn %d", nodes, rest, turn)
			}
		}
		if rest := p.restAt(now, true); rest != want {
			t.Errorf("one of %d nodes rests %v after its burst, want %v", nodes, rest, want)
		}
	}
}
