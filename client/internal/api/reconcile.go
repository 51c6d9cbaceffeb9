package api

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// ErrUnreconciled stops a payer whose chain has not answered for the network's last recovery. Client.Reconcile ends that.
var ErrUnreconciled = errors.New("the network was recovered from old disks, " +
	"so this key pays nothing until 'noterelay reconcile' has run with it")

// A Survivor is a payment's note, a return, a sweep or an estate, as its recipient has it.
type Survivor struct {
	Number uint64         `json:"number"` // of the payer's transition
	Ref    slip.Ref       `json:"ref"`
	Asset  string         `json:"asset"`
	Amount uint64         `json:"amount,string"`
	Return bool           `json:"return"`
	To     format.Address `json:"to"` // the mailbox
	// A teller's chain keeps neither Payer nor Payee, and no chain keeps NoteID.
	Payer  format.Address `json:"payer,omitzero"`
	Payee  format.Address `json:"payee,omitzero"`
	NoteID format.NoteID  `json:"note_id,omitzero"`
	// Request says that a wallet paid it for a shop's request. Such a return has its Payer and its Payee.
	Request bool `json:"request,omitempty"`
	// Trade is set for an offer's share, a take, and a teller's return about one. Such a return has its Payer and its Payee.
	Trade *slip.Trade `json:"trade,omitempty"`
	// Parcel is a sweep or an estate. Its row has no Asset and no Amount.
	Parcel *money.Parcel `json:"parcel,omitempty"`
	// Paid is nil unless the payer's own state folder has the payment.
	Paid *Outgoing `json:"-"`
	// Kept says of a lone key's return that its chain has since credited that payment.
	Kept bool `json:"-"`
}

// ForRules returns a row as the rules take it.
func ForRules(row *Survivor) money.Survivor {
	payment := slip.Payment{Payer: row.Payer, Payee: row.Payee, Ref: row.Ref, Asset: row.Asset, Amount: row.Amount}
	return money.Survivor{
		Payment: payment, Mailbox: row.To, Return: row.Return, Trade: row.Trade, Kept: row.Kept, Request: row.Request,
	}
}

// A RowName tells a payer's survivors apart.
type RowName struct {
	ref      slip.Ref
	isReturn bool
}

// NameOf returns that of a row.
func NameOf(row *Survivor) RowName { return RowName{new(ForRules(row)).Name(), row.Return} }

// A Listing is what one key has of another's transitions, in its mailbox and its chain.
type Listing struct {
	By    format.Address `json:"by"`
	Of    format.Address `json:"of"`
	After uint64         `json:"after"` // it leaves out the transitions up to this one
	Mark  uint64         `json:"mark"`  // of the last recovery before it was made
	// Partial says that other money came too, by a note that an earlier release consumed.
	Partial bool       `json:"partial"`
	Rows    []Survivor `json:"rows"`
}

// CheckListings returns an ErrInvalid unless a payer can book all of these, after the recovery with this mark.
func CheckListings(all []Listing, payer format.Address, mark uint64) error {
	type note struct {
		by     format.Address
		number uint64
		name   RowName
	}
	first := map[note]*Survivor{}
	for _, l := range all {
		if err := l.check(payer, mark); err != nil {
			return err
		}
		for i := range l.Rows {
			row := &l.Rows[i]
			key := note{l.By, row.Number, NameOf(row)}
			if other := first[key]; other == nil {
				first[key] = row
			} else if other.Asset != row.Asset || other.Amount != row.Amount {
				return Invalid(fmt.Errorf("two rows of %v differ on the payment with the ref %v", l.By, row.Ref))
			}
		}
	}
	return nil
}

func (l *Listing) check(payer format.Address, mark uint64) error {
	switch {
	case l.Of != payer:
		return Invalid(fmt.Errorf("the rows of %v are about %v, and not about this key", l.By, l.Of))
	case l.Mark < mark:
		return Invalid(fmt.Errorf("the rows of %v are from before the last recovery: have it list them again", l.By))
	}
	for i := range l.Rows {
		if err := l.checkRow(&l.Rows[i]); err != nil {
			return Invalid(fmt.Errorf("row %d of %v: %w", i+1, l.By, err))
		}
	}
	return nil
}

func (l *Listing) checkRow(row *Survivor) error {
	switch p := row.Parcel; {
	case row.Number <= l.After:
		return fmt.Errorf("its number must be above %d", l.After)
	case p != nil && (p.From != l.Of || *row != RowOf(p, l.By)):
		return errors.New("it does not match its parcel")
	case p != nil:
		return nil
	case row.To != l.By || row.Amount == 0 || row.Ref == slip.Ref{}:
		return errors.New("it lacks an amount or a ref, or is another key's")
	}
	err := errors.Join(seal.CheckAddress(row.To), ledger.CheckAsset(row.Asset, 1))
	if row.Trade != nil {
		err = errors.Join(err, ledger.CheckAsset(row.Trade.Asset, row.Trade.Amount))
	}
	if row.Payer != (format.Address{}) || row.Request || row.Return && row.Trade != nil {
		err = errors.Join(err, seal.CheckAddress(row.Payer), seal.CheckAddress(row.Payee))
	}
	return err
}

// RowOf returns the row of a parcel that a key has.
func RowOf(p *money.Parcel, holder format.Address) Survivor {
	return Survivor{Number: p.Number, Ref: p.Ref(), To: holder, Parcel: p}
}

// A Rebooked is a survivor that a transition debits, with what the chain records of its id.
type Rebooked struct {
	Survivor
	Payout *ledger.Payout // nil if the chain has that id, or it is a wallet's
}

// StandsIn reports an id from NoteIDOf, for which no operator has a note.
func StandsIn(id format.NoteID) bool { return id != format.NoteID{} && id == NoteIDOf(slip.Ref(id[:])) }
