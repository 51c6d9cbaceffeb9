package status

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/pause"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/catchup"
)

const remindEvery = 30 * time.Second // of a wait that has not changed

// wait says for whom the node waits before it can vote, or returns nil.
func (n *Node) wait(ctx context.Context) *admin.Wait {
	if wait := n.recovery(ctx); wait != nil {
		return wait
	}
	// The loops mostly wait for the same thing, and what one needs next shows once the one before has had it.
	waits, _ := loop.GetAll(ctx, n.Loops, func(core *protocol.Core) *admin.Wait {
		if w := core.Waiting(); w != nil {
			return describeWait(n.Network, n.Self.Operator, w)
		}
		return nil
	})
	return cmp.Or(waits...)
}

func describeWait(net *format.Network, self uint8, w *catchup.Wait) *admin.Wait {
	others := wire.AllOperators(net).Without(self)
	minority := len(net.Operators) - net.Majority()
	bad := w.Bad
	if w.Kind == wire.Bad {
		bad = bad.With(self)
	}
	catchUp := fmt.Sprintf("%d other operators that vote, or all of them running", minority+1)

	var awaited wire.OperatorSet
	var why, advice string
	switch {
	case w.Withholding != 0:
		awaited = w.Withholding
		why = "Its question for their copies gets no answer, as when they wait for a silent node of their own."
		advice = `Have them run 'noterelay node status'. In docs/runbook.md, see "A silent node".`
	case bad.Len() > minority:
		awaited = others
		why = fmt.Sprintf("The disks of %s are empty or old, which is more than may be lost at once.", names(net, bad))
		advice = `Delete nothing. In docs/runbook.md, see "Too many old disks", or "A new network never votes" if 'noterelay node init' was skipped.`
	case w.Replaces:
		silent := "another node"
		if len(w.Absent) > 0 {
			silent = "node " + strings.Trim(strings.ReplaceAll(fmt.Sprint(nodesOf(w.Absent)), " ", ", "), "[]")
		}
		advice = "Start that node. If its disk is gone for good, start a node with its index on an empty disk."
		if net.Seat(int(self)).Key != net.Operators[self].Key {
			advice += " It may have been a node of this seat's earlier holder."
		}
		return waitFor(wire.OperatorSet(0).With(self),
			fmt.Sprintf("This node waits for %s of this operator, which is silent. To take its shards over, it needs %d other operators that vote.", silent, minority+1),
			advice+` In docs/runbook.md, see "A silent node".`)
	case w.Referees != 0:
		// A referee that answers and does not vote is waiting too, perhaps for an operator that this node did not name.
		awaited = w.Silent & w.Referees
		if awaited == 0 {
			awaited = w.Silent
		}
		why = fmt.Sprintf("It stopped cleanly, and %d of %s must confirm that its disk is no old image.", w.Quorum, names(net, w.Referees))
		advice = `Have them run their nodes, with this release. Failing that it needs ` + catchUp + `: see "Reboots" in docs/runbook.md.`
	case w.Kind == wire.Bad:
		awaited = w.Silent
		why = "Its disk is empty or old, so it needs " + catchUp + "."
		advice = `Have them run their nodes, with this release. In docs/runbook.md, see "Lost disk".`
	default:
		awaited = w.Silent
		why = "It cannot prove that its disk is the latest, so it needs " + catchUp + "."
		advice = `Have them run their nodes, with this release. If one stays down, see "Power cut" in docs/runbook.md.`
	}
	if awaited == 0 { // all answer, so they are only slow
		return nil
	}
	return waitFor(awaited, fmt.Sprintf("This node waits for %s. %s", names(net, awaited), why), advice)
}

func waitFor(awaited wire.OperatorSet, text, advice string) *admin.Wait {
	wait := &admin.Wait{Text: text, Advice: advice}
	for operator := range awaited.All {
		wait.For = append(wait.For, int(operator))
	}
	return wait
}

func names(net *format.Network, operators wire.OperatorSet) string {
	var list []string
	for operator := range operators.All {
		list = append(list, fmt.Sprintf("%d (%s)", operator, net.Seat(int(operator)).Name))
	}
	if len(list) == 1 {
		return "operator " + list[0]
	}
	return "operators " + strings.Join(list, ", ")
}

// LogWaits logs for whom the node waits, whenever that changes and now and then, and how a doubtful wait ended, until ctx ends.
func (n *Node) LogWaits(ctx context.Context) error {
	var last string
	var loggedAt time.Time
	var unvouched *web.Unvouched
	var givenUp int
	for pause.For(ctx, time.Second) {
		unvouched, givenUp = n.logUnvouched(ctx, unvouched), n.logGivenUp(ctx, givenUp)
		w := n.wait(ctx)
		if w != nil && (w.Text != last || time.Since(loggedAt) >= remindEvery) {
			n.Log.Warn("cannot vote yet", "waits_for", w.For, "why", w.Text, "what_to_do", w.Advice)
			last, loggedAt = w.Text, time.Now()
		}
	}
	return nil
}

func (n *Node) serveWait(r *http.Request) (any, error) { return n.wait(r.Context()), nil }
