package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

type (
	// A Roster is what amendments have made of an account's members.
	Roster = format.Roster
	// A NewKey records in a Roster that a desk's key was replaced.
	NewKey = format.NewKey
	// A Proposal is an account and its next Roster. Make one with Account.Propose, and have desks Sign it.
	Proposal = format.Proposal
	// An Approval is one desk's signature of a Proposal.
	Approval = format.Approval
)

// ErrSuperseded reports a proposal whose account has been amended in another way since. Propose it again.
var ErrSuperseded = errors.New("another change of the account came first")

func denied(err error) bool {
	problem, _ := errors.AsType[*Problem](err)
	return problem != nil && problem.Reason == wire.Denied
}

// Latest returns an account with all its amendments, verified.
// Operators tell only its members of those, so for any other key it returns account itself.
func (c *Client) Latest(ctx context.Context, key Key, account *Account) (*Account, error) {
	latest, err := c.readAccount(ctx, key, account, 0)
	if denied(err) {
		return account, nil
	}
	return account.Newer(latest), err
}

// readAccount returns a version of an account, or for 0 the latest. It is nil if there is no such amendment.
func (c *Client) readAccount(ctx context.Context, key Key, account *Account, version uint64) (*Account, error) {
	page, err := c.readChain(ctx, key, wire.ReadChain{Partition: Address(account.ID(c.net)), From: version, Changes: true}, 0)
	if err != nil || len(page.Stretch.Headers) == 0 {
		return nil, err
	}
	// The certificate vouches for the signatures, which an audit checks again.
	m, err := format.DecodeAmendment(page.Changes[0])
	if err != nil {
		return nil, err
	}
	amended := account.With(m.Roster, page.Stretch)
	if err := amended.Verify(c.net); err != nil {
		return nil, err
	}
	return amended, nil
}

// Amend commits a proposal that enough desks have signed, closes the chains of the desks that have left,
// and returns the amended account. The key may be any member's. But a change that removes a desk needs
// that desk's key, and the desk must have nothing left: otherwise the error is ErrStranded. See Writer.HandOver.
// After an error other than that, ErrInvalid or ErrSuperseded, call it again, with any key
// that stays if the desk has left. A desk that has begun to apply its removal stands still until that or another change is in force.
func (c *Client) Amend(ctx context.Context, key Key, p *Proposal, approvals []Approval) (*Account, error) {
	return c.amend(ctx, key, p, approvals, false)
}

// AmendAndAbandon is Amend that removes desks whatever they hold. Their balances are lost, and so is what they owe to wallets.
func (c *Client) AmendAndAbandon(ctx context.Context, key Key, p *Proposal, approvals []Approval) (*Account, error) {
	return c.amend(ctx, key, p, approvals, true)
}

// checkAmend finds what should stop a proposal from being submitted with this key. It reports whether that would remove a desk.
func (c *Client) checkAmend(ctx context.Context, key Key, p *Proposal) (removes bool, _ error) {
	custody, leavers := key.Custody(), Leavers(p)
	stays := p.Account.With(p.Roster, Stretch{}).AdmitsKey(key.Address(), &custody)
	isSoleLeaver := slices.Equal(leavers, []Address{key.Address()})
	if !stays && !isSoleLeaver {
		// A member that came later can only repeat the change, which closes chains.
		latest, err := c.Latest(ctx, key, &p.Account)
		if err != nil || latest.Version() >= p.Roster.Version && latest.AdmitsKey(key.Address(), &custody) {
			return false, err
		}
		return false, invalid(errors.New("a change must be applied with a key that stays in the account, or by the one desk that leaves"))
	}
	if err := c.CheckLeavers(ctx, key, p); err != nil || len(leavers) == 0 {
		return false, err
	}
	latest, err := c.Latest(ctx, key, &p.Account)
	return err == nil && latest.Version() < p.Roster.Version, err // otherwise it can only close chains
}

// checkSigners finds an approval that the operators would refuse, before a leaving desk stands still for it.
func (c *Client) checkSigners(ctx context.Context, key Key, p *Proposal, approvals []Approval) error {
	if farewell, err := c.farewellOf(ctx, key, &p.Account); err != nil || farewell != nil { // an earlier try may yet commit
		return err
	}
	return forEach(ctx, approvals, func(ctx context.Context, _ int, approval Approval) error {
		replaced, err := c.KeyReplaced(ctx, approval.Desk, approval.KeyCustody().Signer)
		if replaced {
			return invalid(fmt.Errorf("%s: %v. Apply it without that signature, or with one by the present key", wire.SignerReplaced, approval.Desk))
		}
		return err
	})
}

func (c *Client) amend(ctx context.Context, key Key, p *Proposal, approvals []Approval, abandon bool) (*Account, error) {
	amendment := format.Amendment{Proposal: *p, Approvals: approvals}
	if err := amendment.Check(c.net); err != nil {
		return nil, invalid(err)
	}
	removes, err := c.checkAmend(ctx, key, p)
	if err != nil {
		return nil, err
	}
	if removes && !abandon {
		if err := c.checkSigners(ctx, key, p, approvals); err != nil {
			return nil, err
		}
		amendment.Farewell, err = c.takeLeave(ctx, key, p)
	}
	if err == nil && !abandon && slices.Contains(p.Leavers(), key.Address()) {
		err = onlyIfPassing(ctx, c.leaveLastAnswer(ctx, key, p))
		if problem, is := errors.AsType[*Problem](err); is && problem.Reason == wire.DiskFull { // which must not keep a desk from leaving
			err = nil
		}
	}
	var committed *Stretch
	if err == nil {
		committed, err = c.submitAmendment(ctx, key, &amendment)
	}
	if errors.Is(err, ErrSuperseded) && slices.Contains(p.Leavers(), key.Address()) {
		return nil, c.resume(ctx, key, &p.Account)
	}
	if err != nil {
		return nil, err
	}
	account := p.Account.With(p.Roster, *committed)
	toClose := p.Roster.Left
	if account.HasLeft(key.Address()) { // it may close no chain but its own
		toClose = []Address{key.Address()}
	} else if !account.Admits(key.Address()) { // only a later version shows that it may close any
		account, err = c.Latest(ctx, key, account)
		if err != nil {
			return nil, err
		}
	}
	for _, desk := range toClose {
		err = cmp.Or(err, c.closeChain(ctx, key, account, desk))
	}
	return account, cmp.Or(err, c.announceBanks(ctx, key, &p.Account, account))
}

// submitAmendment commits an amendment, once the bequest of a desk that it removes is in its heir's mailbox.
func (c *Client) submitAmendment(ctx context.Context, key Key, m *format.Amendment) (committed *Stretch, err error) {
	standsStill, heir := "the desk stands still", m.Farewell.Heir()
	if heir != nil {
		standsStill = fmt.Sprintf("the desk has named %v as its heir, and stands still", *heir)
		_, err = c.awaitDelivery(ctx, key.Address(), *heir)
	}
	t := m.Transition(c.net)
	if err == nil {
		committed, err = c.submitControl(ctx, link.Call{Key: &key}, format.Claim{}, t)
	}
	switch {
	case err == nil && committed.Headers[0].SubRoot != t.SubRoot:
		return nil, ErrSuperseded
	case err == nil || m.Farewell == nil:
		return committed, err
	case turnsDown(err): // which would say that nothing has changed
		err = errors.New(err.Error())
	}
	return nil, fmt.Errorf("%w: %s until this or another change is in force: %w", ErrInDoubt, standsStill, err)
}

// auditAmendments checks that enough desks signed each amendment, and that they account for all of a root's leaves.
func (c *Client) auditAmendments(ctx context.Context, key Key, account *Account, root *Root) error {
	partitions := account.Founded().Partitions
	for page, err := range c.walk(ctx, key, wire.ReadChain{Partition: Address(root.Account), From: 1, Changes: true}, 0) {
		if denied(err) { // there are none, and the operator has yet to hear of the account
			break
		}
		if err != nil {
			return err
		}
		for i, change := range page.Changes {
			m, err := format.OpenAmendment(c.net, &page.Stretch.Headers[i], change)
			if err != nil {
				return fmt.Errorf("%w: amendment %d: %w", ErrAudit, page.Stretch.Headers[i].Number, err)
			}
			partitions = account.With(m.Roster, Stretch{}).Partitions
		}
	}
	for i, leaf := range root.Leaves {
		if i >= len(partitions) || leaf.Partition != partitions[i] {
			return fmt.Errorf("%w: the root has a leaf for %s, which no amendment has added", ErrAudit, leaf.Partition)
		}
	}
	return nil
}
