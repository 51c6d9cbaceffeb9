package history

import (
	"cmp"

	"noterelay.example/noterelay/client/internal/crumb"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/client/internal/statestore"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
)

// A ChainSummary is the payouts and the edits of a row of transitions, as the store keeps them.
type ChainSummary struct {
	OnlyLasting bool // it leaves out the live records
	OnlyCrumbs  bool // of the payouts
	WithSteps   bool

	To      uint64 // the last transition
	Weight  uint64
	Steps   []Step
	Entries []statestore.Edit
	Records bool         // some are the register's
	Staged  func() error // stores the entries, if there are so many that they were staged
}

func (summary *ChainSummary) AddChange(net *format.Network, key format.Key, h *format.Header, sealed []byte) error {
	change, openErr := ledger.OpenChange(net, key, h, sealed)
	payouts, payoutsErr := change.AllPayouts(h.Number)
	if err := cmp.Or(openErr, payoutsErr); err != nil && !Spoiled(key, err) {
		return err
	}
	for i := range payouts {
		if summary.OnlyCrumbs {
			summary.Entries = append(summary.Entries, crumb.Leave(payouts[i].Key, payouts[i].Number))
		} else {
			summary.Entries = append(summary.Entries, layout.Put(layout.PayoutPrefix+string(payouts[i].Key[:]), payouts[i].Code))
		}
	}
	for _, e := range change.Edits {
		if e.Key != ledger.PayoutsKey && (!summary.OnlyLasting || lastingRecord(e.Key)) {
			summary.Entries, summary.Records = append(summary.Entries, statestore.Edit{Key: layout.RecordPrefix + e.Key, Value: e.Value}), true
		}
	}
	if summary.WithSteps {
		summary.Steps = append(summary.Steps, stepOf(net, h, change))
	}
	summary.To = h.Number
	summary.Weight += WeightOf(sealed)
	return nil
}
