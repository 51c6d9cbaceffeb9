package status

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/node/loop"
	"noterelay.example/noterelay/internal/protocol"
	"noterelay.example/noterelay/internal/protocol/access"
	"noterelay.example/noterelay/internal/protocol/catchup"
)

// serveRecover gives the administrator's consent to a merge, unless that would leave out a store on this disk.
func (n *Node) serveRecover(r *http.Request) (any, error) {
	var damaged []string
	for _, m := range n.members {
		more, err := m.Disk.Damaged()
		if err != nil {
			return nil, err
		}
		damaged = append(damaged, more...)
	}
	if len(damaged) > 0 {
		return &admin.Wait{
			Text:   fmt.Sprintf("This node does not agree yet. It cannot read %s, which may hold writes that no other disk has.", strings.Join(damaged, " or ")),
			Advice: `To give those up, move it out of the data folder. In docs/runbook.md, see "Too many old disks".`,
		}, nil
	}
	n.Loops.Post(func(core *protocol.Core) { core.AgreeToMerge(access.ConsentLasts) })
	n.agreed.Do(func() { n.Log.Warn("the administrator agrees to a recovery from too many old disks") })
	return n.recovery(r.Context()), nil
}

// recovery says what a merge that the administrator has agreed to waits for, or returns nil.
func (n *Node) recovery(ctx context.Context) *admin.Wait {
	loops, _ := loop.GetAll(ctx, n.Loops, (*protocol.Core).Recovery)
	var r catchup.Recovery
	for _, more := range loops {
		if more != nil {
			r.Absent, r.Unwilling, r.Operators = append(r.Absent, more.Absent...), append(r.Unwilling, more.Unwilling...), r.Operators|more.Operators
		}
	}
	r.Unwilling = slices.DeleteFunc(r.Unwilling, func(m uint32) bool { return wire.NodeOf(m) == n.Self.Index }) // its loops agree together
	switch {
	case len(r.Absent) > 0:
		return &admin.Wait{
			Text:   fmt.Sprintf("The recovery waits for this operator's %s, whose data it must merge, and gets no answer.", numbered(r.Absent)),
			Advice: `Start every node, with this release. To give up what one held, start it on an empty disk. In docs/runbook.md, see "Too many old disks".`,
		}
	case len(r.Unwilling) > 0:
		return &admin.Wait{
			Text:   fmt.Sprintf("The recovery waits for the agreement of this operator's %s.", numbered(r.Unwilling)),
			Advice: "Run 'noterelay node recover' on every node, and read what it says there.",
		}
	case r.Operators != 0:
		return waitFor(r.Operators, fmt.Sprintf("The recovery from too many old disks waits for %s.", names(n.Network, r.Operators)),
			"Have them run all their nodes, with this release, and 'noterelay node recover' on each.")
	}
	return nil
}

// numbered names the nodes of some members.
func numbered(members []uint32) string {
	var list []string
	for _, index := range nodesOf(members) {
		list = append(list, fmt.Sprint("node ", index))
	}
	return strings.Join(list, " and ")
}
