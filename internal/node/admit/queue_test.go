package admit

import (
	"math/rand/v2"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
)

const ms = time.Millisecond

func job(class Class, token byte, conn uint64, cost time.Duration) Job[int] {
	return Job[int]{Price: Price{Class: class, Cost: cost, Units: 1}, Token: format.TokenID{token}, Conn: conn}
}

// serve takes jobs for a second of their cost, and puts each back. It returns the cost served by key.
func serve[K comparable](q *Queue[int], key func(Job[int]) K) map[K]time.Duration {
	served := map[K]time.Duration{}
	for now := time.Duration(0); now < time.Second; {
		j, _ := q.Take(now, Load{})
		now += j.Cost
		served[key(j)] += j.Cost
		q.Push(now, j)
	}
	return served
}

func about(t *testing.T, what string, got, want time.Duration) {
	t.Helper()
	if got < want*9/10 || got > want*11/10 {
		t.Errorf("%s got %v, want about %v", what, got, want)
	}
}

func TestTokensShareEquallyWhateverTheirConnectionsAndBatches(t *testing.T) {
	var q Queue[int]
	for conn := range uint64(2000) {
		q.Push(0, job(Send, 1, conn, ms/100))
	}
	q.Push(0, job(Send, 2, 0, 10*ms))
	q.Push(0, job(Send, 3, 0, ms/10))
	served := serve(&q, func(j Job[int]) byte { return j.Token[0] })
	for token := byte(1); token <= 3; token++ {
		about(t, "a token", served[token], time.Second/3)
	}
}

func TestATokensConnectionsShareEqually(t *testing.T) {
	var q Queue[int]
	for range 1000 {
		q.Push(0, job(Send, 1, 1, ms))
	}
	q.Push(0, job(Send, 1, 2, ms/10))
	about(t, "the light connection", serve(&q, func(j Job[int]) uint64 { return j.Conn })[2], time.Second/2)
}

func TestClassesShareByWeight(t *testing.T) {
	var q Queue[int]
	var all time.Duration
	for class := range classes {
		q.Push(0, job(class, 1, 1, ms/10))
		all += policies[class].weight
	}
	served := serve(&q, func(j Job[int]) Class { return j.Class })
	for class := range classes {
		about(t, "a class", served[class], time.Second*policies[class].weight/all)
	}
}

func TestOnlyDrainsGoOnWhileWritesAreHeld(t *testing.T) {
	var q Queue[int]
	q.Push(0, job(Transition, 1, 1, ms))
	q.Push(0, job(Read, 1, 1, ms))
	q.Push(0, job(Drain, 1, 1, ms))
	if j, found := q.Take(0, Load{Full: true}); !found || j.Class != Drain || q.nextClass(0, Load{Full: true}) != nil || q.nextClass(0, Load{}) == nil {
		t.Errorf("took %+v, and left %d", j, q.Len())
	}
}

func TestOnlyTheHeavyAreRefusedAndTheyComeBackSpreadOut(t *testing.T) {
	var q Queue[int]
	var longest time.Duration
	for now := time.Duration(0); now < 3*time.Second; now += ms {
		for range 5 {
			q.Push(now, job(Send, 1, 1, ms))
		}
		if now%(4*ms) == 0 {
			q.Push(now, job(Send, 2, 2, ms))
		}
		q.Observe(now, Load{})
		q.Take(now, Load{})
		for j, wait, found := q.Refuse(now); found; j, wait, found = q.Refuse(now) {
			if j.Token[0] == 2 || wait < leastRetry || wait > mostRetry {
				t.Fatalf("token %d was told to wait %v at %v", j.Token[0], wait, now)
			}
			longest = max(longest, wait)
		}
	}
	if longest != mostRetry || q.Len() > 5*int(policies[Send].patience/ms) {
		t.Errorf("the longest wait is %v, and %d jobs are left", longest, q.Len())
	}
}

func TestEachJobLeavesOnceInItsConnectionsOrderWithinTheRoom(t *testing.T) {
	var q Queue[int]
	random, last, left := rand.New(rand.NewPCG(1, 2)), map[flowID]int{}, 0
	leave := func(j Job[int]) {
		id := flowID{conn: j.Conn, token: j.Token, class: j.Class}
		if j.Value <= last[id] {
			t.Fatalf("job %d left after job %d", j.Value, last[id])
		}
		last[id] = j.Value
		left++
	}
	const jobs = 50_000
	for i := 1; i <= jobs || q.Len() > 0; i++ {
		now := time.Duration(i) * ms / 10
		if i <= jobs {
			j := job(Class(random.IntN(int(classes))), byte(random.IntN(4)), random.Uint64N(50), time.Duration(random.Int64N(int64(ms))))
			j.Value, j.Bytes = i, random.IntN(256<<10)
			q.Push(now, j)
		}
		if random.IntN(3) > 0 {
			if j, found := q.Take(now, Load{Full: random.IntN(2) == 0}); found {
				leave(j)
			}
		}
		for j, _, found := q.Refuse(now); found; j, _, found = q.Refuse(now) {
			leave(j)
		}
		if q.bytes > MaxBytes {
			t.Fatalf("%d bytes wait", q.bytes)
		}
	}
	for class := range classes {
		q.Push(0, job(class, 1, 1, ms))
	}
	if left != jobs || len(q.flows) != 2*int(classes) {
		t.Errorf("%d jobs left, and %d flows are kept", left, len(q.flows))
	}
}

func TestPollsGiveWayWhileThePeersAreBehindButNeverStop(t *testing.T) {
	for name, c := range map[string]struct {
		load           Load
		payments, want time.Duration
	}{
		"no backlog":            {Load{}, 0, time.Second},
		"a slow disk":           {Load{Backlog: time.Second, Spare: true}, 0, time.Second},
		"a backlog":             {Load{Backlog: elasticBacklog}, 0, time.Second / elasticTrickle},
		"a backlog of payments": {Load{Backlog: elasticBacklog}, ms / 10, time.Second/elasticTrickle + time.Second/10/elasticPart},
	} {
		var q Queue[int]
		var polled time.Duration
		for now := time.Duration(0); now < time.Second; now += ms {
			q.Push(now, job(Transition, 1, 1, c.payments))
			for range 10 {
				q.Push(now, job(Read, 1, 2, ms/10))
			}
			for q.nextClass(now, c.load) != nil {
				if j, _ := q.Take(now, c.load); j.Class == Read {
					polled += j.Cost
				}
			}
		}
		about(t, name, polled, c.want)
	}
}

func TestAFullQueueRefusesTheConnectionThatFillsIt(t *testing.T) {
	q := Queue[int]{Room: 1 << 20}
	small, large := job(Send, 1, 1, ms), job(Transition, 2, 2, ms)
	small.Bytes, large.Bytes = 1<<10, 400<<10
	for _, j := range []Job[int]{small, large, large, large} {
		q.Push(0, j)
	}
	for range 3 {
		if j, _, found := q.Refuse(0); !found || j.Class != Transition {
			t.Fatalf("refused %+v", j)
		}
	}
	if j, _, found := q.Refuse(0); found {
		t.Errorf("refused %+v too", j)
	}
}

func TestAFullQueueSparesAnOlderTokenOfTheSameClass(t *testing.T) {
	q := Queue[int]{Room: 1 << 20}
	small, large := job(Transition, 1, 1, ms), job(Transition, 2, 2, ms)
	small.Bytes, large.Bytes = 1<<10, 400<<10
	q.Push(0, small)
	for range 10 {
		q.Push(0, large)
		for j, _, found := q.Refuse(0); found; j, _, found = q.Refuse(0) {
			if j.Token == small.Token {
				t.Fatal("a desk's transition made room for a flood")
			}
		}
		if q.Full() {
			t.Fatal("the queue stays full")
		}
	}
}

func TestAJobPassesOnlyAnEmptyQueueThatWouldTakeIt(t *testing.T) {
	var q Queue[int]
	send := Price{Class: Send, Cost: time.Microsecond}
	if !q.Passes(0, send, Load{}) || q.Passes(0, send, Load{Full: true}) {
		t.Error("an empty queue must let a note pass, unless the peers are behind")
	}
	q.Push(0, Job[int]{Price: Price{Class: Read}})
	if q.Passes(0, send, Load{}) {
		t.Error("a note overtook a job that waits")
	}
}

func TestOnlyReadsWaitOutACollection(t *testing.T) {
	for class, waits := range map[Class]bool{Transition: false, Send: false, Claim: false, Drain: true, Read: true} {
		var q Queue[int]
		q.Push(0, job(class, 1, 1, ms))
		if _, taken := q.Take(0, Load{Collecting: true}); taken == waits {
			t.Errorf("class %d was taken: %v", class, taken)
		}
		if _, taken := q.Take(0, Load{}); taken != waits {
			t.Errorf("class %d was taken afterwards: %v", class, taken)
		}
	}
}
