package sim

import (
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/admit"
	"noterelay.example/noterelay/internal/node/turn"
	"noterelay.example/noterelay/internal/protocol"
)

const (
	beatEvery = 100 * time.Millisecond
	downAfter = 10 * time.Second // in one turn or one sync, after which a node sends no heartbeats
)

// A worker stands for a machine's sockets. It has a core of its own, and its checks cost nothing.
type worker struct {
	intake  turn.Intake[*request]
	link    turn.Link
	sockets []*socket
	passing bool          // a pass is scheduled
	passed  time.Duration // when the last one was
}

func (m *machine) startWorker() {
	m.intake = turn.Intake[*request]{Turns: m.turns, Admit: m.admit, Decline: m.decline}
	m.work(beatEvery, m.hearBeats)
}

func (m *machine) receive(from *Node, e *wire.Envelope, bytes int) {
	m.turns.Receive(&m.intake.Batch, &m.link, from.ID, e, int64(bytes))
	m.passSoon()
}

func (m *machine) offer(r *request) {
	defer m.passSoon()
	if _, ping := r.Body.(*wire.Ping); ping {
		if pong := m.turns.Pong(); pong != nil {
			m.deliver(r.call, wire.Reply{ID: r.ID, Body: pong})
		} else {
			m.admit(r, 0)
		}
		return
	}
	price := admit.PriceOf(r.Body)
	price.Cost = max(price.Cost, m.hardware.cost(r.Body)) // a real node's prices are about what its work costs
	c := r.call.client
	m.intake.Offer(m.w.Now, admit.Job[*request]{Price: price, Token: c.Token, Conn: c.conn, Tab: &c.tabs[m.place], Value: r})
}

func (m *machine) admit(r *request, _ time.Duration) bool {
	if r.call.client.gone {
		return false
	}
	if call, ok := m.check(r); ok {
		m.intake.Batch.Calls = append(m.intake.Batch.Calls, call)
	}
	return true
}

func (m *machine) decline(r *request, problem *wire.Problem) {
	if send, ok := r.Body.(*wire.Send); ok {
		problem = problem.About(send.Notes)
	}
	m.deliver(r.call, wire.Reply{ID: r.ID, Body: problem})
}

// grant returns what goes ahead of a reply to this client.
func (m *machine) grant(c *Client) *wire.Grant {
	grant := m.intake.Queue.Grant(m.w.Now, &c.tabs[m.place])
	return &grant
}

func (m *machine) passSoon() {
	if !m.passing {
		m.passing = true
		m.work(m.passed+m.Tick()-m.w.Now, m.pass)
	}
}

func (m *machine) pass() {
	m.passing, m.passed = false, m.w.Now
	m.intake.Observe(m.w.Now)
	m.intake.AdmitWaiting(m.w.Now)
	m.turns.Deliver(&m.intake.Batch)
	m.intake.RefuseOverdue(m.w.Now)
	if m.intake.Queue.Len() > 0 {
		m.passSoon()
	}
}

// hearBeats takes the heartbeats of the peers that this node has been sending mail to.
func (m *machine) hearBeats() {
	for _, other := range m.w.nodes {
		inUse := m.w.Now-m.links[other.place].last < 6*beatEvery
		if inUse && m.Hears(other) && other.Hears(m.Node) && (other.machine == nil || other.machine.turns.Stalled() <= downAfter) {
			m.turns.Post(func(core *protocol.Core) { core.Alive(other.ID) })
		}
	}
	m.work(beatEvery, m.hearBeats)
}

// hangUp resets the connections of a process that has ended, as its kernel would.
func (m *machine) hangUp() {
	for _, s := range m.sockets {
		if !s.dead {
			s.closeAfter(m.w.Weather.Link.draw(m.w), errReset)
		}
	}
	for _, peer := range m.w.nodes {
		if peer == m.Node {
			continue
		}
		m.w.carry(&m.links[peer.place], false, func() {
			if peer.machine != nil {
				peer.machine.intake.Batch.Lose(m.ID)
				peer.machine.passSoon()
			}
		})
	}
}
