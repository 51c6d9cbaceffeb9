package admit

import (
	"testing"
	"time"
)

// A lossyNode sends 1,000 packets a second to each of two operators, and a frozen one takes a few.
type lossyNode struct {
	Losses
	now time.Time
}

// run returns the share of the visits that were turned away in the last of some seconds.
func (n *lossyNode) run(seconds, visitsASecond int, lostPercent [2]int) float64 {
	shed := 0
	for step := range 10 * seconds {
		if step%10 == 0 {
			shed = 0
		}
		n.now = n.now.Add(100 * time.Millisecond)
		n.Add(n.now, 1, 100, lostPercent[0])
		n.Add(n.now, 2, 100, lostPercent[1])
		n.Add(n.now, 3, 1, 0)
		for range visitsASecond / 10 {
			if n.Sheds(n.now) {
				shed++
			}
		}
	}
	return float64(shed) / float64(visitsASecond)
}

func TestVisitsAreTurnedAwayWhileAllLinksLosePackets(t *testing.T) {
	n := lossyNode{now: time.Unix(1, 0)}
	for _, c := range []struct {
		why         string
		visits      int
		lost        [2]int
		least, most float64
	}{
		{"a little loss", 5000, [2]int{1, 1}, 0, 0},
		{"another operator's full link", 5000, [2]int{30, 0}, 0, 0},
		{"a full link", 5000, [2]int{10, 10}, 0.9, mostShed},
		{"a lossy line with few visits", 200, [2]int{10, 10}, 0, 0},
		{"the end of the loss", 5000, [2]int{0, 0}, 0, 0},
	} {
		if shed := n.run(3, c.visits, c.lost); shed < c.least || shed > c.most {
			t.Errorf("after %s, %.2f were turned away", c.why, shed)
		}
	}
}

func TestANodeThatHasSentNothingForAWhileTurnsNoVisitAway(t *testing.T) {
	n := lossyNode{now: time.Unix(1, 0)}
	n.run(3, 5000, [2]int{10, 10})
	for range 100 {
		if n.Sheds(n.now.Add(3 * time.Second)) {
			t.Fatal("it turned one away")
		}
	}
}
