package upgrade

import (
	"maps"
	"slices"
	"strings"

	"lukechampine.com/uint128"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/money/suspense"
)

// Earlier releases paid without some of the records that prove a return today:
//
//   - The first kept none. A conversion writes the tags, and how much each outsider may return.
//   - The next two kept no sum of their payouts, which an heir needs. A conversion adds them up.
//   - Those also recorded no debt to a key that the treasury lists. That money is in nobody's books, so it goes to suspense.
//
// They also dropped real returns, for want of the first release's records. Those go to suspense too.
//
// Only a state folder says whom a transition paid. Where it does not, a conversion records who may have been paid.

// A Transition is what a survey needs of one.
type Transition struct {
	Number uint64
	Pays   bool
	Listed int // how many partitions its version of the account has
	Edits  map[string][]byte
	// Outputs is needed only if IsEarlier, and empty if the state folder lacks them.
	Outputs []Output
	// Dropped has the returns that it consumed and did not credit. It is needed only if the survey PaidUntagged.
	Dropped []Return
	// Used reports whether it paid under an id.
	Used func(id string) bool
}

// IsEarlier reports whether the transition may have paid without all of today's records.
func (t *Transition) IsEarlier() bool {
	return t.Pays && !ledger.AddsUp(t.Edits[ledger.TagsKey(t.Number)])
}

// An Output is one note of a transition, as a state folder shows it.
type Output struct {
	Note   format.NoteID
	To     format.Address
	Asset  string
	Amount uint64
	Route  seal.Route
}

// A Survey takes in a desk's chain from its start, and then says how to convert it.
type Survey struct {
	Net     *format.Network
	Key     format.Key
	Account *format.Account
	// Newcomers lists the keys that the account lists, and that did not join it under an earlier release. None of them credits
	// an earlier payment, whether or not it has joined since. It is needed from the first transition that IsEarlier, and with Departed.
	Newcomers []format.Address
	Joined    []format.Address // those of them that have
	// Departed lists the desks that have left to this one. They may have done so unconverted.
	Departed []format.Address
	// Conversion is the transition that converted the chain. Only a Review needs it.
	Conversion Transition

	records  records
	open     map[string]payment        // by the key that is set once one has come back
	dropped  map[string]suspense.Entry // likewise
	carried  map[purse]bool            // has each payee of the first release, and whether its debt is carried over
	policy   ledger.Policy
	removed  *ledger.Removed
	allBanks []string // the unknownKey of each bank that an earlier release may have paid

	counted     []format.Address // those of Departed that an unfinished conversion has counted
	handedEarly []ledger.Edit    // the money.AllSettledRecord of those that handed over before the conversion

	handed, summed, accounted bool
}

type records map[string][]byte

func (r records) Get(key string) []byte        { return r[key] }
func (r records) Set(key string, value []byte) { r[key] = value }

// A payment is one that left too few records.
type payment struct {
	Output
	number uint64
	lacks  lack
}

type lack int

const (
	lacksAll lack = iota
	lacksTag      // and nothing else, since it went to a colleague
	lacksSum
	lacksDebt
)

// Add takes in the next transition.
func (s *Survey) Add(t Transition) {
	if s.records == nil {
		s.records, s.open, s.dropped, s.carried = records{}, map[string]payment{}, map[string]suspense.Entry{}, map[purse]bool{}
	}
	s.followEdits(t.Edits)
	s.followLeavers(t.Edits)
	s.followCarries(&t)
	for _, r := range t.Dropped {
		s.addDropped(r)
	}
	switch tags := t.Edits[ledger.TagsKey(t.Number)]; {
	case !t.IsEarlier():
	case tags == nil:
		s.addUntagged(t.Number, t.Outputs)
	default:
		s.addTagged(t, tags, t.Outputs)
	}
}

func (s *Survey) followEdits(edits map[string][]byte) {
	earlier := ledger.PayoutsOf(s.Key.Address()) + "\x01"
	for key := range edits {
		delete(s.open, key)
		delete(s.dropped, key)
		s.accounted = s.accounted || key == accountedKey
		s.handed = s.handed || strings.HasPrefix(key, ledger.HandedPrefix)
		s.summed = s.summed || strings.HasPrefix(key, earlier)
	}
	value, stated := edits[ledger.PolicyKey]
	if !stated {
		return
	}
	var next ledger.Policy
	if codec.Decode(value, &next) == nil {
		s.removed = s.removed.After(&s.policy, &next)
	} else { // a recovery deletes it, and nothing of a thief's may outlast that
		s.removed = nil
	}
	s.policy = next
}

// PaidUntagged reports whether a desk has made a payment of the first release that its folders show.
func (s *Survey) PaidUntagged() bool { return len(s.carried) > 0 }

// followCarries notes the debts that were carried over before the account listed their wallets.
func (s *Survey) followCarries(t *Transition) {
	for _, payee := range s.Newcomers {
		for key := range t.Edits {
			if asset, owed := strings.CutPrefix(key, ledger.OwedKey(payee, "")); owed && t.Used(CarryID(nil, Debt{Wallet: payee, Asset: asset})) {
				s.carried[purse{payee, asset}] = true
			}
		}
	}
}

// addDropped keeps a return of a first release's payment, or of a later one whose debt such money may have used up.
func (s *Survey) addDropped(r Return) {
	key := ledger.ReturnedKey(r.Returns.Number, r.Returns.Index)
	p, open := s.open[key]
	untagged := open && p.lacks <= lacksTag && r.Route == (seal.Route{Returns: r.Returns}) &&
		p.Output == (Output{Note: r.Returns.Note, To: r.From, Asset: r.Asset, Amount: r.Amount})
	_, payee := s.carried[purse{r.From, r.Asset}]
	switch {
	case r.Returns.Partition != s.Key.Address():
	case untagged && p.lacks == lacksTag:
		s.dropped[key] = r.entry(suspense.Unrecorded)
	case untagged, r.Proved && payee:
		s.dropped[key] = r.entry(suspense.Uncovered)
	}
}

func (s *Survey) addUntagged(number uint64, outputs []Output) {
	if len(outputs) == 0 {
		s.paidUnknown(s.Key.Address(), number)
		return
	}
	tags := make([]byte, len(outputs)*ledger.TagBytes)
	for i, out := range outputs {
		if out.Amount == 0 {
			continue
		}
		tag := s.tagOf(out)
		copy(tags[i*ledger.TagBytes:], tag[:])
		lacks := lacksAll
		if s.Account.Index(out.To) >= 0 && !slices.Contains(s.Newcomers, out.To) {
			lacks = lacksTag
		}
		s.open[ledger.ReturnedKey(number, uint16(i))] = payment{out, number, lacks}
		s.carried[purse{out.To, out.Asset}] = false
	}
	s.records[ledger.TagsKey(number)] = tags
}

func (s *Survey) paidUnknown(desk format.Address, number uint64) {
	s.records[unknownKey(desk, format.Address{})] = suspense.EncodeSum(uint128.From64(number))
	s.records[anyUnknownKey] = suspense.EncodeSum(uint128.From64(1))
}

func (s *Survey) tagOf(out Output) ledger.Tag {
	return ledger.TagOf(s.Net, s.Key, out.Note, out.To, out.Asset, out.Amount, &out.Route)
}

func (s *Survey) addTagged(t Transition, tags []byte, outputs []Output) {
	for _, bank := range s.policy.Senders {
		key := unknownKey(s.Key.Address(), bank)
		if !slices.Contains(s.allBanks, key) {
			s.allBanks = append(s.allBanks, key)
		}
		if len(outputs) == 0 {
			s.records[key] = suspense.EncodeSum(uint128.From64(1))
		}
	}
	for _, payee := range s.Newcomers {
		if key := unknownKey(s.Key.Address(), payee); len(outputs) == 0 && s.open[key].number == 0 && s.Account.Index(payee) < t.Listed {
			s.open[key] = payment{Output{To: payee}, t.Number, lacksDebt}
		}
	}
	for i, out := range outputs[:min(len(outputs), len(tags)/ledger.TagBytes)] {
		tag, key := ledger.Tag(tags[i*ledger.TagBytes:]), ledger.ReturnedKey(t.Number, uint16(i))
		_, owed := t.Edits[ledger.OwedKey(out.To, out.Asset)]
		payout := out
		out.Route.Payout, payout.Route.Payout = false, true // a folder does not mark a payout, but its tag does
		if s.tagOf(payout) == tag {
			s.open[key] = payment{out, t.Number, lacksSum}
		} else if s.tagOf(out) == tag && !owed && slices.Contains(s.Newcomers, out.To) {
			s.open[key] = payment{out, t.Number, lacksDebt}
		}
	}
}

// A Plan converts a chain, in one transition or several. No note may be consumed before the last.
// A nil Plan is that of a chain which no earlier release has written.
type Plan struct {
	steps    [][]ledger.Edit // which can be made twice
	suspense []suspense.Entry
	dropped  []suspense.Entry
	begun    bool // the chain has a transition
	reviews  bool // it is converted already
	// Removed is all that the chain's policies have dropped, which earlier releases did not record.
	Removed *ledger.Removed
}

// stepBytes keeps a step small enough for operators that are short of space.
const stepBytes = 16 << 10

// Plan returns the plan for all that was added.
func (s *Survey) Plan() Plan {
	if s.records == nil {
		return Plan{}
	}
	plan, desk := Plan{Removed: s.removed, begun: true}, s.Key.Address()
	told := s.accounted || s.summed && s.handed // and a second sum would let a payout come back twice
	for _, key := range slices.Sorted(maps.Keys(s.open)) {
		switch p := s.open[key]; {
		case p.lacks == lacksTag:
		case p.lacks == lacksAll && (!slices.Contains(s.Newcomers, p.To) || s.carried[purse{p.To, p.Asset}]):
			suspense.Add(s.records, mayReturnKey(p.To, p.Asset), p.Amount)
		case p.lacks == lacksSum && !told:
			suspense.Add(s.records, earlierPayoutsKey(desk, p.To, p.Asset), p.Amount)
		case p.lacks != lacksSum && s.dropped[key].Count > 0: // it has come back, and there was no debt to lower
			back := s.dropped[key]
			back.Cause = suspense.Unrecorded
			s.dropped[key] = back
		case p.lacks != lacksSum:
			if s.accounted && s.handed { // the heir may have taken it back
				p.Asset, p.Amount = "", 0
			}
			plan.suspense = append(plan.suspense, suspense.Entry{Cause: suspense.NoDebt, Party: p.To, Asset: p.Asset, Amount: p.Amount, Count: 1, Desk: desk, Number: p.number, Note: p.Note})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(s.dropped)) {
		plan.dropped, s.records[key] = append(plan.dropped, s.dropped[key]), []byte{1}
	}
	for i := 0; told && i < len(s.allBanks); i++ {
		s.records[s.allBanks[i]] = suspense.EncodeSum(uint128.From64(1))
	}
	for _, departed := range s.Departed {
		s.paidUnknown(departed, 1)
		plan.suspense = append(plan.suspense, s.mayHavePaid(departed)...)
	}
	for _, record := range s.handedEarly {
		s.records[record.Key] = record.Value
	}
	plan.suspense = slices.DeleteFunc(plan.suspense, s.isRuledOut)
	for _, e := range plan.suspense { // such money can use up a newer debt, whose payment may then come back
		suspense.Add(s.records, mayReturnKey(e.Party, e.Asset), max(e.Amount, 1))
	}
	size := stepBytes
	for _, key := range slices.Sorted(maps.Keys(s.records)) {
		if size >= stepBytes {
			plan.steps, size = append(plan.steps, nil), 0
		}
		last := &plan.steps[len(plan.steps)-1]
		*last, size = append(*last, ledger.Edit{Key: key, Value: s.records[key]}), size+len(key)+len(s.records[key])
	}
	return plan
}

// isRuledOut reports an entry with no amount that no payment can explain. Earlier releases had no tellers, and no newcomer has run one.
func (s *Survey) isRuledOut(e suspense.Entry) bool {
	listedLate := slices.ContainsFunc(s.Account.Partitions[:s.Account.Index(e.Party)+1], s.Account.IsTeller)
	return e.Amount == 0 && (s.Account.IsTeller(e.Party) || slices.Contains(s.Joined, e.Party) && (listedLate || slices.Contains(s.Newcomers, e.Desk)))
}

// Steps returns how many transitions the plan takes.
func (p *Plan) Steps() int {
	if p == nil {
		return 1
	}
	return max(len(p.steps), 1)
}

// Idle reports a plan that records nothing about money.
func (p *Plan) Idle() bool { return len(p.steps)+len(p.suspense) == 0 }

// Make makes one step, counted from 0, and reports whether that was the last. The last sets the version.
func (p *Plan) Make(b suspense.Books, step int) (last bool) {
	if p == nil {
		p = new(Plan)
	}
	if step < len(p.steps) {
		for _, edit := range p.steps[step] {
			b.Set(edit.Key, edit.Value)
		}
	}
	if step < p.Steps()-1 {
		return false
	}
	for _, entry := range p.suspense {
		if entry.ID != "" { // a review takes its dismissal back
			b.Set(suspense.SettledKey(entry.ID), nil)
		} else if p.reviews { // as a conversion's steps do
			suspense.Add(b, mayReturnKey(entry.Party, entry.Asset), max(entry.Amount, 1))
		}
		suspense.Enter(b, entry)
	}
	for _, entry := range p.dropped {
		suspendDropped(b, entry)
	}
	if p.begun {
		b.Set(UnsweptKey, []byte{1})
	}
	b.Set(VersionKey, suspense.EncodeSum(uint128.From64(version)))
	b.Set(ReviewedKey, reviewed)
	return true
}

// IsMade reports whether a register with these records under VersionKey and ReviewedKey has had the plan.
func (p *Plan) IsMade(version, review []byte) bool {
	if p != nil && p.reviews {
		return IsReviewed(review)
	}
	return version != nil
}
