package admit

import (
	"maps"
	"time"
)

// passedOverFor is how long a flow keeps its claim to a turn. Its client waits a second or two, and may try other operators.
const passedOverFor = 30 * time.Second

// smallSend is too few bytes to lengthen any queue, at one in each patience.
const smallSend = 4 << 10

// passedOver is the flows whose last job waited out its patience while they were served nothing.
//
// Such a flow comes back at the front, for one job. If it came back as a newcomer, a long overload would be
// a lottery that some desk keeps losing. And one that has been served before would wait behind every newcomer.
type passedOver struct {
	since   map[flowID]time.Duration // when the first of those jobs came
	sweepAt int
}

func (p *passedOver) add(now time.Duration, id flowID, since time.Duration) {
	if len(p.since) >= p.sweepAt {
		maps.DeleteFunc(p.since, func(_ flowID, since time.Duration) bool { return now-since > passedOverFor })
		p.sweepAt = 2*len(p.since) + 16
	}
	if p.since == nil {
		p.since = map[flowID]time.Duration{}
	}
	if _, found := p.since[id]; !found {
		p.since[id] = since
	}
}

// notePassedOver follows the refusal of a connection's first job.
func (q *Queue[T]) notePassedOver(now time.Duration, conn *flow[T]) {
	job := conn.first
	if policy := policies[job.Class]; !policy.keepsTurn || now-job.renewed < policy.patience {
		return
	}
	q.passedOver.add(now, conn.id, job.Since)
	if token := conn.parent; token.since <= job.Since { // or else it has had its share meanwhile
		q.passedOver.add(now, token.id, job.Since)
	}
}

func (q *Queue[T]) noteServed(conn *flow[T]) {
	delete(q.passedOver.since, conn.id)
	delete(q.passedOver.since, conn.parent.id)
}

// starves reports whether a class has been served nothing for a whole patience, and its next connection has waited long.
// On a slow disk, one large transition costs the class its share of many seconds. And room comes only a few times a second,
// and all goes to the worker that looks first. So that job goes next, even with no room. The room then comes later.
//
// So does a small note. Large transitions can leave no room for longer than its patience, each time that it comes back.
func (q *Queue[T]) starves(now time.Duration, class Class, load Load) bool {
	c, policy := &q.classes[class], policies[class]
	if c.oldest == nil || now-c.servedAt < policy.patience || load.Full && !load.Flowing {
		return false
	}
	if !policy.keepsTurn && class != Send {
		return false
	}
	next := q.nextUnder(q.nextUnder(&c.flow))
	return now-next.since >= policy.patience/2 && (policy.keepsTurn || next.first.Bytes <= smallSend)
}

// renew starts the wait of a connection's jobs anew, now that one is served. To refuse the rest of a pipeline that moves would only have it sent again.
func (c *class[T]) renew(now time.Duration, conn *flow[T]) {
	for e := conn.first; e != nil; e = e.next {
		c.unlink(e)
		c.link(e)
		e.renewed = now
	}
}
