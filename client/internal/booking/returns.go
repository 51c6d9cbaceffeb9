package booking

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

// A returnKind says what a writer knows of the money that it returns.
type returnKind int

const (
	StrangersMoney returnKind = iota // which anyone can forge
	KnownMoney                       // from a sender that the writer names
	ReturnKinds
)

// A ReturnAllowance is one draft's part of that.
type ReturnAllowance struct {
	Sent, Most int
	MayPass    [ReturnKinds]int              // how many more may go ahead of the held ones
	Passed     [ReturnKinds][]format.Address // the payers of those that do, each once
	Holds      bool                          // it has met a full mailbox, and so may have put a return in the register
	Paced      bool                          // it has put one there, having sent as many as it may
}

// ReleaseHeld sends what is held under key, if it still is.
func (d *Draft) ReleaseHeld(key string) {
	if d.Get(key) == nil {
		return
	}
	if d.Release(key).Outcome == money.SentBack {
		d.Returns.Sent++
	}
	d.Needed = true
}

// Spend reports whether one more return may go now.
func (a *ReturnAllowance) Spend(to format.Address, known bool) bool {
	kind := StrangersMoney
	if known {
		kind = KnownMoney
	}
	switch {
	case a.Sent < a.Most:
		a.Sent++
	case len(a.Passed[kind]) < a.MayPass[kind] && !slices.Contains(a.Passed[kind], to):
		a.Passed[kind] = append(a.Passed[kind], to)
	default:
		a.Paced = true
		return false
	}
	return true
}
