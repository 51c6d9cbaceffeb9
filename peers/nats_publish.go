package main

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/synadia-io/orbit.go/jetstreamext"
)

// A batchPublisher returns the servers' acknowledgment of a whole batch.
type batchPublisher func(context.Context, jetstream.JetStream, []*nats.Msg) (*jetstreamext.BatchAck, error)

var batchPublishers = map[string]batchPublisher{"atomic": publishAtomic, "fast": publishFast}

// publishAtomic skips the optional round trip after the first message.
func publishAtomic(ctx context.Context, js jetstream.JetStream, msgs []*nats.Msg) (*jetstreamext.BatchAck, error) {
	return jetstreamext.PublishMsgBatch(ctx, js, msgs, jetstreamext.BatchFlowControl{AckFirst: false})
}

// publishFast leaves flow control to the driver's window.
func publishFast(ctx context.Context, js jetstream.JetStream, msgs []*nats.Msg) (*jetstreamext.BatchAck, error) {
	flow := jetstreamext.FastPublishFlowControl{Flow: uint16(min(len(msgs), math.MaxUint16)), MaxOutstandingAcks: math.MaxUint16}
	p, err := jetstreamext.NewFastPublisher(js, flow)
	if err != nil {
		return nil, err
	}
	last := len(msgs) - 1
	for _, msg := range msgs[:last] {
		if _, err := p.AddMsg(msg); err != nil {
			return nil, err
		}
	}
	return p.CommitMsg(ctx, msgs[last])
}

func (n *natsPeer) connectPublisher(ctx context.Context, server int) (err error) {
	n.pub[server], err = n.dial(ctx, server)
	if err != nil {
		return err
	}
	acks, err := n.pub[server].Conn().Subscribe(fmt.Sprintf("ack.%d.*", server), n.onAck)
	if err != nil {
		return err
	}
	return acks.SetPendingLimits(-1, -1)
}

// startBatchers starts one for each stream, since a batch cannot span streams.
func (n *natsPeer) startBatchers() {
	publish, ok := batchPublishers[n.c.Publish]
	if !ok {
		return
	}
	for _, server := range n.leader {
		b := newBatcher(n.c, n.l)
		n.queues = append(n.queues, b)
		go b.run(n.live, func(batch []message) error { return n.commit(publish, n.pub[server], batch) })
	}
}

func (n *natsPeer) commit(publish batchPublisher, js jetstream.JetStream, batch []message) error {
	msgs := make([]*nats.Msg, len(batch))
	for i, m := range batch {
		msgs[i] = n.message(m.mailbox, m.id)
	}
	ctx, cancel := context.WithTimeout(n.live, n.c.Retry)
	defer cancel()
	ack, err := publish(ctx, js, msgs)
	if err == nil && ack.BatchSize != uint64(len(msgs)) {
		return fmt.Errorf("%d of %d messages acknowledged", ack.BatchSize, len(msgs))
	}
	return err
}

func (n *natsPeer) message(m int, id uint64) *nats.Msg {
	body := payload(id)
	return &nats.Msg{Subject: n.subject(m), Header: nats.Header{jetstream.MsgIDHeader: {strconv.FormatUint(id, 10)}}, Data: body[:]}
}

func (n *natsPeer) Send(m int, id uint64) {
	if n.queues == nil {
		n.publishSingle(m, id)
		return
	}
	n.queues[n.stream[m]].add(message{m, id})
}

// Resend never batches: one id already stored would fail an atomic batch.
func (n *natsPeer) Resend(m int, id uint64) { n.publishSingle(m, id) }

// publishSingle is JetStream's asynchronous publish with the id in the reply
// subject, so that the driver's window and retry rule apply.
func (n *natsPeer) publishSingle(m int, id uint64) {
	server, msg := n.leader[n.stream[m]], n.message(m, id)
	msg.Reply = "ack." + strconv.Itoa(server) + "." + msg.Header.Get(jetstream.MsgIDHeader)
	_ = n.pub[server].Conn().PublishMsg(msg) // the driver will retry
}

func (n *natsPeer) onAck(msg *nats.Msg) {
	if !bytes.Contains(msg.Data, []byte(`"seq"`)) || bytes.Contains(msg.Data, []byte(`"error"`)) {
		return
	}
	if id, err := strconv.ParseUint(msg.Subject[strings.LastIndexByte(msg.Subject, '.')+1:], 10, 64); err == nil {
		n.l.Acked(id)
	}
}
