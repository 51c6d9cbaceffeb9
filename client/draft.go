package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"noterelay.example/noterelay/client/internal/register"
	"noterelay.example/noterelay/client/internal/upgrade"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
)

// What a draft may hold. Its size counts its change and the outputs that its notes cause.
const (
	maxRelayed = format.MaxOutputs / 2 // so that junk cannot crowd out payments
	// Each limit leaves room for the step that passes it.
	maxSizeForNotes    = format.MaxChange * 3 / 4
	maxSizeForPayments = format.MaxChange * 7 / 8
	lowDiskSize        = 32 << 10 // operators that are short of space take transitions of up to 64 KiB

	balanceBytes = 21  // in a change, besides the asset's name
	paymentBytes = 128 // in a change: a payout, a tag and a balance
	outputBytes  = seal.Overhead + 128
)

// A draft books one transition's notes and payments, and so holds all the rules about money.
// It has no clock, and reads only the register. docs/money.md explains the rules.
type draft struct {
	*Event
	terms

	size        int
	outputs     int
	sealedBytes int
	holds       bool // it put a return in the register, for a full mailbox
	paced       bool // it put one there, having sent as many as it may
	unlists     bool // it dropped assets from the list, which only a checkpoint can say
	postpones   bool // it left a note in the mailbox
	returns     int  // that it sends
	maxReturns  int
	mayPass     [returnKinds]int       // how many more may go ahead of the held ones
	passed      [returnKinds][]Address // the payers of those that do, each once
	needed      bool                   // it is worth signing for its edits alone
	err         error                  // of a read, which spoils the draft
}

// terms is what a draft must know of its writer.
type terms struct {
	net       *Network
	key       Key
	account   *Account // nil for a wallet
	accountID Hash
	number    uint64   // of the transition
	marks     []uint64 // of the transition before
	policy    *Policy  // nil if Accept has judged the notes already
	banks     *Policy  // the chain's, if it has one, which makes payouts even with Accept
	opaque    bool
	lowDisks  bool
	cleared   clearances
	// recorded reads the register as the transitions before this one leave it.
	recorded func(key string) ([]byte, error)
	// blocked reports a mailbox that has no room for a return, or for a payment that is passed on.
	blocked func(Address) bool
}

func newDraft(t terms, balances Balances) *draft {
	return &draft{Event: &Event{Balances: slices.Clone(balances), edits: register.Edits{}}, terms: t}
}

func (d *draft) get(key string) []byte {
	value, edited := d.edits[key]
	if edited {
		return value
	}
	value, err := d.recorded(key)
	d.err = cmp.Or(d.err, err)
	return value
}

// load fills in a record, and reports whether there is one. A recovered desk does
// without one that makes no sense, or a thief could have stopped it for good.
func (d *draft) load(key string, record codec.Value) bool {
	value := d.get(key)
	if value == nil {
		return false
	}
	err := codec.Decode(value, record)
	if err != nil && !wasRecovered(d.key) {
		d.err = cmp.Or(d.err, fmt.Errorf("the register's record %q is damaged: %w", key, err))
	}
	return err == nil && d.err == nil
}

// set edits a record. A nil value deletes it.
func (d *draft) set(key string, value []byte) {
	old, edited := d.edits[key]
	if !edited {
		d.size += len(key) + 4
	}
	d.edits[key], d.size = value, d.size+len(value)-len(old)
}

func (d *draft) isColleague(a Address) bool { return d.account != nil && d.account.Index(a) >= 0 }

// hasRoom reports whether one more note fits, whatever becomes of it.
func (d *draft) hasRoom() bool {
	if d.lowDisks {
		return d.size < lowDiskSize
	}
	return d.size < maxSizeForNotes && len(d.Relayed) < maxRelayed
}

// consume books a note: it is credited, passed on or sent back. A message is only reported.
// It returns false, and changes nothing, if the note must wait for the next transition, or if it postpones the note.
func (d *draft) consume(note *Incoming) bool {
	if note.givenUp && !d.cleared[note.From] {
		note.postponed, d.postpones = true, true
		return false
	}
	if len(d.Received) > 0 && (!d.hasRoom() || note.PassTo != nil && d.size+len(note.Memo) > maxSizeForNotes) || !d.makeRoomFor(note) {
		return false
	}
	sent := cmp.Or(note.asSent, note) // Accept may have changed it
	switch {
	case note.Suspended() && note.Stamp.IsBounce():
		upgrade.SuspendUnread(books{d}, note.From, *note.Returns)
	case note.Discarded != "":
	case note.Stamp.IsBounce():
		note.Discarded = d.takeBounce(note)
	case note.Debts:
		note.Discarded = d.adoptEstate(note)
	case note.Amount == 0 && note.PassTo == nil:
		d.readMessage(note)
	case note.Returns != nil:
		note.Discarded = d.takeBack(note)
	case note.PassTo != nil:
		note.From, note.Asset, note.Amount = sent.From, sent.Asset, sent.Amount
		note.Discarded = d.redeem(note, sent.Memo)
	default:
		note.Discarded = d.creditIfTrusted(note)
	}
	if d.awaitsRoom(note) || note.untagged && note.Discarded == reasonNeverPaid {
		note.postponed, d.postpones = true, true
		return false
	}
	if note.Discarded != "" {
		note.Discarded = strings.ToValidUTF8(note.Discarded[:min(len(note.Discarded), ledger.MaxReason)], "")
		note.From, note.Asset, note.Amount = sent.From, sent.Asset, sent.Amount
		d.size += len(note.Discarded) + 8
		d.sendBack(note)
	}
	note.booked()
	d.size += noteRecordBytes(note)
	d.Received = append(d.Received, *note)
	return true
}

// Why a note is not credited. A payer reads the reason in its return.
const (
	reasonUntrusted  = "the recipient does not credit this sender"
	reasonTurnedDown = "the application turned it down"
	reasonDeskDirect = "a direct note from a desk debits nothing, so it is only a message"
	reasonManyAssets = "the recipient holds too many assets to take another from a stranger"
)

// creditIfTrusted credits a plain note, or returns why not.
func (d *draft) creditIfTrusted(note *Incoming) (reason string) {
	named := d.names(note)
	switch {
	case note.Direct() && d.isColleague(note.From) && (d.policy != nil || !d.opaque && note.From != d.key.Address()): // Accept may fund its own desk
		return reasonDeskDirect
	case d.account.IsFormerBank(note.From):
		return reasonFormerBank
	case d.policy != nil && !named && d.account.IsBank(note.From):
		return reasonBankPays
	case d.policy != nil && !named && !d.policy.Anyone:
		return reasonUntrusted
	case !named && len(d.Balances) >= ledger.MaxOpenAssets && !d.Balances.Lists(note.Asset):
		return reasonManyAssets
	}
	reason = d.credit(note)
	// The desk has recorded its debt, whyever the wallet credits it. But strangers must leave room for the others.
	if reason == "" && note.byDesk() && !note.Payout && d.account == nil && !d.opaque && (named || len(d.backing(note.Asset)) < format.MaxPartitions/2) {
		d.addBacking(note, note.Amount)
	}
	return reason
}

// names reports whether a note is from a trusted account's desk, a bank or a listed sender.
func (d *draft) names(note *Incoming) bool {
	return note.byDesk() && d.trustsAccount(note.Stamp.Account) || note.isDeposit(d.account) || d.lists(note.From)
}

func (d *draft) trustsAccount(id Hash) bool {
	if d.account != nil {
		return id == d.accountID
	}
	return slices.Contains(d.net.Trusted, id)
}

func (d *draft) lists(sender Address) bool { return isListed(d.policy, sender) }

func isListed(policy *Policy, sender Address) bool {
	if policy == nil {
		return false
	}
	_, found := slices.BinarySearchFunc(policy.Senders, sender, Address.Compare)
	return found
}

func (d *draft) credit(note *Incoming) (reason string) {
	if err := d.Balances.Credit(note.Asset, note.Amount); err != nil {
		return err.Error()
	}
	d.size += len(note.Asset) + balanceBytes
	return ""
}

// relay adds an output that no caller asked for.
func (d *draft) relay(out Outgoing) {
	d.Relayed = append(d.Relayed, out)
	d.outputs++
	d.sealedBytes += len(out.Memo) + seal.Overhead
	d.size += len(out.Memo) + outputBytes
}

// pay books a payment. It returns false, and changes nothing, if the payment must wait for the next transition.
func (d *draft) pay(out Outgoing) (fits bool, err error) {
	out.Parts = d.split(out.Payment)
	notes := max(len(out.Parts), 1)
	sealedBytes := notes * (len(out.Memo) + seal.Overhead)
	switch unpayable := d.whyUnpayable(out.To, out.Amount); {
	case unpayable != "":
		return true, errors.New(unpayable)
	case sealedBytes > format.MaxOutputBytes:
		return true, fmt.Errorf("the money is with %d desks, and so many copies of the memo pass the limit of %d bytes: shorten it", notes, format.MaxOutputBytes)
	case d.outputs+notes > format.MaxOutputs || d.sealedBytes+sealedBytes > format.MaxOutputBytes || d.size > maxSizeForPayments:
		return false, nil
	}
	if err := d.oweCarried(out); err != nil {
		return true, err
	}
	if err := d.Balances.Debit(out.Asset, out.Amount); err != nil {
		return true, err
	}
	d.spendBacking(out.Asset, out.Parts)
	out.Route.Payout = d.oweOrPayOut(out.To, out.Asset, out.Amount)
	d.size += paymentRecordBytes(&out, d.Paid)
	d.Paid = append(d.Paid, out)
	d.outputs, d.sealedBytes, d.size = d.outputs+notes, d.sealedBytes+sealedBytes, d.size+notes*paymentBytes
	return true, nil
}
