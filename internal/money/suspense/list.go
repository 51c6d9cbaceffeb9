package suspense

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// The suspense list is in a desk's register, under keys from Prefix up to End. Like notes share an entry.
const (
	Prefix = "s"
	End    = "t"

	// SummaryKey holds the list's Summary. Each transition repeats it, so one read tells what was in suspense at any of them.
	SummaryKey = "y"
)

// How many entries a party's notes may make, before they stop naming wallets. At twice that they are only counted,
// except a payee's, whose assets its records limit. What a tag proves needs no limit, since each such note cost a real payment.
// Each party that a record names has its own room, so all that strangers can fill is the one that they share.
const (
	RoomOfTrusted   = 1024
	RoomOfPayee     = 4
	RoomOfStrangers = 256
)

// A Cause is why money is in suspense.
type Cause string

// The causes.
const (
	Uncovered  Cause = "uncovered"  // a return of more than its sender was owed
	Unrecorded Cause = "unrecorded" // the return of a payment of which nothing is recorded
	NoDebt     Cause = "no_debt"    // a payment that left no debt
	Unreadable Cause = "unreadable" // a bounce that cannot be opened
	Overflow   Cause = "overflow"   // returns that found no room
	Bank       Cause = "bank"       // a debt to a key that is now a bank
	Disputed   Cause = "disputed"   // the return of a payout by a key that was removed
	Unplaced   Cause = "unplaced"   // money that can be neither credited nor sent back
)

var explanations = map[Cause]string{
	Uncovered:  "The party returned more than the desk owed it. An earlier release may have paid it without a debt or dropped this return, or the party has spent this money, or has it at its teller.",
	Unrecorded: "The party returned a payment of an earlier release, which kept no record of it. Look for it in the state folder that paid, or ask the party.",
	NoDebt: "An earlier release recorded no debt for what it paid the party, a key that the treasury lists and that had not joined. " +
		"If the entry has no amount, that may have happened, and the statement of the folder that paid tells: leave out what came back, and what that desk has settled. " +
		"The party does not have that money, even if it has joined since. Settle it to the party, or if that is now a desk, to the balance, and pay it from there. " +
		"Dismiss this only if a desk has exchanged that money, or it was settled before.",
	Unreadable: "A payment of an earlier release came back from a desk that has left. Only the state folder that paid it has its amount.",
	Bank:       "The desk owed this to a key that is now a bank, and no record says whether that has settled it outside. If it has, dismiss this. Otherwise settle it to the bank, as to a wallet.",
	Unplaced: "This money could be neither credited nor sent back: its owner has left with no heir or holds too many assets, or only a bank says whose it is. " +
		"If the owner is a desk that left under the fifth or the sixth release, that desk paid it, perhaps out of suspense. Its statement says whose money it was.",
	Disputed: "A bank or a listed sender that was removed has returned this payout, and its key may be a thief's. If the payout was settled outside, dismiss this. Otherwise settle it to its owner. " +
		"Or its owner is another treasury's desk, which an earlier release paid. If that desk credited the money, dismiss this. Otherwise settle it to the desk that paid.",
	Overflow: "More returns came than the list takes from one party, or from strangers. The desk's statement has each.",
}

// An Entry is money that a person must decide about.
type Entry struct {
	// ID names the entry as it is now. It changes if another note joins it.
	ID    string         `json:"id"`
	Cause Cause          `json:"cause"`
	Party format.Address `json:"party,omitzero"` // who was paid
	// Owner is how the address begins whose money an entry of the cause Bank, Disputed or Unplaced is. Party is then that address, if the roster has it.
	Owner string `json:"owner,omitempty"`
	// Asset and Amount are empty if nothing says how much it is.
	Asset  string `json:"asset"`
	Amount uint64 `json:"amount,string"`
	// Wallet is whose money the desk had passed on, by the party's word.
	Wallet *format.Address `json:"wallet,omitempty"`
	// Mixed says that it is the money of wallets which the list had no room to name.
	Mixed bool `json:"mixed,omitempty"`
	// Unvouched says that no record names the party as a payee of an earlier release. It counts in no total.
	Unvouched bool `json:"unvouched"`
	// Tagged says that an unvouched return is of a real payment, whose debt is used up.
	Tagged bool   `json:"tagged,omitempty"`
	Count  uint64 `json:"count"` // of notes
	// The last of those notes, with the desk and the transition that paid it.
	Note   format.NoteID  `json:"note,omitzero"`
	Desk   format.Address `json:"desk,omitzero"`
	Number uint64         `json:"number"`
	// Why explains the cause in words.
	Why string `json:"why"`
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	c.Text((*string)(&e.Cause), ledger.MaxLabel)
	e.Party.Code(c)
	c.Text(&e.Asset, ledger.MaxAsset)
	codec.Uint(c, &e.Amount)
	codec.Option(c, &e.Wallet)
	c.Bool(&e.Mixed)
	c.Bool(&e.Tagged)
	c.Bool(&e.Unvouched)
	codec.Uint(c, &e.Count)
	e.Note.Code(c)
	e.Desk.Code(c)
	codec.Uint(c, &e.Number)
}

// ReadEntry decodes a record of the list.
func ReadEntry(record []byte) (e Entry, err error) {
	err = codec.Decode(record, &e)
	if err == nil && (explanations[e.Cause] == "" || e.IsSum() || ledger.CheckAsset(e.Asset, e.Amount) != nil) {
		err = errors.New("it makes no sense")
	}
	if err != nil {
		return Entry{}, fmt.Errorf("an entry of the suspense list is damaged: %w", err)
	}
	digest := sha256.Sum256(record)
	e.ID, e.Why = hex.EncodeToString(digest[:8]), explanations[e.Cause]
	return e, nil
}

// Key returns the key that an entry shares with its like.
func (e *Entry) Key() string {
	like := Entry{Cause: e.Cause, Party: e.Party, Asset: e.Asset, Wallet: e.Wallet, Mixed: e.Mixed, Unvouched: e.Unvouched, Tagged: e.Tagged, Desk: e.soleDesk()}
	if e.Cause == Unreadable {
		like.Note = e.Note
	}
	return keyOf(codec.Encode(&like))
}

// soleDesk returns the desk of an entry that must not be mixed with another desk's, and else zero. See aheadKey.
func (e *Entry) soleDesk() (desk format.Address) {
	if e.Unvouched && !e.Tagged && e.Cause == Uncovered {
		return e.Desk
	}
	return desk
}

func keyOf(data []byte) string {
	digest := sha256.Sum256(data)
	return Prefix + string(digest[:16])
}

// roomKey holds how many entries there are in this one's room.
func (e *Entry) roomKey() string {
	if e.Unvouched {
		return SummaryKey + "n"
	}
	return SummaryKey + "n" + string(e.Party[:16])
}

// joins returns the entry that e would be added to, if there is one that can hold the sum.
func (e *Entry) joins(b Books) (like Entry, ok bool) {
	like, err := ReadEntry(b.Get(e.Key()))
	return like, err == nil && like.Amount <= math.MaxUint64-e.Amount
}

// Fit takes as much detail out of an entry as its room requires.
func Fit(b Books, e Entry, room int) Entry {
	used := SumIn(b.Get(e.roomKey()))
	if _, joins := e.joins(b); joins || used.Cmp64(uint64(room)) < 0 {
		return e
	}
	e.Wallet, e.Mixed = nil, e.Wallet != nil
	if _, joins := e.joins(b); joins || room == RoomOfPayee || used.Cmp64(2*uint64(room)) < 0 {
		return e
	}
	e.Cause, e.Asset, e.Amount, e.Mixed = Overflow, "", 0, false
	if e.Unvouched {
		e.Party = format.Address{}
	}
	return e
}

func Enter(b Books, e Entry) {
	key := e.Key()
	if like, joins := e.joins(b); joins {
		Remove(b, key, like)
		e.Amount, e.Count = e.Amount+like.Amount, e.Count+like.Count
	}
	for b.Get(key) != nil { // its like is full
		key = keyOf(append([]byte(key), e.Note[:]...))
	}
	b.Set(key, codec.Encode(&e))
	Add(b, e.roomKey(), 1)
	summary := ReadSummary(b.Get(SummaryKey))
	summary.count(e.Asset, e.vouched())
	summary.store(b)
}

func Remove(b Books, key string, e Entry) {
	b.Set(key, nil)
	Take(b, e.roomKey(), 1)
	summary := ReadSummary(b.Get(SummaryKey))
	summary.uncount(e.Asset, e.vouched())
	summary.store(b)
}

func (e *Entry) vouched() uint64 {
	if e.Unvouched {
		return 0
	}
	return e.Amount
}

// IsSum reports an entry that stands for a record of money.SuspenseTable.
func (e *Entry) IsSum() bool { return e.Cause == Bank || e.Cause == Unplaced || e.Cause == Disputed }

// TakeNoDebt takes an amount from what a party was paid without a debt, if that covers it.
func TakeNoDebt(b Books, party format.Address, asset string, amount uint64) bool {
	key := (&Entry{Cause: NoDebt, Party: party, Asset: asset}).Key()
	e, err := ReadEntry(b.Get(key))
	if err != nil || e.Amount < amount {
		return false
	}
	Remove(b, key, e)
	e.Amount -= amount
	if e.Amount > 0 {
		Enter(b, e)
	}
	return true
}

// A Summary says how much is in suspense.
type Summary struct {
	Entries uint64 `json:"entries"`
	// Amounts leaves out the entries that are unvouched.
	Amounts ledger.Balances `json:"amounts"`
}

// Code implements codec.Value.
func (s *Summary) Code(c *codec.Coder) {
	codec.Uint(c, &s.Entries)
	s.Amounts.Code(c)
}

func (s *Summary) count(asset string, amount uint64) {
	s.Entries++
	_ = s.Amounts.Credit(asset, amount) // an asset past the limit is only left out of the totals
}

func (s *Summary) uncount(asset string, amount uint64) {
	s.Entries -= min(s.Entries, 1)
	_ = s.Amounts.Debit(asset, amount) // as above
}

func (s *Summary) store(b Books) {
	s.Amounts = slices.DeleteFunc(s.Amounts, func(b ledger.Balance) bool { return b.Amount.IsZero() })
	if s.Entries == 0 {
		b.Set(SummaryKey, nil)
	} else {
		b.Set(SummaryKey, codec.Encode(s))
	}
}

// ReadSummary decodes the record under SummaryKey. With none, nothing is in suspense.
func ReadSummary(record []byte) (s Summary) {
	if codec.Decode(record, &s) != nil {
		return Summary{}
	}
	return s
}

// Adopt enters what a colleague has handed over. That was within the colleague's limits, so none applies.
func Adopt(b Books, record []byte) {
	if e, err := ReadEntry(record); err == nil {
		Enter(b, e)
	}
}

// Compare puts entries in the order in which they were paid, and the unvouched last.
func Compare(a, b Entry) int {
	if a.Unvouched != b.Unvouched {
		if a.Unvouched {
			return 1
		}
		return -1
	}
	return cmp.Or(a.Desk.Compare(b.Desk), cmp.Compare(a.Number, b.Number), cmp.Compare(a.ID, b.ID))
}
