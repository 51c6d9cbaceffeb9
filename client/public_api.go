package client

import (
	"noterelay.example/noterelay/client/internal/api"
)

// A Posted is a direct note that the library has sent to a teller by itself, and how that write ended.
type Posted = api.Posted

// A State is a key's balances after transition Number. Writer.State has only what the chain itself holds.
// From Balance and Collect, a wallet's Balances include its Accounts, as its last advices tell them.
type State = api.State

// A Holding is a wallet's account in one treasury.
type Holding = api.Holding

// MaxBatch is the most payments in one PayAll. With MaxMemo for all their memos,
// a batch fits into a transition whatever notes that has consumed.
const MaxBatch = api.MaxBatch

// An Event is one transition of a partition. It must not be changed.
type Event = api.Event

// An Outgoing is an output of a transition.
type Outgoing = api.Outgoing

// A Part is one note of a payment, and the mailbox that it went to.
type Part = api.Part

// A Fate is what became of a note.
type Fate = api.Fate

// The fates of a note.
const (
	Unknown  = api.Unknown // the operators do not have it, or whether it came back cannot be told from here
	Waiting  = api.Waiting
	Consumed = api.Consumed // taken by its recipient, which may still send it back
	// Only Trace tells these, of an offer or a take. A desk's take that was refused is Returned.
	FateTraded  = api.Filled  // both legs are paid
	FateOffered = api.Made    // a teller has reserved it, and may since have sold some or all
	FateSettled = api.Settled // a bank has paid the payout outside, and may yet return it
	FateEnded   = api.Ended   // what was left of it has been released

	// Client.Fate, which has no key, never tells these.
	Arrived        = api.Arrived   // a teller has put it in its recipient's account or mailbox
	Unclaimed      = api.Unclaimed // it is in the account of a key that was never used, so Writer.Recall can take it back in time
	Returned       = api.Returned
	PartlyReturned = api.PartlyReturned
)

// Limits of a payment, in bytes.
const (
	MaxMemo  = api.MaxMemo
	MaxAsset = api.MaxAsset
	MaxID    = api.MaxID // an idempotency key
)

// A Payment is what a note carries. With an Amount of 0 it is a message, and needs no Asset.
type Payment = api.Payment

// Funds name the one source that a lone key pays from. The zero value is the default: the key's account in the
// network file's first treasury with tellers, or with no such treasury its own balance. Balances never choose.
type Funds = api.Funds

// OwnBalance is what the key's own chain holds.
var OwnBalance = api.OwnBalance

// AccountIn returns the key's account at its teller in a treasury.
func AccountIn(treasury Hash) Funds { return api.AccountIn(treasury) }

// ParseFunds reads a treasury's id, or "own".
func ParseFunds(text string) (Funds, error) { return api.ParseFunds(text) }

// An Incoming is a note as its recipient sees it.
type Incoming = api.Incoming

// Seal makes a direct note. Each call makes a different note, so keep it for retries.
func Seal(network *Network, from Key, p Payment) (Note, error) {
	return api.Seal(network, from, p)
}

// Opaque makes a direct note of bytes that are not sealed. It keeps body.
func Opaque(network *Network, to Address, body []byte) Note {
	return api.Opaque(network, to, body)
}

// A Sent is a note in an Outbox.
type Sent = api.Sent

// An Outcome is how a write ended.
type Outcome = api.Outcome

// The three outcomes of a write.
const (
	InDoubt = api.InDoubt // it takes effect whole or not at all; repeating it is safe, and settles the matter
	Saved   = api.Saved   // a majority has it, and the proof was verified
	Refused = api.Refused // it will never take effect
)

// Test for these errors with errors.Is. The error of a write that was not saved
// is ErrRefused or ErrInDoubt, and may be one of the others as well.
var (
	ErrRefused      = api.ErrRefused
	ErrInDoubt      = api.ErrInDoubt
	ErrInvalid      = api.ErrInvalid
	ErrKeyReused    = api.ErrKeyReused
	ErrUnknownKey   = api.ErrUnknownKey
	ErrOverdraft    = api.ErrOverdraft
	ErrFenced       = api.ErrFenced
	ErrAstray       = api.ErrAstray // operators have lost a transition that the state folder has, so use a new folder
	ErrAudit        = api.ErrAudit
	ErrEmptyRoot    = api.ErrEmptyRoot
	ErrTrimmed      = api.ErrTrimmed
	ErrUnhandled    = api.ErrUnhandled
	ErrTellerSilent = api.ErrTellerSilent
	// ErrNotOrdered comes with a wallet's order that is in doubt only because its id may have other tries.
	// If it has had none, nothing was paid, and nothing will be unless the id is repeated.
	ErrNotOrdered = api.ErrNotOrdered
	// ErrNoRoomForAnswer comes with ErrTellerSilent if the key's own mailbox is too full for the answer.
	ErrNoRoomForAnswer = api.ErrNoRoomForAnswer
	ErrUnreachable     = api.ErrUnreachable
	ErrBusy            = api.ErrBusy // the operators, or this writer, are up and have no room just now
	ErrLocked          = api.ErrLocked
	ErrDamaged         = api.ErrDamaged
	ErrClosed          = api.ErrClosed
)

// A Result is the end of one note's or payment's write.
type Result = api.Result

// An AccountState is a wallet's account, as one of its teller's transitions left it.
type AccountState = api.AccountState

// AcceptFrom returns a WriterOptions.Accept that credits messages, the notes of these senders and of the desk's banks,
// what the desks and tellers of the account with this id paid, and a wallet's payment of an earlier
// release out of what this desk owes it. The zero id is no account. Prefer WriterOptions.Credit, which a standby inherits.
func AcceptFrom(account Hash, senders ...Address) func(*Incoming) bool {
	return api.AcceptFrom(account, senders...)
}

// AcceptAll is a WriterOptions.Accept that lets anyone with a token add any amount to the balance.
func AcceptAll(note *Incoming) bool {
	return api.AcceptAll(note)
}

// A Kind says what a note is. Expect more kinds than these.
type Kind = api.Kind

// The kinds of note.
const (
	KindPlain    = api.KindPlain    // a deposit or a message by a direct note, an output of an earlier release, or a note that cannot be opened
	KindTransfer = api.KindTransfer // a payment or a message from a chain
	KindReturn   = api.KindReturn   // a payment that comes back
	KindAdvice   = api.KindAdvice   // from a teller to a wallet
	KindOrder    = api.KindOrder    // from a wallet to its teller
	KindInquiry  = api.KindInquiry  // likewise, for the balance
	KindRecall   = api.KindRecall   // it asks for an unclaimed payment back
	KindDenial   = api.KindDenial   // the answer to a recall that moved nothing
	KindDeclined = api.KindDeclined // it says that a direct note was not credited
	KindSweep    = api.KindSweep    // a desk's debts to wallets, on their way to a teller
	KindEstate   = api.KindEstate   // what a desk that leaves hands to its heir
	KindQuestion = api.KindQuestion // it asks a teller whether a payment is unclaimed
	KindControl  = api.KindControl  // it has a teller set a wallet's Controls
	KindOffer    = api.KindOffer    // it has a teller reserve an amount, and sell it
	KindTake     = api.KindTake     // it buys from an offer. If a desk's is refused, that comes back as a KindReturn with a Trade.
	KindList     = api.KindList     // a desk's prices, for a teller
	KindCancel   = api.KindCancel   // it ends a wallet's offer
	KindLook     = api.KindLook     // it asks a teller for a maker's offers
	KindOffers   = api.KindOffers   // the answer to a look or a cancel
	KindFill     = api.KindFill     // what a desk gets by a trade. Its Ref is that of the desk's own offer or take, and its Payer the other party.
	KindRelease  = api.KindRelease  // what was left of a desk's offer at one teller, or of its take, and the Reason
	KindReport   = api.KindReport   // the answer to a control with a staff key
	KindMandate  = api.KindMandate  // a wallet's slip that names its recovery key

	KindDeposit    = api.KindDeposit    // money that a bank brings in from its chain
	KindSettlement = api.KindSettlement // a bank's word that it has paid a payout outside
)

// A Leg is one note of a payment, and where it is.
type Leg = api.Leg

// FateOf sums up a payment's legs: it is that of the leg which has come least far, unless some were returned.
func FateOf(legs []Leg) Fate {
	return api.FateOf(legs)
}

// GenerateKey returns a new random key.
func GenerateKey() Key {
	return api.GenerateKey()
}

// KeyFromSeed returns the key with this Ed25519 seed.
func KeyFromSeed(seed [32]byte) Key {
	return api.KeyFromSeed(seed)
}

// ParseAddress reads an address, and refuses one with a typo.
func ParseAddress(text string) (Address, error) {
	return api.ParseAddress(text)
}

// LoadNetwork reads a network file.
func LoadNetwork(path string) (*Network, error) {
	return api.LoadNetwork(path)
}

// LoadToken reads an access token file.
func LoadToken(path string) (Token, error) {
	return api.LoadToken(path)
}

// LoadAccount reads an account file.
func LoadAccount(path string) (*Account, error) {
	return api.LoadAccount(path)
}

// LoadKey reads a key file.
func LoadKey(path string) (Key, error) {
	return api.LoadKey(path)
}

// SaveKey creates a key file that only its owner can read. It never overwrites one.
func SaveKey(path string, key Key) error {
	return api.SaveKey(path, key)
}

// A Proof is something that can be saved, and verified offline.
type Proof = api.Proof

// SaveProof writes or replaces a proof file.
func SaveProof[P Proof](path string, proof P) error {
	return api.SaveProof(path, proof)
}

// LoadProof fills proof from a file that SaveProof wrote. Call its Verify method next.
func LoadProof[P Proof](path string, proof P) error {
	return api.LoadProof(path, proof)
}
