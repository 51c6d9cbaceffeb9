package books

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"noterelay.example/noterelay/internal/books/pedersen"
	"noterelay.example/noterelay/internal/format"
)

// A Gathering holds the answers to one call. It is safe for concurrent use.
type Gathering struct {
	net      *format.Network
	call     *Call
	digest   format.Hash
	openings Openings
	members  map[format.Address]bool

	mu      sync.Mutex
	answers map[format.Address]*checked
}

// A checked is an answer, with all that it shows by itself.
type checked struct {
	*Answer
	flaw     string   // why it is left out of all sums
	unbacked []string // the assets whose proofs fail
}

// Gather begins a close. The caller has verified the call.
func Gather(net *format.Network, call *Call, openings Openings) *Gathering {
	g := &Gathering{net: net, call: call, digest: call.Digest(net), openings: openings, members: map[format.Address]bool{}, answers: map[format.Address]*checked{}}
	for _, member := range call.Members() {
		g.members[member] = true
	}
	return g
}

// Add takes an answer, in place of its member's last. An error means that this member has not given it to this call, so nobody is blamed for it.
func (g *Gathering) Add(a *Answer) error {
	isLast := g.call.Account.HasLeft(a.Member) && a.Call == lastCall(g.net, g.call.Leaf(a.Member))
	switch {
	case !isLast && (!g.members[a.Member] || a.Call != g.digest):
		return fmt.Errorf("the answer of %v is to another close", a.Member)
	case !a.Custody.Signed(g.net, a.Member, g.net.Digest("answer", a.codeSigned), a.Signature):
		return fmt.Errorf("the answer of %v is not signed by it", a.Member)
	}
	c := &checked{Answer: a, flaw: g.flawOf(a)}
	for i := range a.Positions {
		if c.flaw == "" && !a.isBacked(&a.Positions[i]) {
			c.unbacked = append(c.unbacked, a.Positions[i].Asset)
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.answers[a.Member] = c
	return nil
}

// Has reports whether it has taken a member's answer.
func (g *Gathering) Has(member format.Address) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.answers[member] != nil
}

// flawOf makes sure that each figure of an answer counts once, and that a colleague or the auditor will see it.
func (g *Gathering) flawOf(a *Answer) string {
	isPeer := func(party format.Address) bool { return g.members[a.Member] && g.members[party] && party != a.Member }
	switch {
	case !ascends(a.Positions, func(p, q Position) int { return strings.Compare(p.Asset, q.Asset) }):
		return "it repeats an asset"
	case !ascends(a.Counts, func(m, n Count) int { return m.Party.Compare(n.Party) }):
		return "it repeats a count"
	}
	for _, p := range a.Positions {
		switch {
		case !ascends(p.Nets, func(m, n Net) int { return m.Party.Compare(n.Party) }) || !ascends(p.Lines, compareLines):
			return "it repeats a party"
		case slices.ContainsFunc(p.Nets, func(n Net) bool { return !isPeer(n.Party) }):
			return "it hides money from a party that cannot confirm it"
		case p.Owed.Sign() < 0:
			return "it owes wallets less than nothing"
		}
		for _, l := range p.Lines {
			listed := g.call.Account.Index(l.Party) >= 0
			_, measured := findLoss(g.call.Losses, side{a.Member, l.Party}, p.Asset)
			switch {
			case !l.Member && l.In.Sign() < 0:
				return "it has deposits of less than nothing"
			case l.Member && (l.Out.Sign() != 0 || l.Party == a.Member || isPeer(l.Party) && !measured || !listed && l.Party != format.Address{}):
				return "it has a line for a member that can have none"
			case l.Member && g.hasNotJoined(l.Party) && l.In.Sign() > 0:
				return "it has money from a member that had not joined"
			}
		}
	}
	return ""
}

func (g *Gathering) hasNotJoined(party format.Address) bool {
	return g.call.Account.Index(party) >= 0 && g.call.Leaf(party).Number == 0
}

func ascends[T any](list []T, compare func(a, b T) int) bool {
	for i := 1; i < len(list); i++ {
		if compare(list[i-1], list[i]) >= 0 {
			return false
		}
	}
	return true
}

// isBacked reports whether a position proves that its member has at least what it owes.
func (a *Answer) isBacked(p *Position) bool {
	plus, minus := []pedersen.Commitment{p.Opening, p.inTheClear().Commit()}, []pedersen.Commitment(nil)
	for _, n := range p.Nets {
		if isLower(a.Member, n.Party) {
			minus = append(minus, n.Commitment)
		} else {
			plus = append(plus, n.Commitment)
		}
	}
	spare, ok := pedersen.Sum(plus, minus)
	return ok && (p.Proof.Verify(a.context(p.Asset), spare) || len(a.Positions) > maxHidden && p.Proof.VerifyBit(a.context(p.Asset), spare))
}

// inOrder returns the answers in the order of the account's partitions.
func (g *Gathering) inOrder() (all []*checked) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, partition := range g.call.Account.Partitions {
		if c := g.answers[partition]; c != nil {
			all = append(all, c)
		}
	}
	return all
}
