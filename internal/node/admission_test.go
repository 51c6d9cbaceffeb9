package node_test

import (
	"slices"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
)

// Large and small transitions alternate, so a later one's checker is often done first.
func TestAPipelineKeepsItsOrderAcrossCheckers(t *testing.T) {
	r := newRig(t, oneEach, alone)
	l := r.first(0).open()
	r.await("a whole pipeline is answered in time", func() bool {
		payer, header := format.GenerateKey(), format.Header{Number: 1}
		l.claim(payer)
		var pipeline wire.Requests
		for i := range 12 {
			next := r.transitionAt(header, payer, format.GenerateKey(), slices.Repeat([]int{64 << 10}, i%2*4)...)
			pipeline = append(pipeline, l.request(l.login(payer), &wire.Submit{Claim: firstClaim, Transition: next}))
			header = format.Header{Number: next.Number + 1, Previous: next.Hash(r.net)}
		}
		began := time.Now()
		l.write(&pipeline)
		replies := map[uint64]codec.Value{}
		for range pipeline {
			reply := l.nextReply()
			replies[reply.ID] = reply.Body
		}
		for _, request := range pipeline { // a gap is right only after one that ran out of time
			problem, failed := replies[request.ID].(*wire.Problem)
			if failed && problem.Reason <= wire.Overloaded && time.Since(began) >= leastPatience {
				return false
			}
			as[*format.Stretch](r, replies[request.ID])
		}
		return true
	})
}

func TestANodeThatWaitsForItsDiskDoesNotSayThatItIsBusy(t *testing.T) {
	const memory = 20 << 20 // of which waiting requests may take a tenth
	r, key := newRig(t, oneEach, alone, func(c *node.Config) { c.Memory = memory }), format.GenerateKey()
	l, tooMany := r.first(0).open(), &wire.Send{}
	for format.SizeOf(tooMany.Notes) <= memory/10 {
		tooMany.Notes = append(tooMany.Notes, r.note(key, 256<<10))
	}
	r.first(0).hangInSync()
	var reply codec.Value
	r.await("the request finds no room", func() bool { // unless a checker takes it in that very moment
		reply = l.call(nil, tooMany)
		return turnedAway(reply)
	})
	r.refused(reply, wire.NotReady, saysStalled)
}

func TestALinkInUseGetsHeartbeats(t *testing.T) {
	r := newRig(t, oneEach, alone, loopsBy(3, 1, 1, 1, 1))
	r.Stop(4)
	l := r.first(0).pose(wire.NodeID{Operator: 4})
	beats := make(chan []byte, 1)
	go func() {
		if frame, err := l.conn.Read(); err == nil {
			beats <- frame
		}
	}()
	r.await("a heartbeat comes", func() bool {
		l.write(&wire.Envelope{})
		return len(beats) > 0
	})
	if frame := <-beats; len(frame) != 1 || frame[0] != 3 {
		t.Errorf("a node of three loops sent %x", frame)
	}
}
