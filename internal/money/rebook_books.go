package money

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// A sweep or an estate moves records, which no amount in a row could tell of. So its recipient's chain keeps the slip.
// If a recovery loses the transition that sent it, the sender takes those records out of its books again.

const (
	parcelPrefix    = ReconciledKey + "b" // the Parcels of one transition. A later one writes over them, so only the chain has them all.
	sentAheadPrefix = ReconciledKey + "o" // a ledger.Sum for each record that had less than a rebooked Parcel took from it
)

// UnheardPrefix has a record for each party that a member has given up on: the transition after which it must list
// what it has.
const UnheardPrefix = ReconciledKey + "u"

// A Parcel is a sweep or an estate, as its recipient got it. It has none of an estate's keys.
type Parcel struct {
	From   format.Address
	Number uint64 // of the transition that sent it
	Index  uint16
	Note   format.NoteID
	Slip   slip.Slip
}

// Code implements codec.Value.
func (p *Parcel) Code(c *codec.Coder) {
	p.From.Code(c)
	codec.Uint(c, &p.Number)
	codec.Uint(c, &p.Index)
	p.Note.Code(c)
	content := slip.Any{Slip: p.Slip}
	content.Code(c)
	switch content.Slip.(type) {
	case *slip.Sweep, *slip.Estate:
		p.Slip = content.Slip
	default:
		c.Fail(errors.New("a parcel holds no sweep and no estate"))
	}
}

// MarshalText returns the parcel's bytes in base 64.
func (p *Parcel) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, codec.Encode(p)), nil
}

// UnmarshalText undoes MarshalText.
func (p *Parcel) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return codec.Decode(data, p)
}

// Ref names the parcel among the survivors.
func (p *Parcel) Ref() slip.Ref { return slip.Ref(p.Note[:]) }

// Holdings returns the money in a parcel, by its owners.
func (p *Parcel) Holdings() []slip.Holding {
	estate, is := p.Slip.(*slip.Estate)
	if !is {
		return p.Slip.(*slip.Sweep).Debts
	}
	all := slices.Concat(estate.Debts, estate.Suspense)
	for _, b := range estate.Balances {
		all = append(all, slip.Holding{Owner: slip.WalletOf(p.From), Asset: b.Asset, Amount: ledger.Sum(b.Amount)})
	}
	return all
}

// ParcelOf returns nil for any other note.
func ParcelOf(note *Note) *Parcel {
	content := note.Slip
	if estate, is := content.(*slip.Estate); is {
		bare := *estate
		bare.Keys, content = nil, &bare
	} else if _, is := content.(*slip.Sweep); !is {
		return nil
	}
	if note.Stamp == nil || note.Bounce != nil {
		return nil
	}
	return &Parcel{note.Stamp.Partition, note.Stamp.Number, note.Stamp.Index, note.ID, content}
}

// ParcelIn returns the parcel that an edit keeps, or nil.
func ParcelIn(key string, value []byte) *Parcel {
	if !strings.HasPrefix(key, parcelPrefix) {
		return nil
	}
	if p := new(Parcel); codec.Decode(value, p) == nil {
		return p
	}
	return nil
}

func (d *Draft) keepParcel(note *Note) {
	if p := ParcelOf(note); p != nil && d.facts.isColleague(note.Stamp) {
		d.put(string(binary.AppendUvarint([]byte(parcelPrefix), d.parcels)), p)
		d.parcels++
	}
}

// RebookParcel is Rebook for a parcel that a colleague has.
func (d *Draft) RebookParcel(p *Parcel, holder format.Address) Verdict {
	return d.step(paymentRoom, func() Verdict {
		key := survivorKey(p.Ref(), false)
		switch {
		case p.From != d.facts.Self || !d.facts.inRoster(holder) || d.facts.isTeller():
			return because(Refused, slip.Misrouted)
		case d.get(key) != nil:
			return Verdict{}
		}
		d.put(key, &rebooked{payee: holder})
		d.markRebooked()
		d.flowsOf(p.Slip, ToMember, holder, 0)
		switch s := p.Slip.(type) {
		case *slip.Sweep:
			d.takeDebts(s.Debts)
			sent, _ := load[sweeps](d, sweepKey(holder))
			d.put(sweepKey(holder), &sweeps{sent.count + 1, max(sent.total, s.Total)})
		case *slip.Estate:
			if s.Version == 0 { // a bequest is only a copy
				d.takeEstate(s)
			}
		}
		return Verdict{Outcome: Paid}
	})
}

func (d *Draft) takeDebts(debts []slip.Holding) {
	for _, debt := range debts {
		d.takeSent(debtKey(debt.Owner, debt.Asset), amount(debt.Amount))
	}
}

func (d *Draft) takeEstate(estate *slip.Estate) {
	for _, b := range estate.Balances {
		d.add(arrearsKey(slip.WalletOf(d.facts.Self), b.Asset), b.Amount)
		d.collectOwn(b.Asset)
	}
	d.takeDebts(estate.Debts)
	for _, held := range estate.Suspense {
		d.takeSent(SuspenseKey(held.Owner, held.Asset), amount(held.Amount))
	}
	for _, paid := range estate.Payouts {
		d.takeSent(ledger.PaidOutPrefix+paid.Key, amount(paid.Sum))
	}
	for _, record := range estate.Records {
		if strings.HasPrefix(record.Key, DisputedTable) {
			d.set(record.Key, nil)
		}
	}
}

func sentAheadKey(key string) string {
	digest := sha256.Sum256([]byte(key)) // since a longer key may not fit
	return sentAheadPrefix + string(digest[:16])
}

// takeSent takes a sum out of a record. What that lacks was added by a lost transition, and is taken when it comes again.
func (d *Draft) takeSent(key string, sum amount) {
	d.add(sentAheadKey(key), sum)
	d.dropSent(key)
}

// dropSent takes out of a record what a rebooked parcel has sent ahead of it.
func (d *Draft) dropSent(key string) {
	if d.facts.Account == nil || !d.hasRebooked() || strings.HasPrefix(key, ReconciledKey) {
		return
	}
	ahead := sentAheadKey(key)
	if owed := d.sum(ahead); !owed.IsZero() {
		sum := lesser(owed, d.sum(key))
		d.take(ahead, sum)
		d.take(key, sum)
	}
}

// UnheardKey is in the register while a colleague has not listed what it has of this member's lost transitions.
func UnheardKey(colleague format.Address) string { return UnheardPrefix + string(colleague[:]) }

// GiveUpOn records such a colleague, or a teller's bank. A colleague may have a parcel, so none is sent until it is
// heard, or has left. For what a teller holds back, see mayHaveSold and mayHavePaid.
func (d *Draft) GiveUpOn(colleague format.Address, after uint64) {
	if key := UnheardKey(colleague); d.get(key) == nil {
		d.set(key, binary.AppendUvarint(nil, after))
		d.markRebooked()
	}
}

// IsHeard reports whether a listing that begins after a transition ends the record under an UnheardKey.
func IsHeard(record []byte, after uint64) bool {
	due, size := binary.Uvarint(record)
	return record != nil && (size <= 0 || after <= due)
}

// Unheard returns a colleague for which parcels wait, or nil.
func Unheard(account *format.Account, get func(key string) []byte) *format.Address {
	for _, colleague := range account.Partitions {
		if !account.HasLeft(colleague) && get(UnheardKey(colleague)) != nil {
			return &colleague
		}
	}
	return nil
}

func (d *Draft) awaitsRows() bool {
	return d.facts.Account != nil && d.hasRebooked() && Unheard(d.facts.Account, d.get) != nil
}

// IsUnheard reports a party that a member has given up on, and that is still a colleague or a bank.
func IsUnheard(account *format.Account, get func(key string) []byte, party format.Address) bool {
	stays := account.Index(party) >= 0 && !account.HasLeft(party) || account.IsBank(party)
	return stays && get(UnheardKey(party)) != nil
}

func (d *Draft) isUnheard(party format.Address) bool {
	return d.hasRebooked() && IsUnheard(d.facts.Account, d.get, party)
}

// awaitRows has a note from before the recovery wait while a party is unheard, and reports whether it does.
func (d *Draft) awaitRows(party format.Address) bool {
	waits := d.isUnheard(party) && MayBeLost(d.noteTime, d.reconciled().Mark)
	if waits {
		d.ask(Need{Question: RowsIn, Desk: party})
	}
	return waits
}

// mayHavePaid reports an order whose transfer an unheard party may have, so that it gets no verdict. An Undated one
// always may. A note from before the recovery waits, since that party's rows may not name the payer. A later one is
// dropped, or repeats could fill the mailbox.
func (d *Draft) mayHavePaid(o *slip.Order) bool {
	f, party := d.facts, o.Payee
	if !d.hasRebooked() || !MayBeLost(o.Ref.Time(), d.reconciled().Mark) {
		return false
	}
	if !f.inRoster(party) && !f.Account.IsBank(party) {
		party = f.homeOf(party)
	}
	return d.awaitRows(party) || d.isUnheard(party)
}
