package money

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
)

// A Register reads a chain's records. It returns nil for one that it lacks.
type Register interface {
	Get(key string) ([]byte, error)
}

// Facts is all that the rules know of a writer and its world.
type Facts struct {
	Net       *format.Network // for a teller, which checks custodies
	Self      format.Address
	Wallet    format.Address // that Self acts for, which is another only if that was recovered
	OutputKey seal.OutputKey
	Account   *format.Account // with the amendments that the writer knows; nil for a lone key
	Treasury  format.Hash     // its id
	Policy    ledger.Policy   // with its senders in order
	// Trusted has the treasuries that a lone key trusts, each with its tellers.
	Trusted map[format.Hash][]format.Address
	// SignerKey is the output key of the chain's present signer. A key that was replaced lacks it, so it can make no request and set no controls.
	SignerKey seal.OutputKey
	// Bank has a lone key record the payouts that it credits, so that it can settle or return them.
	Bank bool
	// Limits bound what this writer pays.
	Limits []slip.Limit

	Now      slip.Time
	LowDisks bool
	// Mark is the time of the network's last recovery. A lone key consumes before its chain has answered for that.
	Mark slip.Time
	// Recovered says that a thief may have written records. One that makes no sense then counts as absent.
	Recovered bool
	// Unread says that the Register lacks some Lasting records, which are in an archive.
	Unread bool
	// Horizon, unless it is 0, says that the Register has the verdict on each Ref from that time on all the same.
	Horizon slip.Time
	// ListsRead, unless it is 0, says that a teller may not have booked the lists that its mailbox got after that time.
	ListsRead slip.Time

	// Full reports a mailbox that is known to have no room.
	Full func(format.Address) bool
	// MayReturn spends one unit of the pace of returns. Any stranger can cause those whose money is not known.
	MayReturn func(to format.Address, known bool) bool
	// Strangers is how many orders of keys that were never credited a draft may answer.
	Strangers int

	Answers map[Need]Answer
}

// A Need is a fact that only the operators can give.
type Need struct {
	Question Question
	Desk     format.Address
	Key      string
}

// A Question is the kind of a Need. Each says how long its Answer holds.
type Question uint8

const (
	// Joined asks whether Desk, which the roster lists, has bound its chain to it. Yes holds for ever.
	// A stale no costs only a payment that goes to a teller, and comes back.
	Joined Question = iota + 1
	// Elder asks whether Desk joined under a release that had no tellers. It holds for ever.
	Elder
	// Heirs asks for the heirs that follow from Desk, as far as one that is open. Yes says that the line
	// ends in such a desk, which may be Desk itself. It holds for the notes that were in hand when it was asked.
	Heirs
	// EstateIn has no content. Give it once no part of the estate of Desk is still to be consumed here. It holds as Heirs does.
	EstateIn
	// Archived asks for the Value of the Lasting record under Key, or nil. It holds until the Register drops a record.
	Archived
	// Removed asks whether the version of the account that Key gives in decimal has removed Desk. It has no answer until that version exists.
	Removed
	// UsedAsWallet asks whether the key of Desk has begun its chain or left this teller a sign of use, and is no desk's. It holds as Heirs does.
	UsedAsWallet
	// RosterRead has no content. Give it once the roster has been read afresh. It holds for the payments that were waiting when that read began.
	RosterRead
	// Remnants asks what a RemnantFinder finds in this chain, up to the transition that Key gives in decimal.
	Remnants
	// IsTeller asks whether Desk is a teller of any treasury. It holds for ever if the answer names a Treasury, since a member keeps its role.
	IsTeller
	// IsBank asks whether Desk is a bank of a treasury whose tellers are known. It holds for the payments that wait.
	IsBank
	// RowsIn has no content. Give it once Desk is no longer IsUnheard.
	// A lone key's has no Desk, and its answer waives the rows.
	RowsIn
	// SignTurnedDown asks At what time full disks may last have refused the sign of use of Desk.
	// It holds as Heirs does.
	SignTurnedDown
	// MoneyIn has no content. Give it once all that the treasury's members and banks had paid when it was asked is
	// booked, as far as it Credits the note's Orderer, or once the note may wait no longer. It holds for that note.
	MoneyIn
	// ListsIn has no answer. Try the step again with a later Facts.ListsRead.
	ListsIn
	// PricesIn has no content. Give it once the lists and offers that the mailbox had when it was asked are booked.
	// It holds for that note.
	PricesIn
)

// An Answer is what the operators said to a Need.
type Answer struct {
	Yes      bool
	Heirs    []format.Address
	Treasury format.Hash // that of the Desk, for Heirs and IsTeller; zero for a lone key
	At       slip.Time
	Value    []byte
	Remnants map[string]*Remnant
}

func (f *Facts) withinHorizon(key string) bool { return f.Horizon > 0 && IsVerdictFrom(key, f.Horizon) }

func (f *Facts) isTeller() bool { return f.Account.IsTeller(f.Self) }

// TrustsAsTeller reports a teller of one of the Trusted treasuries.
func (f *Facts) TrustsAsTeller(a format.Address) bool {
	for _, tellers := range f.Trusted {
		if slices.Contains(tellers, a) {
			return true
		}
	}
	return false
}

func (f *Facts) inRoster(a format.Address) bool { return f.Account != nil && f.Account.Index(a) >= 0 }

// isColleague reports the stamp of a member of this key's treasury. Operators vouch for that.
func (f *Facts) isColleague(stamp *format.Stamp) bool {
	return f.Account != nil && stamp != nil && stamp.Account == f.Treasury
}

func (f *Facts) lists(sender format.Address) bool {
	_, found := slices.BinarySearchFunc(f.Policy.Senders, sender, format.Address.Compare)
	return found
}

// PaysOutTo reports a bank of the roster, or a sender that this key lists. Its word is good for any amount.
func (f *Facts) PaysOutTo(key format.Address) bool {
	return f.Account.IsBank(key) || f.lists(key) && !f.Account.IsFormerBank(key)
}

func (f *Facts) hasTellers() bool { return f.Account != nil && len(f.Account.Tellers.Addresses) > 0 }

func (f *Facts) homeOf(a format.Address) format.Address {
	return slip.WalletOf(a).Home(f.Account.Tellers.Addresses)
}

// keeps reports whether this key is a wallet's home.
func (f *Facts) keeps(w slip.Wallet) bool {
	return f.hasTellers() && w.Home(f.Account.Tellers.Addresses) == f.Self
}
