package booking

import (
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/money"
)

var RosterRead = money.Need{Question: money.RosterRead}

func PaysBank(account *format.Account, batch []api.Outgoing) bool {
	return slices.ContainsFunc(batch, func(out api.Outgoing) bool { return out.Amount > 0 && account.IsBank(out.To) })
}
