package session

import (
	"context"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/cli/command"
)

// bankAdvicePatience is short, since a desk must start during an outage too.
const bankAdvicePatience = time.Second

// adviseOnBanks says where a desk's flags and its account's roster differ about a sender.
func (s *Session) adviseOnBanks(stated *StatedPolicy) {
	named := stated.stop
	if stated.flag != nil {
		named = slices.Concat(named, stated.flag.Senders)
	}
	if len(named) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(s.Cmd.Context(), bankAdvicePatience)
	defer cancel()
	account, err := s.AccountOf(ctx, s.Key)
	if err != nil || account == nil {
		return
	}
	for _, sender := range named {
		switch stops := slices.Contains(stated.stop, sender); {
		case stops && account.IsBank(sender):
			command.Progress(s.Cmd, "%v is a bank of the account, so every desk still credits it. To end that, remove it with 'noterelay account propose'.", sender)
		case !stops && account.IsFormerBank(sender):
			command.Progress(s.Cmd, "%v was removed from the account's banks, so no desk credits it.", sender)
		case !stops && !account.IsBank(sender) && len(account.Desks()) > 1:
			command.Progress(s.Cmd, "%v is not a bank of the account, so it can spend again what other desks pay it. To end that, add it with 'noterelay account propose'.", sender)
		}
	}
}
