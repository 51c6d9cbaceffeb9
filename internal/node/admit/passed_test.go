package admit

import (
	"testing"
	"time"
)

// overload offers a newcomer's job ten times as often as one is served, and has connection 1 of token 1 come back
// a second after each answer. It returns the longest time in which that connection was served nothing.
func overload(newcomer func(n uint64) Job[int], cost time.Duration) (longest time.Duration) {
	var q Queue[int]
	var servedAt time.Duration
	back := 10 * ms
	for n := uint64(2); n < 6000; n++ {
		now := time.Duration(n) * 10 * ms
		q.Push(now, newcomer(n))
		if now >= back {
			q.Push(now, job(Transition, 1, 1, cost))
			back = time.Hour
		}
		if n%10 == 0 {
			if j, _ := q.Take(now, Load{}); j.Conn == 1 {
				servedAt, back = now, now+time.Second
			}
		}
		for j, _, found := q.Refuse(now); found; j, _, found = q.Refuse(now) {
			if j.Conn == 1 {
				back = now + time.Second
			}
		}
		longest = max(longest, now-servedAt)
	}
	return longest
}

func TestADeskIsServedThroughALongOverload(t *testing.T) {
	for name, newcomer := range map[string]func(uint64) Job[int]{
		"of its token's other connections": func(n uint64) Job[int] { return job(Transition, 1, n, ms) },
		"of other tokens":                  func(n uint64) Job[int] { return job(Transition, byte(2+n%2), n, ms/100) },
		"of far smaller notes":             func(n uint64) Job[int] { return job(Send, 2, n, ms/1000) },
	} {
		if longest := overload(newcomer, ms); longest > 5*time.Second {
			t.Errorf("in an overload %s, it was served nothing for %v", name, longest)
		}
	}
}

func TestRefusalsEarnATokenWithManyConnectionsNoLargerShare(t *testing.T) {
	var q Queue[int]
	served := map[byte]time.Duration{}
	for now := time.Duration(0); now < 20*time.Second; now += ms {
		for conn := range uint64(3) {
			q.Push(now, job(Transition, 1, uint64(now/ms)%700*3+conn, ms))
		}
		q.Push(now, job(Transition, 2, 0, ms))
		j, _ := q.Take(now, Load{})
		served[j.Token[0]] += j.Cost
		for found := true; found; {
			_, _, found = q.Refuse(now)
		}
	}
	about(t, "the token with one connection", served[2], 10*time.Second)
}

func TestATransitionIsServedWhileOtherWorkersTakeAllTheRoom(t *testing.T) {
	var q Queue[int]
	q.Push(time.Minute, job(Transition, 1, 1, ms))
	q.Push(time.Minute, job(Transition, 1, 2, ms))
	now := time.Minute + 600*ms
	if _, found := q.Take(now, Load{Full: true}); found {
		t.Error("one is served while nothing moves")
	}
	for _, want := range []bool{true, false} {
		if _, found := q.Take(now, Load{Full: true, Flowing: true}); found != want {
			t.Error("not exactly one is served")
		}
	}
}

func TestAPipelineThatMovesIsNotRefused(t *testing.T) {
	var q Queue[int]
	for range 8 {
		q.Push(0, job(Transition, 1, 1, ms))
	}
	for now := 600 * ms; q.Len() > 0; now += 600 * ms {
		if _, _, refused := q.Refuse(now); refused {
			t.Fatalf("it is refused after %v", now)
		}
		q.Take(now, Load{})
	}
}

func TestNewcomersDoNotPassAConnectionThatWasServedBefore(t *testing.T) {
	var q Queue[int]
	q.Push(0, job(Transition, 1, 1, ms))
	q.Push(0, job(Transition, 1, 1, ms))
	q.Take(0, Load{})
	for newcomer := range uint64(10) {
		q.Push(0, job(Transition, 1, 2+newcomer, ms))
		if j, _ := q.Take(0, Load{}); j.Conn == 1 {
			return
		}
	}
	t.Error("ten went first")
}

func TestALaggardDoesNotLookQuick(t *testing.T) {
	var q Queue[int]
	q.Observe(memory, Load{Lagging: true})
	if grant := q.Grant(memory, new(Tab)); grant.Delay() < time.Second {
		t.Errorf("it tells of %v", grant.Delay())
	}
}

func TestASmallNoteIsServedWhileTransitionsLeaveNoRoom(t *testing.T) {
	small, large := job(Send, 1, 1, ms), job(Send, 1, 1, ms)
	large.Bytes = 1 << 20
	served := func(j Job[int], load Load) (count int) {
		var q Queue[int]
		q.Push(time.Minute, j)
		q.Push(time.Minute, j)
		for range 2 {
			if _, found := q.Take(time.Minute+150*ms, load); found {
				count++
			}
		}
		return count
	}
	if count := served(small, Load{Full: true, Flowing: true}); count != 1 {
		t.Errorf("%d are served, and not just one", count)
	}
	if served(large, Load{Full: true, Flowing: true}) > 0 {
		t.Error("a large one is served with no room")
	}
	if served(small, Load{Full: true}) > 0 {
		t.Error("one is served while nothing moves")
	}
}
