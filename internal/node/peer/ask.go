package peer

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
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

	doubted sync.Map // of siblings' numbers
	doubts  atomic.Uint64
}

// Any node of the operator may answer, since a seed's number is not known.
type openQuestion struct {
	operator uint8
	nonce    uint64
}

// Ask fills answer, and reports whether a well-formed one came in time. The question may be nil.
func (p *Peers) Ask(ctx context.Context, to wire.NodeID, topic Topic, question, answer codec.Value, within time.Duration) bool {
	q, answered := query{nonce: rand.Uint64()}, make(chan []byte, 1)
	if question != nil {
		q.data = codec.Encode(question)
	}
	key := openQuestion{to.Operator, q.nonce}
	p.questions.open.Store(key, answered)
	defer p.questions.open.Delete(key)
	p.Notify(to, topic, codec.Encode(&q))
	select {
	case data := <-answered:
		return codec.Decode(data, answer) == nil
	case <-time.After(within):
	case <-ctx.Done():
	}
	return false
}

// Answer registers what answers a topic's questions, before any connection is served. It may block, or return nil.
func (p *Peers) Answer(topic Topic, answer func(ctx context.Context, from wire.NodeID, question []byte) codec.Value) {
	p.Handle(topic, func(from wire.NodeID, data []byte) {
		var q query
		if codec.Decode(data, &q) != nil || !p.questions.room.TryAcquire(1) {
			return
		}
		go func() {
			defer p.questions.room.Release(1)
			if reply := answer(p.ctx, from, q.data); reply != nil && p.ctx.Err() == nil {
				p.Notify(from, topicAnswer, codec.Encode(&query{q.nonce, codec.Encode(reply)}))
			}
		}()
	})
}

func (p *Peers) onAnswer(from wire.NodeID, data []byte) {
	var q query
	if codec.Decode(data, &q) != nil {
		return
	}
	if from.Operator == p.cfg.Self.Operator {
		p.questions.doubted.Delete(from.Index)
	}
	if answered, found := p.questions.open.LoadAndDelete(openQuestion{from.Operator, q.nonce}); found {
		answered.(chan []byte) <- q.data
	}
}

func (p *Peers) doubt(sibling uint32) {
	p.questions.doubted.Store(sibling, true)
	p.questions.doubts.Add(1)
}

// Doubted reports whether a sibling has answered no question since a connection from it began or ended.
func (p *Peers) Doubted(sibling uint32) bool {
	_, doubted := p.questions.doubted.Load(wire.NodeOf(sibling))
	return doubted
}

// Doubts counts the times that a sibling's connection has begun or ended.
func (p *Peers) Doubts() uint64 { return p.questions.doubts.Load() }
