package client

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/wire"
)

// The first release kept no record of what a desk owes wallets. A desk carries such a balance over with a message
// to the wallet, and the transition that pays the message records the debt. Its idempotency key makes that happen once.
const (
	carryIDPrefix   = "nrcarry1."
	memoCarriedOver = "the desk carries over an earlier balance of " // and the amount
)

var errCarryNeedsDesk = errors.New("only a desk can carry a balance over, and only to a key outside its account")

// CarryOver records that a desk owes a wallet an amount which it paid under the first release, and tells the wallet.
// It debits nothing, so a wrong amount makes money: get it from Unspent. It takes effect once for a wallet and an asset,
// and a repeat with another amount is ErrKeyReused. It calls done as PayAsync does.
func (w *Writer) CarryOver(debt Debt, done func(Result)) { w.carryOver(carryID("", debt), debt, done) }

func carryID(whose string, debt Debt) string {
	return carryIDPrefix + whose + debt.Wallet.String() + debt.Asset
}

func (w *Writer) carryOver(id string, debt Debt, done func(Result)) {
	if err := (Payment{To: debt.Wallet, Asset: debt.Asset, Amount: debt.Amount}).Check(); err != nil {
		done(refused(NoteID{}, err))
		return
	}
	message := Payment{To: debt.Wallet, Asset: debt.Asset, Memo: fmt.Append(nil, memoCarriedOver, debt.Amount)}
	w.submit([]Outgoing{{ID: id, Payment: message}}, done)
}

// recallPaying finds what the register does not say of an earlier release's payment, if a note returns one. It runs outside the loop.
func (w *Writer) recallPaying(note *Incoming) {
	w.recallUntagged(note)
	w.recallUnowed(note)
	w.recallDebtless(note)
	w.recallFirstPayee(note)
}

// recallUntagged looks in the folder for the payment that a note returns, if the first release may have made it.
//
// A desk's return waits until a debt covers it. Credited without one, it could miss the tally, and be owed as well.
func (w *Writer) recallUntagged(note *Incoming) {
	origin := note.Returns
	if origin == nil || origin.Number == 0 || origin.Partition != w.key.Address() || note.Route != (Route{Returns: origin}) || note.Stamp.IsBounce() {
		return
	}
	// Events are too large to read for every forgery, and all payments from the first tag on have one.
	if tagged, _ := w.book.register.NextKey(ledger.TagsKey(0), ledger.TagsKey(origin.Number+1)); tagged != "" {
		return
	}
	paid, known := w.recallOutput(origin)
	note.recalled = known && paid.To == note.From && paid.Asset == note.Asset && paid.Amount == note.Amount && paid.route == Route{}
	account := w.account.Load()
	if !known && account != nil && w.leftToAnotherFolder(origin.Number) {
		note.postponed = true
	}
	if note.recalled && account != nil && account.Index(note.From) < 0 && w.readRecord(ledger.ReturnedKey(origin.Number, origin.Index)) == nil {
		var owed ledger.Sum
		_ = codec.Decode(w.readRecord(ledger.OwedKey(note.From, note.Asset)), &owed) // with no record it owes nothing
		note.postponed = note.postponed || Amount(owed).Cmp64(note.Amount) < 0
	}
}

// leftToAnotherFolder reports whether a transition may be one of the first release's whose event this folder lacks.
// Only a folder that has it can judge a return of its payments.
func (w *Writer) leftToAnotherFolder(number uint64) bool {
	if e, err := w.book.eventAfter(number - 1); number > w.State().Number || err == nil && e.Number == number && !e.Rebuilt {
		return false
	}
	if old, found := w.oldNumbers.Load(number); found {
		return old.(bool)
	}
	page, err := w.client.readChain(w.life, w.key, wire.ReadChain{Partition: w.key.Address(), From: number, Changes: true}, number)
	if err != nil {
		return true // it is asked again
	}
	header := &page.Stretch.Headers[0]
	change, err := ledger.OpenChange(w.client.net, w.key, header, page.Changes[0])
	old := err == nil && !change.Registered && header.PaidHash != format.PaidHash(w.client.net, nil)
	w.oldNumbers.Store(number, old)
	return old
}

// figureAfter returns the number that a memo gives after these words, if that is all that it says.
func figureAfter(words string, memo []byte) (figure uint64, said bool) {
	digits, said := strings.CutPrefix(string(memo), words)
	figure, err := strconv.ParseUint(digits, 10, 64)
	return figure, said && err == nil
}

// oweCarried records the debt, if a payment is the message of CarryOver.
func (d *draft) oweCarried(out Outgoing) error {
	if !strings.HasPrefix(out.ID, carryIDPrefix) {
		return nil
	}
	if !d.keepsRecordOf(out.To) {
		return errCarryNeedsDesk
	}
	amount, _ := figureAfter(memoCarriedOver, out.Memo)
	d.owe(out.To, out.Asset, amount)
	return nil
}

// readMessage lets a wallet learn of a debt that was carried over. It adds nothing to the balance.
//
// A desk that the wallet names is believed in full. The wallet may have counted some of that debt already, if it collected an
// earlier payment after its upgrade. A share that is too large costs at most one return, which corrects it. One that is too small strands money.
// A stranger backs only what nobody else does, or it could have the wallet's payments sent its way.
func (d *draft) readMessage(note *Incoming) {
	if d.account != nil || !note.byDesk() || !d.names(note) && d.policy != nil && !d.policy.Anyone {
		return
	}
	carried, said := figureAfter(memoCarriedOver, note.Memo)
	if !said {
		return
	}
	if d.names(note) {
		d.recordOverlap(note)
		d.addBacking(note, carried)
		return
	}
	held, backed := d.Balances.Of(note.Asset), total(d.backing(note.Asset))
	if held.Cmp(backed) <= 0 {
		return
	}
	if unbacked := held.Sub(backed); unbacked.Cmp64(carried) < 0 {
		carried = unbacked.Lo
	}
	d.addBacking(note, carried)
}
