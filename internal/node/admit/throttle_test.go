package admit

import (
	"encoding/binary"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
)

// A throttled node serves so many visits a second. It refuses those that would wait for over a patience.
type throttled struct {
	Throttle
	now, busyUntil time.Duration
	fates          []fate
}

type fate struct {
	at      time.Duration
	refused bool
}

func (n *throttled) run(d time.Duration, offered, capacity int) (served, refused, turnedAway int) {
	for end := n.now + d; n.now < end; n.now += time.Second / time.Duration(offered) {
		for ; len(n.fates) > 0 && n.fates[0].at <= n.now; n.fates = n.fates[1:] {
			n.Count(n.now, tokenAt(n.fates[0].at), n.fates[0].refused)
		}
		switch wait, patience := max(n.busyUntil-n.now, 0), policies[Send].patience; {
		case n.Sheds(n.now):
			turnedAway++
		case wait > patience:
			n.fates, refused = append(n.fates, fate{n.now + patience, true}), refused+1
		default:
			n.busyUntil = n.now + wait + time.Second/time.Duration(capacity)
			n.fates, served = append(n.fates, fate{n.now + wait, wait >= LongWait}), served+1
		}
	}
	return served, refused, turnedAway
}

func TestAThrottleRefusesAtTheDoorAndKeepsTheNodeAtWork(t *testing.T) {
	for _, capacity := range []int{200, 2000} {
		for _, times := range []int{2, 4, 10} {
			n := new(throttled)
			n.run(3*time.Second, times*capacity, capacity)
			served, refused, _ := n.run(10*time.Second, times*capacity, capacity)
			if served < 17*capacity/2 || refused > served/5 {
				t.Errorf("at %d times %d a second, it served %d and refused %d", times, capacity, served, refused)
			}
			n.run(3*time.Second, capacity*8/10, capacity)
			if _, _, turnedAway := n.run(time.Second, capacity*8/10, capacity); turnedAway > 0 {
				t.Errorf("after %d times %d a second, it still turns away %d", times, capacity, turnedAway)
			}
		}
	}
}

func tokenAt(at time.Duration) (token format.TokenID) {
	binary.BigEndian.PutUint64(token[:], uint64(at))
	return token
}

func TestNeitherAFewTokensFloodsNorAPauseShutOutAnyone(t *testing.T) {
	var flooded, paused Throttle
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		flooded.Count(now, tokenAt(now/time.Millisecond%(leastCrowd-1)), true)
		paused.Count(now, tokenAt(now), now%time.Second < throttleStep)
		if flooded.Sheds(now) || paused.Sheds(now) {
			t.Fatalf("after %v, they turn away %v and %v", now, flooded.away, paused.away)
		}
	}
}
