package upgrade

import (
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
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
