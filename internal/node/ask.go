package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

const maxAnswering = 256 // questions at once; more are dropped

// A query is a question, or its answer.
type query struct {
	nonce uint64
	data  []byte
}

func (q *query) Code(c *codec.Coder) {
	codec.Uint(c, &q.nonce)
	c.Bytes(&q.data, wire.MaxFrame)
}

// questions is those that await an answer, and the room for answering others.
type questions struct {
	open sync.Map // from openQuestion to chan []byte
	room *semaphore.Weighted
}

// Any node of the operator may answer, since a seed's number is not known.
type openQuestion struct {
	operator uint8
	nonce    uint64
}

// ask fills answer, and reports whether a well-formed one came in time. The question may be nil.
func (n *node) ask(ctx context.Context, to wire.NodeID, topic uint8, question, answer codec.Value, within time.Duration) bool {
	q, answered := query{nonce: rand.Uint64()}, make(chan []byte, 1)
	if question != nil {
		q.data = codec.Encode(question)
	}
	key := openQuestion{to.Operator, q.nonce}
	n.questions.open.Store(key, answered)
	defer n.questions.open.Delete(key)
	n.cluster.notify(to, topic, codec.Encode(&q))
	select {
	case data := <-answered:
		return codec.Decode(data, answer) == nil
	case <-time.After(within):
	case <-ctx.Done():
	}
	return false
}

// onQuery never blocks, since the peer's votes come over the same connection.
func (n *node) onQuery(ctx context.Context, from wire.NodeID, notice *wire.Notice) {
	var q query
	if notice.Topic < topicAnswer || codec.Decode(notice.Data, &q) != nil {
		return
	}
	if notice.Topic == topicAnswer {
		if from.Operator == n.self.Operator {
			n.reports.doubted.Delete(from.Index)
		}
		if answered, found := n.questions.open.LoadAndDelete(openQuestion{from.Operator, q.nonce}); found {
			answered.(chan []byte) <- q.data
		}
	} else if n.questions.room.TryAcquire(1) {
		go func() {
			defer n.questions.room.Release(1)
			if answer := n.answerQuery(ctx, from, notice.Topic, q.data); answer != nil && ctx.Err() == nil {
				n.cluster.notify(from, topicAnswer, codec.Encode(&query{q.nonce, codec.Encode(answer)}))
			}
		}()
	}
}

func (n *node) answerQuery(ctx context.Context, from wire.NodeID, topic uint8, question []byte) codec.Value {
	switch topic {
	case topicRevocations:
		return n.answerOffer(from, question)
	case topicHealth:
		if health := n.health(ctx); health != nil {
			return &report{Health: *health}
		}
	case topicBurden:
		b, _ := n.cluster.burden()
		b.welcoming = b.welcoming && n.pulse.voting.Load()
		return b
	case topicNodeReport:
		return n.nodeReport(ctx)
	case topicReport:
		r := n.operatorReport(ctx)
		r.fullest = nil // the asker holds the same mailboxes
		return r
	}
	return nil
}
