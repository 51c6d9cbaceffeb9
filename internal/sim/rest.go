package sim

import (
	"fmt"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/sim/oracle"
)

// idleAfter is longer than any call lasts, even one whose sibling never answers.
const idleAfter = 3 * wire.FetchWait

// rest is whether a process has given back all that it charged for its last calls.
type rest struct {
	stirred time.Duration // when it last had a call, or was stuck
	reached bool
}

// stir notes that the node has a reason to have work in flight.
func (n *Node) stir() { n.stirUntil(n.w.Now) }

func (n *Node) stirUntil(end time.Duration) { n.rest = rest{stirred: max(n.rest.stirred, end)} }

func (n *Node) stirIfForwarded(e *wire.Envelope) {
	for _, m := range e.Messages {
		if _, forwarded := m.Body.(*wire.Forward); forwarded {
			n.stir()
		}
	}
}

// checkRest fails the run if an idle node has had something in flight ever since its last call.
func (n *Node) checkRest() {
	idle := n.w.Now - n.rest.stirred
	if n.Stuck() {
		n.stir()
	} else if !n.rest.reached && idle > idleAfter/2 {
		err := n.restless()
		if err != nil && idle > idleAfter {
			oracle.Fail("no rest", "after %v without a call, %v", idle, err)
		}
		n.rest.reached = err == nil
	}
}

func (n *Node) restless() error {
	if charged := n.Core.InFlight(); charged != (protocol.InFlight{}) {
		return fmt.Errorf("node %v has %+v in flight", n, charged)
	}
	return nil
}

// Restless returns a running node that has something in flight.
func (w *World) Restless() error {
	for _, n := range w.nodes {
		if !n.Up() {
			continue
		}
		if err := n.restless(); err != nil {
			return err
		}
	}
	return nil
}
