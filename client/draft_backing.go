package client

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A share is what one desk owes this wallet. One record holds 64 bits of each, and another whatever passes that.
type share struct {
	Desk   Address
	Amount Amount
}

// shares is a wallet's own record of the desks that owe it an asset.
type shares []share

func (s shares) index(desk Address) int {
	return slices.IndexFunc(s, func(s share) bool { return s.Desk == desk })
}

// with adds to a desk's share. A desk that is one too many gets none.
func (s shares) with(desk Address, amount Amount) shares {
	if i := s.index(desk); i >= 0 {
		s[i].Amount = s[i].Amount.AddWrap(amount)
	} else if len(s) < format.MaxPartitions {
		s = append(s, share{desk, amount})
	}
	return s
}

// upTo returns as much of an amount as the share covers.
func (s share) upTo(amount uint64) uint64 {
	if s.Amount.Cmp64(amount) < 0 {
		return s.Amount.Lo
	}
	return amount
}

func (d *draft) backing(asset string) (all shares) {
	var backing ledger.Backing
	d.load(ledger.BackingKey(asset), &backing)
	for _, s := range backing {
		all = append(all, share{s.Desk, Amount{Lo: s.Amount}})
	}
	var excess ledger.Excess
	d.load(ledger.ExcessKey(asset), &excess)
	for _, s := range excess {
		all = all.with(s.Desk, Amount(s.Amount))
	}
	return all
}

func (d *draft) setBacking(asset string, all shares) {
	var backing ledger.Backing
	var excess ledger.Excess
	for _, s := range all {
		low := s.upTo(math.MaxUint64)
		if low > 0 {
			backing = append(backing, ledger.Share{Desk: s.Desk, Amount: low})
		}
		if rest := s.Amount.Sub64(low); !rest.IsZero() {
			excess = append(excess, ledger.ExcessShare{Desk: s.Desk, Amount: ledger.Sum(rest)})
		}
	}
	var value []byte
	if len(backing) > 0 {
		value = codec.Encode(&backing)
	}
	d.set(ledger.BackingKey(asset), value)
	if len(excess) > 0 {
		d.set(ledger.ExcessKey(asset), codec.Encode(&excess))
	} else if d.get(ledger.ExcessKey(asset)) != nil {
		d.set(ledger.ExcessKey(asset), nil)
	}
}

// addBacking has a wallet remember that the desk which paid a note owes it more.
func (d *draft) addBacking(note *Incoming, amount uint64) {
	d.meet(note.From, note.Stamp.Account)
	d.addShare(note.From, note.Asset, Amount{Lo: amount})
}

func (d *draft) addShare(desk Address, asset string, amount Amount) {
	d.setBacking(asset, d.backing(asset).with(desk, amount))
}

// restoreBacking undoes a part that came back. If the desk says that it owes less than the wallet
// thought, the wallet believes it, or every later payment might go to that desk and come back.
// That happens with money from a desk's program that kept no record.
func (d *draft) restoreBacking(note *Incoming) {
	d.addBacking(note, note.Amount)
	d.learnFromReturn(note)
	owed, said := figureAfter(reasonNotOwed, note.Memo)
	if !said {
		return
	}
	backing := d.backing(note.Asset)
	if i := backing.index(note.From); i >= 0 {
		backing[i].Amount = Amount{Lo: backing[i].upTo(owed)}
	}
	d.setBacking(note.Asset, backing)
}

func (d *draft) spendBacking(asset string, parts []Part) {
	if len(parts) == 0 {
		return
	}
	backing := d.backing(asset)
	for _, part := range parts {
		s := &backing[backing.index(part.Via)]
		s.Amount = s.Amount.Sub64(part.Amount)
	}
	d.setBacking(asset, backing)
}

// figureAfter returns the number that a memo gives after these words, if that is all that it says.
func figureAfter(words string, memo []byte) (figure uint64, said bool) {
	digits, said := strings.CutPrefix(string(memo), words)
	figure, err := strconv.ParseUint(digits, 10, 64)
	return figure, said && err == nil
}
