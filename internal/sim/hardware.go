package sim

import (
	"time"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
)

// Hardware makes a node's work take time, so that it can be overloaded. Without it, work is free.
// Such a node queues its input as a real one does: its peers' mail goes first, and its clients'
// calls wait in the real admission queue. It also hears its peers' heartbeats.
type Hardware struct {
	Message, Note time.Duration // of CPU, for each call or message, and for each note or output in it
	Uplink        int           // bytes a second to each peer; 0 for no limit
	Place         time.Duration // on a line: mail between two machines takes the difference, besides the Weather's delay
}

const (
	mailTurn  = 3 * time.Millisecond // of mail, after which one call is served
	beatEvery = 100 * time.Millisecond
	tidyEvery = 10 * time.Millisecond // between looks for calls to refuse
)

// work is an input that waits for a node's CPU.
type work struct {
	cost time.Duration
	step func()
}

type queuedCall struct {
	work
	refuse func(*wire.Problem)
}

// cpu is the queues of a process with Hardware.
type cpu struct {
	mail     []work
	calls    admit.Queue[queuedCall]
	working  bool
	mailTime time.Duration // since the last call
}

// SetHardware gives the node's work a cost from now on. It may be called again, to change the costs.
func (n *Node) SetHardware(m Hardware) {
	if n.hardware == nil {
		n.w.every(beatEvery, n.hearBeats)
		n.w.every(tidyEvery, n.refuseOverdue)
	}
	n.hardware = &m
}

func (w *World) every(d time.Duration, step func()) {
	w.After(d, func() {
		step()
		w.every(d, step)
	})
}

func (n *Node) hearBeats() {
	for _, other := range n.w.nodes {
		if other != n && n.Hears(other) && other.Hears(n) {
			n.input(func() { n.Core.Alive(other.ID) })
		}
	}
}

func (m *Hardware) cost(body codec.Value) time.Duration {
	notes := 0
	switch b := body.(type) {
	case *wire.Send:
		notes = len(b.Notes)
	case *wire.Submit:
		notes = len(b.Transition.Outputs)
	case *wire.Append:
		for _, run := range b.Runs {
			notes += len(run.Notes)
		}
	case *wire.Runs:
		for _, run := range b.Runs {
			notes += len(run.Notes)
		}
	case *wire.Accept:
		for _, t := range b.Entries {
			notes += len(t.Outputs)
		}
	}
	return m.Message + time.Duration(notes)*m.Note
}

// transit returns how long a frame takes to leave for another node, behind those before it, and to cover the distance.
func (n *Node) transit(to *Node, bytes int) time.Duration {
	if n.hardware == nil || to.hardware == nil {
		return 0
	}
	l := &n.links[to.place]
	l.free = max(l.free, n.w.Now)
	if n.hardware.Uplink > 0 {
		l.free += time.Duration(bytes) * time.Second / time.Duration(n.hardware.Uplink)
	}
	return l.free - n.w.Now + (n.hardware.Place - to.hardware.Place).Abs()
}

// takeMail runs a step that handles a peer's messages, once the CPU has had the time for them.
func (n *Node) takeMail(messages []wire.Message, step func()) {
	if n.hardware == nil || !n.Up() {
		n.input(step)
		return
	}
	w := work{step: step}
	for i := range messages {
		w.cost += n.hardware.cost(messages[i].Body)
	}
	n.cpu.mail = append(n.cpu.mail, w)
	n.startWork()
}

// takeCall runs a step that serves a client's call, once it is admitted.
func (n *Node) takeCall(call *Call, request *wire.Request, step func()) {
	if n.hardware == nil || !n.Up() {
		n.input(step)
		return
	}
	refuse := func(problem *wire.Problem) {
		if send, ok := request.Body.(*wire.Send); ok {
			problem = problem.About(send.Notes)
		}
		n.deliver(call, wire.Reply{ID: request.ID, Body: problem})
	}
	n.cpu.calls.Push(n.w.Now, admit.Job[queuedCall]{
		Price: admit.PriceOf(request.Body), Token: call.client.Token, Conn: call.client.conn,
		Value: queuedCall{work{n.hardware.cost(request.Body), step}, refuse},
	})
	n.startWork()
}

func (n *Node) refuseOverdue() {
	for n.Up() && !n.paused {
		job, retryAfter, found := n.cpu.calls.Refuse(n.w.Now)
		if !found {
			n.startWork()
			return
		}
		job.Value.refuse(wire.Busy(retryAfter, "this operator is busy"))
	}
}

func (n *Node) startWork() {
	if n.cpu.working || n.paused || !n.Up() {
		return
	}
	next, found := n.nextWork()
	if !found {
		return
	}
	n.cpu.working = true
	n.after(next.cost, func() {
		n.input(next.step)
		n.cpu.working = false
		n.startWork()
	})
}

func (n *Node) nextWork() (next work, found bool) {
	c := &n.cpu
	if len(c.mail) == 0 || c.mailTime >= mailTurn {
		if job, found := c.calls.Take(n.w.Now, admit.Load{Full: n.Core.Busy(), Backlog: n.Core.Backlog()}); found {
			c.mailTime = 0
			return job.Value.work, true
		}
	}
	if len(c.mail) == 0 {
		return next, false
	}
	next, c.mail = c.mail[0], c.mail[1:]
	c.mailTime += next.cost
	return next, true
}
