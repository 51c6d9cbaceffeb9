package slip

import (
	"fmt"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A Reason says why money did not move, or moved back. One that this program does not know is shown by its number.
type Reason uint8

// The reasons. Their numbers are part of the format, so add a new one at the end.
const (
	None Reason = iota

	// Why an order or a payment is refused.
	LowBalance
	Expired
	OtherTerms
	PayeeLeft
	PayeeFull
	PayeeIsTeller
	FormerBank
	FromBank
	NoTellers
	LongMemo

	// Why a note is not credited.
	Untrusted
	TurnedDown
	DeskDirect
	ReplacedKey
	ManyAssets
	Misrouted
	Unreadable
	NeverPaid
	NotOwed
	AtHome

	// Why a credit is undone.
	Recalled
	PayeeIsDesk

	// Why a recall moves nothing, besides those two.
	Claimed
	TooSoon
	NoSuchCredit

	// Why money is in suspense.
	NoHeir
	PayerUnproved

	// Why an order gets no answer.
	Paced

	// Why the return of an earlier release's payment is in suspense.
	Unproved

	// The answer to a Question about a credit that a recall would undo.
	Unclaimed

	// Only an earlier release gave this, to the AnswerTo of an Order.
	OrderPaid

	// Why the payment of a request goes back.
	AlreadyPaid

	// Why a refund is refused.
	NoSuchSale
	OverRefund
	ManyRefunds

	// Why controls refuse a payment.
	Frozen
	OverPaymentLimit
	OverDailyLimit
	BarredAsset

	// The answers to a Control.
	ControlsSet
	ControlsChanged

	// Why the return of a payout is in suspense.
	RemovedKey

	// Why an order with a Guard is refused.
	PaidSince

	// Why a desk gets a leg of a trade.
	Filled

	// Why a take is refused.
	NoSuchOffer
	OtherAssets
	OtherTaker
	BelowLeast
	OverOffer
	OnlyWhole

	// Why an offer ends, or is not made.
	Cancelled
	OfferExpired
	ManyOffers
	NetworkRecovered

	// Why a member's account makes no deal.
	FromMember

	// Why a return is not credited, though the sum that was paid covers it.
	MayBeRepeat

	// Which recovery key a wallet's home has: the one that was named, another, or none.
	WordsSet
	OtherWords
	NoWords

	// Why a StaffControl is not heeded.
	StaffKeyEnded

	// Why a deposit is not credited.
	NotOpen
	NoAllowance
	DepositRepeats

	// Why a payout comes back, or cannot be settled.
	BankReturned
	NoSuchPayout

	// Why a part of a desk's take comes back.
	Change
)

var reasonTexts = map[Reason]string{
	None:             "",
	LowBalance:       "the balance is too low",
	Expired:          "the order's deadline had passed",
	OtherTerms:       "the id was used for a different payment",
	PayeeLeft:        "the desk to pay has left its treasury",
	PayeeFull:        "the mailbox of the address to pay is full",
	PayeeIsTeller:    "the address to pay is a teller's, and tellers do not trade",
	FormerBank:       "the address to pay is no longer a bank of the treasury",
	FromBank:         "a bank of the treasury cannot spend a wallet's account",
	NoTellers:        "the treasury has no tellers, so it cannot pay a wallet: propose a change of members that adds them",
	LongMemo:         "the operators' disks are too full for so long a memo",
	Untrusted:        "the recipient does not credit this sender",
	TurnedDown:       "the application turned it down",
	DeskDirect:       "a direct note from a desk debits nothing, so it is only a message",
	ReplacedKey:      "the sender has replaced the key that signed it",
	ManyAssets:       "the recipient cannot hold more assets, or more of this one",
	Misrouted:        "it was sent to a key that has no part in it",
	Unreadable:       "it cannot be read",
	NeverPaid:        "it returns more than its sender was paid",
	NotOwed:          "the desk does not owe the sender that much",
	AtHome:           "its money is in the payee's account at a teller",
	Recalled:         "its payer recalled it",
	PayeeIsDesk:      "the address is a desk's, and was paid as a wallet",
	Claimed:          "the payment is final: its payee is a desk, a bank, or a wallet that has been used",
	TooSoon:          "the treasury's period for claiming has not passed",
	NoSuchCredit:     "the payee's teller knows of no such unclaimed payment",
	NoHeir:           "it belongs to a desk that has left with no heir",
	PayerUnproved:    "it returns a payout that a desk passed on, and only its sender says that it was this wallet's",
	Unclaimed:        "the payee has not claimed the money",
	OrderPaid:        "the order was paid",
	AlreadyPaid:      "the request had been paid already",
	NoSuchSale:       "the payee has paid no such request",
	OverRefund:       "the refunds would come to more than was paid",
	ManyRefunds:      "the sale has had too many refunds",
	Frozen:           "the account is frozen",
	OverPaymentLimit: "it is over the limit for one payment",
	OverDailyLimit:   "it would pass the limit for one day",
	BarredAsset:      "the payer's limits allow no payment of this asset",
	ControlsSet:      "the controls are set",
	ControlsChanged:  "another change of the controls came first",
	RemovedKey:       "it returns a payout, and its sender has been removed since",
	PaidSince:        "this key has made another payment meanwhile",
	Filled:           "it was traded",
	NoSuchOffer:      "the offer is unknown, or has ended",
	OtherAssets:      "the offer is of other assets",
	OtherTaker:       "these two cannot trade on this offer: it names another taker, or they are the same, or neither is a desk",
	BelowLeast:       "at the offer's price, that buys less than the least that was asked for",
	OverOffer:        "that buys more than the offer has left at this teller",
	OnlyWhole:        "the offer can only be taken whole",
	Cancelled:        "the offer was cancelled",
	OfferExpired:     "the offer has expired",
	ManyOffers:       "the maker has too many offers open",
	NetworkRecovered: "it is from before the network's recovery",
	FromMember:       "a member of the treasury trades from its own balance, and not from an account",
	MayBeRepeat:      "it may repeat a return from before the network's recovery: a further part needs another amount",
	WordsSet:         "the wallet has these recovery words",
	OtherWords:       "the wallet has other recovery words, and they cannot be changed",
	NoWords:          "the wallet has no recovery words, and gets none while it is frozen",
	StaffKeyEnded:    "the staff key has ended",
	NotOpen:          "the wallet has never been used, so it has no account to deposit to",
	NoAllowance:      "the wallet's teller takes no deposits from this bank",
	DepositRepeats:   "it repeats a deposit that was credited",
	BankReturned:     "the bank has returned the payout",
	NoSuchPayout:     "no such payout is on record",
	Change:           "it is the change of a take, and too little to buy one more unit",
	Paced:            "too many keys that were never paid have sent orders",
	Unproved:         "it may bring back a payment of an earlier release, and is in suspense until someone settles it",
}

// Code implements codec.Value.
func (r *Reason) Code(c *codec.Coder) { codec.Uint(c, r) }

func (r Reason) String() string {
	if text, known := reasonTexts[r]; known {
		return text
	}
	return fmt.Sprintf("reason %d", uint8(r))
}

// Error lets a refusal be matched with errors.Is.
func (r Reason) Error() string { return r.String() }

// Why is a Reason, and perhaps an application's own words. No rule reads those.
type Why struct {
	Reason Reason
	Words  string // at most ledger.MaxReason bytes
}

// Code implements codec.Value.
func (w *Why) Code(c *codec.Coder) {
	w.Reason.Code(c)
	c.Text(&w.Words, ledger.MaxReason)
}
