package books

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/books/pedersen"
	"noterelay.example/noterelay/internal/format"
)

// A Verdict is what the answers to a call come to. Books that it calls closed are sound if it has no faults.
type Verdict struct {
	Time    time.Time      `json:"time"`
	Auditor format.Address `json:"auditor"`
	Account format.Hash    `json:"account"`
	Root    format.Hash    `json:"root"`
	Height  uint64         `json:"height"`
	Desks   int            `json:"desks"`
	Tellers int            `json:"tellers"`

	Totals []Total `json:"totals"` // by asset, once it waits for nobody
	Faults []Fault `json:"faults"`
	Waits  []Wait  `json:"waits_for"`
	// Doubts has what no answer can confirm or refute, since a desk has left with no last one, or a member has yet to give its own.
	// Unless there is a fault too, the books stay open until the auditor accepts the openings.
	Doubts []Doubt `json:"cannot_tell,omitempty"`
	// Abandoned has the desks that have left with no last answer. Their deposits and payouts are in no total.
	Abandoned []format.Address `json:"abandoned,omitempty"`
	// Accepted has the members whose new opening positions this close takes on trust.
	Accepted []format.Address `json:"accepted_openings,omitempty"`
	// Losses are written off.
	Losses []Loss `json:"losses,omitempty"`
	// Missing has what it waits for, which is late or lost. An amount is 0 until the call measures it.
	Missing []Loss `json:"missing,omitempty"`
	// Short has what the totals lack of the expected ones, if a recovery may have lost that on its way to or from a bank.
	Short []Loss `json:"short,omitempty"`

	// Accepts has the Losses for the next close's call.
	Accepts []Loss `json:"-"`
	// Unopened has the assets that the call should have named as Opened. It takes a new call.
	Unopened []string `json:"-"`
	// Fixed is what the next close must hold the members to.
	Fixed []Fixed `json:"-"`
}

// A Fault is a finding against some members.
type Fault struct {
	Kind    FaultKind        `json:"kind"`
	Members []format.Address `json:"members"`
	Asset   string           `json:"asset,omitempty"`
	Text    string           `json:"text"`
}

// A FaultKind says what is wrong.
type FaultKind string

// The kinds of fault.
const (
	Overdrawn  FaultKind = "overdrawn"  // it paid what it did not have
	NoBank     FaultKind = "no_bank"    // it credited a sender that is no bank
	Disputed   FaultKind = "disputed"   // two members disagree on what has passed between them
	Reopened   FaultKind = "reopened"   // its opening position has changed
	Malformed  FaultKind = "malformed"  // no true program gives such an answer
	Unexpected FaultKind = "unexpected" // the total is not the one that was expected
)

// A Doubt is money that only its members' word stands behind.
type Doubt struct {
	Members []format.Address `json:"members"`
	Text    string           `json:"text"`
}

// A Wait is a member whose answer is lacking.
type Wait struct {
	Member format.Address `json:"member"`
	Teller bool           `json:"teller,omitempty"`
	Why    string         `json:"why"`
	// Again says that it has answered too early.
	Again bool `json:"-"`
}

// IsAnswered reports whether the verdict needs no more answers.
func (v *Verdict) IsAnswered() bool { return len(v.Waits)+len(v.Unopened) == 0 }

// IsHeard reports whether each member has answered, though some may have to again.
func (v *Verdict) IsHeard() bool {
	return !slices.ContainsFunc(v.Waits, func(w Wait) bool { return !w.Again })
}

// IsClosed reports whether the verdict is final: the books are sound, or they are wrong.
func (v *Verdict) IsClosed() bool { return v.IsAnswered() && (len(v.Doubts) == 0 || len(v.Faults) > 0) }

// Expect adds a fault for each total that is not the given one, in its shortest digits. Any other asset must total 0.
// What is written off counts too, since the banks still have it. Or it would cover a made-up deposit of its size.
func (v *Verdict) Expect(totals map[string]string) {
	if len(totals) == 0 || !v.IsClosed() {
		return
	}
	found := map[string]Total{}
	for asset := range totals {
		found[asset] = Total{}
	}
	for _, t := range v.Totals {
		found[t.Asset] = t
	}
	for _, asset := range slices.Sorted(maps.Keys(found)) {
		want, named := totals[asset]
		if !named {
			want = "0"
		}
		t := found[asset]
		got := t.Total.plus(t.Lost).String()
		if got == want {
			continue
		}
		if t.Lost.Sign() != 0 {
			got += " with the " + t.Lost.String() + " that are written off"
		}
		v.fault(Unexpected, asset, nil, "the total of %s is %s, and %s was expected", asset, got, want)
	}
}

func (v *Verdict) fault(kind FaultKind, asset string, members []format.Address, text string, args ...any) {
	v.Faults = append(v.Faults, Fault{kind, append([]format.Address{}, members...), asset, fmt.Sprintf(text, args...)})
}

// A judging is a verdict in the making.
type judging struct {
	*Gathering
	*Verdict
	sound  []*Answer
	counts map[side]Count
}

// Verdict judges the answers so far.
func (g *Gathering) Verdict() *Verdict {
	k := g.call
	j := &judging{Gathering: g, Verdict: &Verdict{
		Time: time.UnixMilli(int64(k.Time)).UTC(), Auditor: k.Auditor, Account: k.Root.Account, Root: k.Root.Tree(g.net).Root(), Height: k.Root.Height(),
		Totals: []Total{}, Faults: []Fault{}, Waits: []Wait{}, Accepts: slices.Clone(k.Losses),
	}}
	answers := g.inOrder()
	for _, c := range answers {
		j.judgeAlone(c)
	}
	for _, partition := range k.Account.Partitions {
		j.count(partition, slices.ContainsFunc(answers, func(c *checked) bool { return c.Member == partition }))
	}
	j.matchNets()
	j.matchLines()
	j.Accepts = slices.DeleteFunc(j.Accepts, func(l Loss) bool { return l.Amount.IsZero() })
	j.findUnopened()
	j.judgeSenders()
	if j.IsAnswered() {
		j.judgeOpenings()
		j.total()
	}
	return j.Verdict
}

func (j *judging) name(member format.Address) string {
	if j.call.Account.IsTeller(member) {
		return "teller " + member.String()
	}
	return "desk " + member.String()
}

func (j *judging) judgeAlone(c *checked) {
	who := []format.Address{c.Member}
	if c.flaw != "" {
		j.fault(Malformed, "", who, "%s gave a false answer: %s", j.name(c.Member), c.flaw)
		return
	}
	j.sound = append(j.sound, c.Answer)
	for _, asset := range c.unbacked {
		j.fault(Overdrawn, asset, who, "%s has paid %s that it did not have", j.name(c.Member), asset)
	}
}

func (j *judging) count(partition format.Address, answered bool) {
	switch {
	case j.call.Account.HasLeft(partition) && !answered:
		j.Abandoned = append(j.Abandoned, partition)
		return
	case !j.members[partition]:
		return
	case j.call.Account.IsTeller(partition):
		j.Tellers++
	default:
		j.Desks++
	}
	if !answered {
		j.wait(partition, false, "it has not answered")
	}
}

func (j *judging) wait(member format.Address, again bool, why string) {
	if !slices.ContainsFunc(j.Waits, func(w Wait) bool { return w.Member == member }) {
		j.Waits = append(j.Waits, Wait{member, j.call.Account.IsTeller(member), why, again})
	}
}

// A side is one member's word about another.
type side struct{ member, party format.Address }

func (s side) other() side { return side{s.party, s.member} }

func (j *judging) dispute(s side, asset, about string) {
	j.fault(Disputed, asset, []format.Address{s.member, s.party}, "%s and %s disagree on %s, so the books of one are false", j.name(s.member), j.name(s.party), about)
}

// matchNets checks that the hidden flows cancel, pair by pair.
func (j *judging) matchNets() {
	counts, nets := map[side]Count{}, map[side]map[string]pedersen.Commitment{}
	j.counts = counts
	for _, a := range j.sound {
		for _, n := range a.Counts {
			counts[side{a.Member, n.Party}] = n
		}
		for _, p := range a.Positions {
			for _, n := range p.Nets {
				set(nets, side{a.Member, n.Party}, p.Asset, n.Commitment)
			}
		}
	}
	for s := range j.pairs {
		ours, theirs := counts[s], counts[s.other()]
		switch {
		case !j.members[s.member] || !j.members[s.party]:
		case ours.Got > theirs.Paid || theirs.Got > ours.Paid:
			j.dispute(s, "", "how often one has paid the other")
		case j.call.measures(s) && maps.Equal(nets[s], nets[s.other()]): // their lines have the rest
		case j.awaitNotes(s):
			j.missUnmeasured(s, nets[s], nets[s.other()])
		case !maps.Equal(nets[s], nets[s.other()]):
			j.dispute(s, "", "how much has passed between them")
		}
	}
}

// awaitNotes waits for each of two members that has got fewer notes than the other paid, and reports whether either has.
func (j *judging) awaitNotes(s side) (waits bool) {
	for _, s := range []side{s, s.other()} {
		if j.counts[s].Got < j.counts[s.other()].Paid {
			j.wait(s.member, true, "it has not received all that "+j.name(s.party)+" says it paid")
			waits = true
		}
	}
	return waits
}

// matchLines does the same for the desks that left a last answer, and for the losses that the call measures.
func (j *judging) matchLines() {
	gains := map[side]map[string]Amount{} // of both together
	for e := range j.lines {
		if s := (side{e.member, e.Party}); e.Member {
			set(gains, s, e.asset, gains[s][e.asset].plus(e.In))
			gains[s.other()] = gains[s]
		}
	}
	for s := range j.pairs {
		if !j.members[s.member] && j.members[s.party] {
			s = s.other()
		}
		for _, asset := range slices.Sorted(maps.Keys(gains[s])) {
			switch lost := (Amount{}).minus(gains[s][asset]); {
			case j.writesOff(s, asset, lost), lost.Sign() == 0:
			case lost.Sign() > 0 && j.members[s.member] && !j.members[s.party]:
				j.wait(s.member, true, "money is still on its way to it from "+j.name(s.party)+", which has left")
				j.Missing = append(j.Missing, s.loss(asset, lost))
			case lost.Sign() > 0 && j.awaitNotes(s):
				j.Missing = append(j.Missing, s.loss(asset, lost))
			default:
				j.dispute(s, asset, "how much "+asset+" has passed between them")
			}
		}
	}
}

// pairs yields each two members that have answered, once.
func (j *judging) pairs(yield func(side) bool) {
	for i, a := range j.sound {
		for _, b := range j.sound[i+1:] {
			if !yield(side{a.Member, b.Member}) {
				return
			}
		}
	}
}

// An entry is a line, with its place.
type entry struct {
	member format.Address
	asset  string
	Line
}

func (j *judging) lines(yield func(entry) bool) {
	for _, a := range j.sound {
		for _, p := range a.Positions {
			for _, l := range p.Lines {
				if !l.Member && !j.members[a.Member] && j.call.hasJoined(l.Party) { // as a last answer could not know
					if !yield(entry{a.Member, p.Asset, Line{Party: l.Party, Member: true, In: Amount{}.minus(l.Out)}}) {
						return
					}
					l.Out = Amount{}
				}
				if !yield(entry{a.Member, p.Asset, l}) {
					return
				}
			}
		}
	}
}

func set[K, L comparable, V any](m map[K]map[L]V, outer K, inner L, value V) {
	if m[outer] == nil {
		m[outer] = map[L]V{}
	}
	m[outer][inner] = value
}
