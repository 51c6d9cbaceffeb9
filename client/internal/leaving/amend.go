package leaving

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/closing"
	"noterelay.example/noterelay/client/internal/members"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// announceBanks sends that note to each teller, if a change of members that is in force has altered the banks.
func announceBanks(ctx context.Context, c *remote.Conn, key format.Key, before, after *format.Account) error {
	if !slices.ContainsFunc(after.AllBanks(), func(bank format.Address) bool { return before.IsBank(bank) != after.IsBank(bank) }) {
		return nil
	}
	added := slices.DeleteFunc(slices.Clone(after.AllBanks()), before.EverBank)
	var notes []format.Note
	for _, teller := range before.Tellers.Addresses {
		note, err := api.Seal(c.Net, remote.FirstKey(key), api.Payment{To: teller, Memo: partition.BanksChanged(added)})
		if err != nil {
			return err
		}
		notes = append(notes, note)
	}
	for _, sent := range c.SendNotes(ctx, notes...) {
		if sent.Err != nil {
			return fmt.Errorf("%w: the change is in force, but a teller may not have heard of it: %s", api.ErrInDoubt, sent.Err.Error())
		}
	}
	return nil
}

// Amend commits a proposal that enough desks have signed, closes the chains of the desks that have left,
// and returns the amended account. The key may be any member's. But a change that removes a desk needs
// that desk's key, and the desk must have nothing left: otherwise the error is ErrStranded. See Writer.HandOver.
// After an error other than that, ErrInvalid or ErrSuperseded, call it again, with any key
// that stays if the desk has left. A desk that has begun to apply its removal stands still until that or another change is in force.
func Amend(ctx context.Context, c partition.Opener, key format.Key, p *format.Proposal, approvals []format.Approval) (*format.Account, error) {
	return amend(ctx, c, key, p, approvals, false)
}

// AmendAndAbandon is Amend that removes desks whatever they hold. Their balances are lost, and so is what they owe to wallets.
func AmendAndAbandon(ctx context.Context, c partition.Opener, key format.Key, p *format.Proposal, approvals []format.Approval) (*format.Account, error) {
	return amend(ctx, c, key, p, approvals, true)
}

func amend(ctx context.Context, c partition.Opener, key format.Key, p *format.Proposal, approvals []format.Approval, abandon bool) (*format.Account, error) {
	amendment := format.Amendment{Proposal: *p, Approvals: approvals}
	if err := amendment.Check(c.Net); err != nil {
		return nil, api.Invalid(err)
	}
	removes, err := members.CheckAmend(ctx, c.Conn, key, p)
	if err != nil {
		return nil, err
	}
	if removes && !abandon {
		if err := members.CheckSigners(ctx, c.Conn, key, p, approvals); err != nil {
			return nil, err
		}
		amendment.Farewell, err = TakeLeave(ctx, c, key, p)
	}
	if err == nil && !abandon && slices.Contains(p.Leavers(), key.Address()) {
		err = api.OnlyIfPassing(ctx, closing.LeaveLastAnswer(ctx, c, key, p))
		if problem, is := errors.AsType[*wire.Problem](err); is && problem.Reason == wire.DiskFull { // which must not keep a desk from leaving
			err = nil
		}
	}
	var committed *format.Stretch
	if err == nil {
		committed, err = members.SubmitAmendment(ctx, c.Conn, key, &amendment)
	}
	if errors.Is(err, members.ErrSuperseded) && slices.Contains(p.Leavers(), key.Address()) {
		return nil, resume(ctx, c, key, &p.Account)
	}
	if err != nil {
		return nil, err
	}
	account := p.Account.With(p.Roster, *committed)
	toClose := p.Roster.Left
	if account.HasLeft(key.Address()) { // it may close no chain but its own
		toClose = []format.Address{key.Address()}
	} else if !account.Admits(key.Address()) { // only a later version shows that it may close any
		account, err = c.Latest(ctx, key, account)
		if err != nil {
			return nil, err
		}
	}
	for _, desk := range toClose {
		err = cmp.Or(err, partition.CloseChain(ctx, c.Conn, key, account, desk))
	}
	return account, cmp.Or(err, announceBanks(ctx, c.Conn, key, &p.Account, account))
}
