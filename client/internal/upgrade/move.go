package upgrade

import (
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// UnsweptKey is present while wallets may wait for a desk to say that it has swept: since its conversion, or since it inherited.
// Until then it sweeps only after an empty mailbox, whose earlier payments and returns draw on the debts.
const UnsweptKey = "z"

// A Move empties a table that only earlier releases filled.
type Move struct {
	Table  string
	AtOnce int // how many keys one Step takes
	Step   func(d *money.Draft, keys []string) money.Verdict
}

// The moves.
var (
	// Shares go out of a wallet's own balance.
	Shares = Move{ledger.BackingKey(""), 1, func(d *money.Draft, keys []string) money.Verdict { return d.Convert(keys[0][1:]) }}
	// Held returns go as slips.
	Held = Move{ledger.HeldPrefix, 1, releaseHeld}
	// Debts go to the tellers. So many are small enough for operators that are short of space.
	Debts = Move{ledger.OwedPrefix, 200, (*money.Draft).Sweep}
)

// A heldReturn is the record under a ledger.HeldKey.
type heldReturn struct {
	to format.Address
	seal.Content
}

func (h *heldReturn) Code(c *codec.Coder) {
	h.to.Code(c)
	c.Text(&h.Asset, ledger.MaxAsset)
	codec.Uint(c, &h.Amount)
	c.Bytes(&h.Memo, seal.MaxMemo)
	h.Route.Code(c)
}

func releaseHeld(d *money.Draft, keys []string) money.Verdict {
	var held heldReturn
	if codec.Decode(d.Get(keys[0]), &held) != nil || !strings.HasPrefix(keys[0], ledger.HeldPrefix+string(held.to[:])) {
		held = heldReturn{} // a thief's record is only deleted
	}
	return d.ReleaseEarlier(keys[0], held.to, &held.Content)
}

// EndSweep has a desk with no debts left say so.
func EndSweep(d *money.Draft) money.Verdict {
	verdict := d.EndSweep()
	if verdict.Done() {
		d.Set(UnsweptKey, nil)
	}
	return verdict
}

// AccountKey is present if a desk was paid as a wallet and cannot turn that down: an earlier release paid it, or its account at a teller is open.
const AccountKey = "za"

// NoteAccount reports whether a note that a desk has booked tells of such money.
func (c Chain) NoteAccount(b Books, note *money.Note, verdict money.Verdict) bool {
	if c.Treasury == (format.Hash{}) || note.Stamp == nil || note.Stamp.Account != c.Treasury {
		return false
	}
	advice, is := note.Slip.(*slip.Advice)
	holds := verdict.Reason == slip.AtHome || is && advice.Open && (len(advice.Balances) > 0 || advice.Partial)
	if holds {
		b.Set(AccountKey, []byte{1})
	}
	return holds
}

// IsCollected reports the advice of a credit that a desk must not turn down, since it has that whole account paid to itself.
func IsCollected(b Books, facts *money.Facts, note *money.Note) bool {
	advice, is := note.Slip.(*slip.Advice)
	return is && advice.Event == slip.Credited && facts.Account != nil && note.Stamp.Account == facts.Treasury && facts.Account.IsTeller(note.From) && b.Get(AccountKey) != nil
}
