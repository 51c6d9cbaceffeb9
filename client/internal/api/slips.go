package api

import (
	"math"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A Kind says what a note is. Expect more kinds than these.
type Kind uint8

// The kinds of note.
const (
	KindPlain    Kind = iota // a deposit or a message by a direct note, an output of an earlier release, or a note that cannot be opened
	KindTransfer             // a payment or a message from a chain
	KindReturn               // a payment that comes back
	KindAdvice               // from a teller to a wallet
	KindOrder                // from a wallet to its teller
	KindInquiry              // likewise, for the balance
	KindRecall               // it asks for an unclaimed payment back
	KindDenial               // the answer to a recall that moved nothing
	KindDeclined             // it says that a direct note was not credited
	KindSweep                // a desk's debts to wallets, on their way to a teller
	KindEstate               // what a desk that leaves hands to its heir
	KindQuestion             // it asks a teller whether a payment is unclaimed
	KindControl              // it has a teller set a wallet's Controls
	KindOffer                // it has a teller reserve an amount, and sell it
	KindTake                 // it buys from an offer. If a desk's is refused, that comes back as a KindReturn.
	KindList                 // a desk's prices, for a teller
	KindCancel               // it ends a wallet's offer
	KindLook                 // it asks a teller for a maker's offers
	KindOffers               // the answer to a look or a cancel
	KindFill                 // what a desk gets by a trade. Its Ref is that of the desk's own offer or take, and its Payer the other party.
	KindRelease              // what was left of a desk's offer at one teller, or of its take, and the Reason
	KindReport               // the answer to a control with a staff key
	KindMandate              // a wallet's slip that names its recovery key

	KindDeposit    // money that a bank brings in from its chain
	KindSettlement // a bank's word that it has paid a payout outside
)

// Silent reports a teller's answer that tells of no movement. It matters only to the call that asked.
func (n *Incoming) Silent() bool {
	return n.Kind == KindDenial || n.Kind == KindOffers || n.Advice != nil && !MovesMoney(n)
}

// NoteIDOf returns what stands for a payment in place of a note's id, where several notes carry it.
func NoteIDOf(ref slip.Ref) (id format.NoteID) {
	copy(id[:], ref[:])
	return id
}

const memoEstate = "the books of a desk that leaves"

// IncomingOf returns what an opened note says to key, but for an enclosure. It may run on any goroutine.
func IncomingOf(net *format.Network, key format.Key, sealed *format.Note, opened *money.Note) Incoming {
	note := Incoming{ID: opened.ID, From: opened.From, Stamp: opened.Stamp, inner: Booking{Opened: opened}}
	switch {
	case opened.Stamp.IsBounce():
		note.describeBounce(sealed)
	case opened.Plain != nil:
		note.describePlain(opened.Plain)
	case opened.Slip != nil:
		Describe(&note, opened.Slip, key.Wallet())
		note.vetAdvice(net, key)
	default:
		note.Discarded = slip.Unreadable.String()
	}
	return note
}

func (n *Incoming) describePlain(plain *seal.Content) {
	n.Asset, n.Amount, n.Memo, n.Route = plain.Asset, plain.Amount, plain.Memo, plain.Route
	n.MemoUnproved = n.For != nil && n.Returns == nil && len(n.Memo) > 0
	if n.Debts {
		n.Memo = []byte(memoEstate)
	}
}

// Describe fills in what a slip from n.From says to its recipient, but for an enclosure.
func Describe(n *Incoming, s slip.Slip, to format.Address) {
	switch s := s.(type) {
	case *slip.Transfer:
		n.describePayment(KindTransfer, s.Payment, n.From)
		n.Memo, n.MemoUnproved = s.Memo, n.For != nil && len(s.Memo) > 0
	case *slip.Deposit:
		n.Kind, n.Ref, n.Payee, n.Asset, n.Amount, n.Memo = KindDeposit, s.Ref, s.Payee, s.Asset, s.Amount, s.Memo
	case *slip.Settlement:
		n.Kind, n.Ref, n.Payee, n.Asset, n.Amount = KindSettlement, s.Ref, s.Payee, s.Asset, s.Amount
		n.Discarded = reasonSaysSettled
	case *slip.Allowance:
		n.Kind, n.Ref = KindControl, s.Ref
	case *slip.Return:
		if s.Trade.Filled() || s.Trade.Releases() {
			n.describeLeg(s)
			return
		}
		n.Trade = s.Trade
		n.describePayment(KindReturn, s.Payment, s.By)
		n.Returns = &seal.Origin{Partition: s.By, Note: NoteIDOf(s.Ref)}
		n.describeWhy(s.Why)
	case *slip.Advice:
		n.describeAdvice(s, to)
	case *slip.Order:
		n.describePayment(KindOrder, s.Payment(n.From), n.From)
	case slip.Deal:
		n.describeDeal(s, to)
	case *slip.List:
		n.Kind = KindList
	case *slip.Cancel:
		n.Kind, n.Ref = KindCancel, s.Ref
	case *slip.Look:
		n.Kind, n.Ref = KindLook, s.Ref
	case *slip.Offers:
		n.Kind, n.Ref = KindOffers, s.Ref
	case *slip.Inquiry:
		n.Kind, n.Ref = KindInquiry, s.Ref
	case *slip.Recall:
		n.Kind, n.Ref, n.Payee = KindRecall, s.Ref, s.Payee
	case *slip.Control:
		n.Kind, n.Ref = KindControl, s.Ref
	case *slip.StaffControl:
		n.Kind, n.Ref = KindControl, s.Ref
	case *slip.Report:
		n.Kind, n.Ref = KindReport, s.Ref
	case *slip.Check:
		n.Kind, n.Ref = KindInquiry, s.Ref
	case *slip.Mandate:
		n.Kind = KindMandate
	case *slip.Question:
		n.Kind, n.Ref, n.Payee = KindQuestion, s.Ref, s.Payee
	case *slip.Denial:
		n.Kind, n.Ref, n.Payee, n.Reason, n.Discarded = KindDenial, s.Ref, s.Payee, s.Reason, s.Reason.String()
	case *slip.Declined:
		n.Kind, n.Asset, n.Amount, n.Returns = KindDeclined, s.Asset, s.Amount, &seal.Origin{Partition: to, Note: s.Note}
		if StandsIn(s.Note) {
			n.Ref = slip.Ref(s.Note[:])
		}
		n.describeWhy(s.Why)
	case *slip.Sweep:
		n.Kind = KindSweep
	case *slip.Estate:
		n.Kind, n.Debts, n.Memo = KindEstate, true, []byte(memoEstate)
	}
}

// describePayment is for a payment that the key by has sent, perhaps in another's name.
func (n *Incoming) describePayment(kind Kind, p slip.Payment, by format.Address) {
	n.Kind, n.Ref, n.Payee, n.Asset, n.Amount = kind, p.Ref, p.Payee, p.Asset, p.Amount
	if p.Payer != by {
		n.For = &seal.Origin{Partition: p.Payer, Note: NoteIDOf(p.Ref)}
	}
}

func (n *Incoming) describeWhy(why slip.Why) { n.Reason, n.Memo = why.Reason, []byte(WordsOf(why)) }

func (n *Incoming) describeAdvice(a *slip.Advice, wallet format.Address) {
	p := a.Payment(wallet)
	if a.Event == slip.Swept {
		p.Payer, p.Payee = a.Party, wallet
	}
	if a.Amount.Hi > 0 {
		p.Amount = math.MaxUint64
	}
	n.describePayment(KindAdvice, p, wallet)
	n.Trade = a.Trade
	switch n.Reason = a.Reason; a.Event {
	case slip.Released:
	case slip.Credited, slip.Swept, slip.Sold:
		n.For = &seal.Origin{Partition: p.Payer, Note: NoteIDOf(p.Ref)} // even if the wallet has paid itself
		if a.Words != "" {
			n.Memo, n.MemoUnproved = []byte(a.Words), true
		}
	case slip.Returned:
		n.Returns = &seal.Origin{Partition: wallet, Note: NoteIDOf(a.Ref)}
		n.describeWhy(a.Why)
	default:
		n.Discarded = ReasonAdvice
	}
}

// vetAdvice believes an advice only from the wallet's home, in a treasury that it trusts.
func (n *Incoming) vetAdvice(net *format.Network, key format.Key) {
	advice, is := n.inner.Opened.Slip.(*slip.Advice)
	if !is {
		return
	}
	n.Advice = new(*advice)
	n.Advice.Enclosure = nil
	if facts := money.ForKey(key, TrustedTellers(net)); !facts.Believes(n.Stamp, advice) {
		if facts.MayBeOwn(advice) && ByDesk(n) && !slices.Contains(net.Trusted, n.Stamp.Account) {
			n.inner.Unvetted = new(*n)
		}
		n.Advice, n.Trade, n.Route, n.Memo, n.MemoUnproved, n.Discarded = nil, nil, seal.Route{}, nil, false, slip.Untrusted.String()
	}
}

// openMemos opens the enclosures that are for the key, or from it. One that does not open loses only the memo.
func (o *NoteOpener) openMemos(notes []Incoming) {
	var enclosed []seal.Enclosed
	var holders []*Incoming
	self := o.key.Wallet()
	for i := range notes {
		note := Claimed(&notes[i])
		switch s := note.inner.Opened.Slip.(type) {
		case *slip.Transfer:
			if s.Payee == self {
				enclosed, holders = append(enclosed, seal.Enclosed{Payment: s.Payment, Enclosure: s.Enclosure}), append(holders, note)
			}
		case *slip.Advice:
			if note.Advice != nil && s.Event == slip.Credited {
				enclosed, holders = append(enclosed, seal.Enclosed{Payment: s.Payment(self), Enclosure: s.Enclosure}), append(holders, note)
			} else if note.Advice != nil {
				memo, _ := o.Sealer.OpenOwnEnclosure(s.Payment(self), s.Enclosure)
				note.prove(memo)
			}
		}
	}
	for i, memo := range o.Opener.OpenEnclosures(enclosed) {
		holders[i].prove(memo)
	}
}

// prove gives a note the memo of its enclosure, if that had one.
func (n *Incoming) prove(memo []byte) {
	if memo != nil {
		n.Memo, n.MemoUnproved, n.inner.Opened.Enclosed = memo, false, memo
	}
}

// TrustedTellers returns the treasuries that a lone key trusts, each with its tellers. The caller must not change it.
func TrustedTellers(net *format.Network) map[format.Hash][]format.Address {
	if listsJustTrusted(net) {
		return net.Tellers
	}
	trusted := make(map[format.Hash][]format.Address, len(net.Trusted))
	for _, id := range net.Trusted {
		trusted[id] = net.Tellers[id]
	}
	return trusted
}

func listsJustTrusted(net *format.Network) bool {
	for id := range net.Tellers {
		if !slices.Contains(net.Trusted, id) {
			return false
		}
	}
	return !slices.ContainsFunc(net.Trusted, func(id format.Hash) bool { return net.Tellers[id] == nil })
}
