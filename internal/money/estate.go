package money

import (
	"slices"
	"strconv"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
)

// EstateTables are those that a desk hands to its heir.
var EstateTables = []string{ledger.OutputKeyPrefix, ledger.OwedPrefix, ledger.PaidOutPrefix, SuspenseTable, DisputedTable}

// CopiedTables are those that the heir gets a copy of, since a return may reach either desk.
var CopiedTables = []string{SettledTable}

// AllSettledRecord is in an heir's register once that has the record of every payment which a leaver made out of suspense.
func AllSettledRecord(leaver format.Address) ledger.Edit {
	return ledger.Edit{Key: SettledTable + string(leaver[:]), Value: leaver[:len(slip.Wallet{})]}
}

// maxHandedRecord is more than any true record takes. A thief's longer ones must not make the note too long.
const maxHandedRecord = 512

// HandOver moves up to slip.MaxEstate balances, and fewer than that of these records, into one note for the heir.
// Each such note also has the key that opens the desk's outputs. Repeat it until the desk has nothing left, and at least once.
// A record of a table that these rules do not know goes as it is, for the heir's caller to enter.
func (d *Draft) HandOver(heir format.Address, keys []string) Verdict {
	if d.awaitsRows() {
		return because(Refused, slip.Misrouted)
	}
	return d.sendEstate(heir, func(estate *slip.Estate) {
		for _, b := range slices.Clone(d.Balances) {
			if !b.Amount.IsZero() && len(estate.Balances) < slip.MaxEstate && d.debit(b.Asset, b.Amount) {
				estate.Balances = append(estate.Balances, b)
			}
		}
		for _, key := range keys[:min(len(keys), slip.MaxEstate-1)] {
			d.copyInto(estate, key)
			d.set(key, nil)
		}
	})
}

// Bequeath sends the heir a copy of fewer than slip.MaxEstate records that hold no money, for the version of the account that is to remove the desk.
func (d *Draft) Bequeath(heir format.Address, keys []string, version uint64) Verdict {
	return d.sendEstate(heir, func(estate *slip.Estate) {
		estate.Version = version
		for _, key := range keys {
			d.copyInto(estate, key)
		}
	})
}

func (d *Draft) sendEstate(heir format.Address, fill func(*slip.Estate)) Verdict {
	return d.step(paymentRoom, func() Verdict {
		if f := d.facts; heir == f.Self || !f.inRoster(heir) || f.Account.IsTeller(heir) || f.isTeller() {
			return because(Refused, slip.Misrouted)
		}
		estate := &slip.Estate{Keys: []ledger.LeftKey{{Desk: d.facts.Self, Key: d.facts.OutputKey}}}
		estate.Records = []ledger.Edit{AllSettledRecord(d.facts.Self)} // the copies of those come before any other part
		fill(estate)
		d.send(heir, estate)
		return Verdict{Outcome: Paid}
	})
}

func (d *Draft) copyInto(estate *slip.Estate, key string) {
	switch key[:1] {
	case ledger.OutputKeyPrefix:
		if value := d.get(key); len(key) == len(ledger.OutputKeyKey(format.Address{})) && len(value) == len(d.facts.OutputKey) {
			estate.Keys = append(estate.Keys, ledger.LeftKey{Desk: format.Address([]byte(key[1:])), Key: [32]byte(value)})
		}
	case ledger.OwedPrefix:
		if debt, ok := d.holding(key); ok {
			estate.Debts = append(estate.Debts, debt)
		}
	case SuspenseTable:
		if held, ok := d.holding(key); ok {
			estate.Suspense = append(estate.Suspense, held)
		}
	case ledger.PaidOutPrefix:
		if sum := d.sum(key); !sum.IsZero() {
			estate.Payouts = append(estate.Payouts, slip.Payout{Key: key[1:], Sum: ledger.Sum(sum)})
		}
	default:
		if value := d.get(key); value != nil && len(value) <= maxHandedRecord {
			estate.Records = append(estate.Records, ledger.Edit{Key: key, Value: value})
			d.Sealed += len(key) + len(value) + editBytes
		}
	}
}

// inherit adds a colleague's estate to this desk's books. It cannot be turned down, since its desk may be gone.
func (d *Draft) inherit(stamp *format.Stamp, estate *slip.Estate) Verdict {
	if !d.facts.isColleague(stamp) {
		return because(Read, slip.Untrusted)
	}
	if estate.Version > 0 && !d.ask(Need{Question: Removed, Desk: stamp.Partition, Key: strconv.FormatUint(estate.Version, 10)}).Yes {
		return Verdict{Why: slip.Why{Reason: slip.Misrouted, Words: "it holds the records of a desk that was to leave, and another change came first"}}
	}
	verdict := Verdict{Outcome: Credited}
	for _, b := range estate.Balances {
		if d.facts.isTeller() || !d.credit(b.Asset, b.Amount, ledger.MaxAssets) {
			verdict = d.suspend(slip.WalletOf(stamp.Partition), b.Asset, b.Amount, slip.ManyAssets)
		}
	}
	for _, debt := range estate.Debts {
		d.add(debtKey(debt.Owner, debt.Asset), amount(debt.Amount))
	}
	for _, held := range estate.Suspense {
		d.add(SuspenseKey(held.Owner, held.Asset), amount(held.Amount))
	}
	for _, paid := range estate.Payouts {
		d.add(ledger.PaidOutPrefix+paid.Key, amount(paid.Sum))
	}
	for _, record := range estate.Records {
		var handed disputes
		if strings.HasPrefix(record.Key, SettledTable) && len(record.Value) == len(slip.Wallet{}) {
			d.set(record.Key, record.Value)
		} else if strings.HasPrefix(record.Key, DisputedTable) && codec.Decode(record.Value, &handed) == nil {
			d.addDisputes(record.Key, handed...)
		} else if strings.HasPrefix(record.Key, CameBackTable) && codec.Decode(record.Value, new(cameBack)) == nil {
			d.set(record.Key, record.Value)
		}
	}
	for _, left := range estate.Keys {
		d.set(ledger.OutputKeyKey(left.Desk), left.Key[:])
	}
	return verdict
}
