package booking

import (
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

var RosterRead = money.Need{Question: money.RosterRead}

func PaysBank(account *format.Account, batch []api.Outgoing) bool {
	return slices.ContainsFunc(batch, func(out api.Outgoing) bool { return out.Amount > 0 && account.IsBank(out.To) })
}

// amendable reports a reason that a change of members can end.
func amendable(reason slip.Reason) bool { return reason == slip.NoTellers || reason == slip.FormerBank }

// MayAwaitRoster reports payments that are to a bank, or that may be refused for such a reason.
func MayAwaitRoster(account *format.Account, batch []api.Outgoing) bool {
	return slices.ContainsFunc(batch, func(out api.Outgoing) bool {
		return out.Amount > 0 && (account.EverBank(out.To) || len(account.Tellers.Addresses) == 0)
	})
}
