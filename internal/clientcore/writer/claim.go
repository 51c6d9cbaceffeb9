package writer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/clientcore/retry"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// ErrFenced is why a writer stops when another has claimed its chain.
var ErrFenced = errors.New("a newer writer has claimed this partition, so this one has stopped")

// ErrAstray is why a writer stops when its chain has lost a transition that it knows to be committed.
var ErrAstray = errors.New("was the network restored from an old copy?")

// Astray returns ErrAstray for the transition with this number.
func Astray(number uint64) error {
	return fmt.Errorf("the state folder has transition %d, which the network's chain does not: %w "+
		"Then reconcile with this folder, and repeat nothing in another before that", number, ErrAstray)
}

// A phase is how far a claim has come.
type phase uint8

const (
	unclaimed phase = iota
	peeking         // the host reads a head to presume, or reads ahead
	bidding         // the claim is being sent
	reading         // it was granted, and the host reads what other writers wrote
	caughtUp        // that has ended, and waits for a write under way
	held
)

// claimState is the writer's standing with the operators. journal/rival-writers.md has the reasons.
//
// A new writer's counter is the time at which it began. It outranks any claim that was there
// before, and gives way to one that began later. Once granted, it never raises its counter again.
//
// A claim also settles every doubt: once it holds, nothing proposed earlier can
// still commit. So a writer that must know claims again, raising only the nonce.
// That outranks its own last claim, and never a newer writer's.
type claimState struct {
	format.Claim
	phase    phase
	wanted   bool
	firm     bool // a caller wants it granted, whether or not anything is written
	presumed bool // it is held only on a guess: see presume.go
	granted  bool // at some time
	outbids  int
	probing  bool // renewed with an empty pipeline, only to learn that it stands

	recovered uint64 // as in the last Claimed

	began   time.Time
	made    moment
	known   []format.Leaf // the head, and then the pipeline, as they were then
	attempt *pool.Attempt
	catchUp *CatchUp
}

// A CatchUp is what a writer learns of its chain when its claim is granted.
type CatchUp struct {
	Head     uint64
	Account  *format.Account // that the chain is bound to
	From, To uint64          // the headers that Read must fetch; none if From > To

	// Read sets these.
	Headers []format.Header
	Found   any // for Rebuild

	Foreign bool // another writer signed the head; otherwise Read need only look at the Account
}

// Claim has the writer claim the chain, until it is Confirmed. A payment does so too, unless it may presume.
func (m *Machine) Claim() { m.claim.wanted, m.claim.firm = true, true }

// Writable reports whether the writer holds the chain, or presumes to, and so may sign and send.
func (m *Machine) Writable() bool { return m.claim.phase == held && m.err == nil }

// Granted reports whether operators have ever granted the writer's claim, which fenced all earlier writers.
func (m *Machine) Granted() bool { return m.claim.granted }

// Recovered returns the mark of the last recovery, as the writer's last claim told it.
// Operators take no new transition of the writer's while they know a later one.
func (m *Machine) Recovered() uint64 { return m.claim.recovered }

// Confirm returns a test of whether operators have honoured the claim since this call. While it fails, it has the writer ask them.
func (m *Machine) Confirm() (confirmed func() bool) {
	asked := m.moment()
	return func() bool {
		if m.confirmedAt < asked && m.Writable() {
			m.claimAgain()
			m.claim.probing = len(m.pipeline) == 0 && len(m.writes) == 0
			m.host.Later(func() {})
		}
		return m.confirmedAt > asked
	}
}

// ClaimAgain has the writer write nothing until operators have granted its claim once more.
func (m *Machine) ClaimAgain() { m.claimAgain() }

// claimAgain gives up a claim that holds.
func (m *Machine) claimAgain() {
	if m.claim.phase == held {
		m.claim.phase = unclaimed
	}
}

// counterAt returns the counter of a writer that begins at this time. Clocks decide
// only which rival wins: a claim from a clock that runs ahead is outranked like any other.
func (m *Machine) counterAt(t time.Time) uint64 {
	custody := m.Key.Custody()
	return custody.FirstCounter() + uint64(max(t.UnixMicro(), 1))
}

func (m *Machine) beginClaim() {
	c := &m.claim
	if !c.wanted || c.phase != unclaimed || m.err != nil {
		return
	}
	if c.began.IsZero() {
		c.Claim, c.began = format.Claim{Counter: m.counterAt(cmp.Or(m.Began, m.Now)), Nonce: m.random.Uint64() >> 1}, m.Now
		m.preferSwift()
		if m.presume() {
			return
		}
		if m.ReadAhead != nil {
			c.phase = peeking
			m.ReadAhead()
			return
		}
	}
	c.Nonce++
	c.phase, c.presumed, c.made = bidding, false, m.moment()
	c.known = []format.Leaf{m.host.Head()}
	for _, t := range m.pipeline {
		t.doubt = true
		c.known = append(c.known, format.Leaf{Number: t.Signed.Number, Hash: t.Hash})
	}
	m.unsend(0)
	m.route.picked = false
}

// preferSwift turns to an operator that reads of history have shown to be far faster.
func (m *Machine) preferSwift() {
	m.host.Operators(func(p *pool.Pool) { m.route.operator = p.Swift(m.route.operator) })
}

// sendClaim keeps one attempt of the claim open, and returns how soon to look again.
func (m *Machine) sendClaim() (wait time.Duration) {
	c, r := &m.claim, &m.route
	if c.phase != bidding || m.err != nil {
		return Never
	}
	m.host.Operators(func(p *pool.Pool) {
		if c.attempt != nil {
			var action retry.Action
			action, wait = p.Judge(c.attempt, m.since(c.attempt.Sent))
			if action == retry.Wait {
				return
			}
			c.attempt = nil
		}
		r.picked = false
		wait = m.pickRoute(p)
		if !r.picked {
			return
		}
		claim := c.Claim
		c.attempt = p.Send(r.operator, &m.Key, &wire.Claim{Claim: claim, Control: m.Joins}, func(a *pool.Attempt, answer pool.Answer) {
			m.host.Later(func() { m.claimAnswered(claim, a, answer) })
		})
		wait = p.LookEvery()
	})
	return wait
}

func (m *Machine) claimAnswered(claim format.Claim, a *pool.Attempt, answer pool.Answer) {
	c := &m.claim
	if c.phase != bidding || claim != c.Claim {
		return
	}
	if answer.Failure == nil {
		claimed, err := m.checkClaimed(answer)
		if err == nil {
			c.attempt, c.granted, m.route.operator = nil, true, a.Operator
			m.compare(claimed)
			return
		}
		answer = m.blame(a, err)
	}
	switch problem := problemOf(answer); {
	case problem.Reason == wire.Fenced:
		c.attempt = nil
		m.outbid(problem.Claim)
	case answer.Action == retry.Stop:
		m.Stop(problem)
	case a == c.attempt:
		c.attempt = nil
		m.routeFailed(answer.Action)
	}
}

// sameMoment is how far a counter may be above a writer's own, in microseconds, and not show a later start.
// Clocks agree no better, and it may be a dead writer's, whose clock ran ahead.
const sameMoment = 20_000

// outbid answers a rival's claim with a higher one, unless the rival is the newer writer.
func (m *Machine) outbid(rival format.Claim) {
	c := &m.claim
	beganLater := rival.Counter > c.Counter+sameMoment && rival.Counter <= m.counterAt(m.Now)
	switch {
	case c.granted || beganLater:
		m.Stop(ErrFenced)
	case rival.Counter+1 <= c.Counter:
		m.Stop(errors.New("the chain's claim cannot be outranked"))
	case c.outbids > 0:
		// A second refusal means that a rival with another clock is claiming too.
		// One of the two must keep quiet until the other's claim is granted.
		m.route.notBefore = m.Now.Add(time.Duration(m.random.Int64N(int64(retry.Backoff(m.random, c.outbids)))))
	}
	c.Counter = rival.Counter + 1
	c.outbids++
}

func (m *Machine) checkClaimed(answer pool.Answer) (*wire.Claimed, error) {
	claimed, ok := answer.Reply.(*wire.Claimed)
	if !ok {
		return nil, fmt.Errorf("unexpected reply %T", answer.Reply)
	}
	head, partition := &claimed.Head, m.Key.Address()
	if len(head.Headers) == 0 && head.Certificate.Number == 0 && head.Certificate.Partition == partition {
		claimed.Account = nil
		return claimed, head.Certificate.Verify(m.Network)
	}
	if err := head.Verify(m.Network, partition); err != nil {
		return nil, err
	}
	var account format.Hash
	if claimed.Account != nil {
		account = claimed.Account.ID(m.Network)
	}
	if head.Headers[0].Account != account {
		return nil, errors.New("it named an account that the chain is not bound to")
	}
	if claimed.Account.Version() > 0 {
		return claimed, claimed.Account.Verify(m.Network)
	}
	return claimed, nil
}

// compare finds out whether the chain ends in a transition that this writer knows, and otherwise has the rest read.
func (m *Machine) compare(claimed *wire.Claimed) {
	c, head := &m.claim, claimed.Head.Certificate
	first, news := m.confirmedAt == 0, claimed.Recovered > m.checkedFor
	c.recovered = max(c.recovered, claimed.Recovered)
	base, tip := c.known[0], c.known[len(c.known)-1]
	c.catchUp = &CatchUp{Head: head.Number, Account: claimed.Account}
	switch {
	case slices.ContainsFunc(c.known, func(known format.Leaf) bool { return known.Number == head.Number && known.Hash == head.Hash }):
		c.phase, c.catchUp.Headers = caughtUp, claimed.Head.Headers
		if m.Unchecked || news || first && claimed.Account != nil { // the account may have changed, though the chain has not
			c.phase, c.catchUp.From = reading, head.Number+1
			m.host.Read(c.catchUp)
		}
	case head.Number <= base.Number:
		m.Stop(Astray(base.Number))
	default:
		c.phase, c.catchUp.Foreign = reading, true
		c.catchUp.From, c.catchUp.To = base.Number+1, min(head.Number, tip.Number)
		m.host.Read(c.catchUp)
	}
}

// CaughtUp ends the host's Read. After an outage the writer claims and reads again.
func (m *Machine) CaughtUp(err error) {
	switch {
	case err == nil:
		m.claim.phase = caughtUp
		m.preferSwift()
	case errors.Is(err, pool.ErrTimeout):
		m.claim.phase = bidding
		m.routeFailed(retry.Pause)
	default:
		m.Stop(err)
	}
}

// Advanced reports a step of the host's Read, which gives the payments that wait for it more time.
func (m *Machine) Advanced() {
	m.progress = m.Now
	for _, p := range m.payments.queue {
		m.renew(p)
	}
}

// adopt brings the writer's state up to a finished catch-up.
func (m *Machine) adopt() {
	c := &m.claim
	if c.phase != caughtUp {
		return
	}
	found := c.catchUp
	c.phase, c.catchUp = unclaimed, nil
	m.Learn(found.Headers)
	m.dropBeaten()
	m.dropOutdated()
	if m.confirmedAt == 0 && c.recovered > 0 && len(m.pipeline) > 0 && m.pipeline[0].made > 0 {
		m.drop(0, nil) // it was presumed, and so drafted with no word of the recovery
	}
	if found.Head == 0 {
		m.dropFirstKeys()
	}
	if found.Foreign || m.Unchecked {
		m.Unchecked = false
		m.settleInherited()
	}
	if found.Foreign {
		// Keys of beaten payments must be closed on disk before the head passes their numbers.
		refusals := m.payments.takeRefusals()
		err := m.host.Rebuild(found, refusals)
		m.tellRefusals(refusals, err)
		if err != nil {
			return
		}
	}
	for _, t := range m.pipeline {
		t.open, t.doubt, t.Rejected = 0, false, nil
	}
	unchanged := c.probing && !found.Foreign
	c.phase, c.probing = held, false
	m.route.picked, m.route.failures, m.route.notBefore = false, 0, time.Time{}
	m.progress, m.confirmedAt, m.checkedFor = m.Now, c.made, c.recovered
	m.host.Claimed(found, unchanged)
	if m.err != nil && c.recovered > 0 { // they may have committed before the recovery, and the folder must go on showing that
		for _, t := range m.pipeline {
			t.doubt = true
		}
	}
}
