package members

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/link"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// ErrSuperseded reports a proposal whose account has been amended in another way since. Propose it again.
var ErrSuperseded = errors.New("another change of the account came first")

// CheckAmend finds what should stop a proposal from being submitted with this key. It reports whether that would remove a desk.
func CheckAmend(ctx context.Context, c *remote.Conn, key format.Key, p *format.Proposal) (removes bool, _ error) {
	custody, leavers := key.Custody(), Leavers(p)
	stays := p.Account.With(p.Roster, format.Stretch{}).AdmitsKey(key.Address(), &custody)
	isSoleLeaver := slices.Equal(leavers, []format.Address{key.Address()})
	if !stays && !isSoleLeaver {
		// A member that came later can only repeat the change, which closes chains.
		latest, err := c.Latest(ctx, key, &p.Account)
		if err != nil || latest.Version() >= p.Roster.Version && latest.AdmitsKey(key.Address(), &custody) {
			return false, err
		}
		return false, api.Invalid(errors.New("a change must be applied with a key that stays in the account, or by the one desk that leaves"))
	}
	if err := checkPlaces(ctx, c, key, p); err != nil {
		return false, err
	}
	if err := CheckLeavers(ctx, c, key, p); err != nil || len(leavers) == 0 {
		return false, err
	}
	latest, err := c.Latest(ctx, key, &p.Account)
	return err == nil && latest.Version() < p.Roster.Version, err // otherwise it can only close chains
}

// checkPlaces refuses to give a new member another's place in the root. A recovery can lose the change that added a
// member, and keep its chain. Roots never go back, so none would match the account again.
func checkPlaces(ctx context.Context, c *remote.Conn, key format.Key, p *format.Proposal) error {
	known, next := len(p.Account.Partitions), p.Account.With(p.Roster, format.Stretch{}).Partitions
	if len(next) == known {
		return nil
	}
	if mark, err := c.LastRecovery(ctx, format.Address(p.Account.ID(c.Net))); err != nil || mark == 0 {
		return err
	}
	if latest, err := c.Latest(ctx, key, &p.Account); err != nil || latest.Version() >= p.Roster.Version {
		return err // it is a repeat, or is superseded
	}
	root, err := c.Root(ctx, key, &p.Account)
	if err != nil {
		return err
	}
	for i := known; i < min(len(root.Leaves), len(next)); i++ {
		if lost := root.Leaves[i].Partition; lost != next[i] {
			return api.Invalid(fmt.Errorf("a recovery has lost the change that added %v, which keeps its place: "+
				"apply that again, or add that member first", lost))
		}
	}
	return nil
}

// CheckSigners finds an approval that the operators would refuse, before a leaving desk stands still for it.
func CheckSigners(ctx context.Context, c *remote.Conn, key format.Key, p *format.Proposal, approvals []format.Approval) error {
	if farewell, err := FarewellOf(ctx, c, key, &p.Account); err != nil || farewell != nil { // an earlier try may yet commit
		return err
	}
	return api.ForEach(ctx, approvals, func(ctx context.Context, _ int, approval format.Approval) error {
		replaced, err := c.KeyReplaced(ctx, approval.Desk, approval.KeyCustody().Signer)
		if replaced {
			return api.Invalid(fmt.Errorf("%s: %v. Apply it without that signature, or with one by the present key", wire.SignerReplaced, approval.Desk))
		}
		return err
	})
}

// SubmitAmendment commits an amendment, once the bequest of a desk that it removes is in its heir's mailbox.
func SubmitAmendment(ctx context.Context, c *remote.Conn, key format.Key, m *format.Amendment) (committed *format.Stretch, err error) {
	standsStill, heir := "the desk stands still", m.Farewell.Heir()
	if heir != nil {
		standsStill = fmt.Sprintf("the desk has named %v as its heir, and stands still", *heir)
		_, err = awaitDelivery(ctx, c, key.Address(), *heir)
	}
	t := m.Transition(c.Net)
	if err == nil {
		committed, err = c.SubmitControl(ctx, link.Call{Key: &key}, format.Claim{}, t)
	}
	switch {
	case err == nil && committed.Headers[0].SubRoot != t.SubRoot:
		return nil, ErrSuperseded
	case err == nil || m.Farewell == nil:
		return committed, err
	case TurnsDown(err): // which would say that nothing has changed
		err = errors.New(err.Error())
	}
	return nil, fmt.Errorf("%w: %s until this or another change is in force: %w", api.ErrInDoubt, standsStill, err)
}

// AuditAmendments checks that enough desks signed each amendment, and that they account for all of a root's leaves.
func AuditAmendments(ctx context.Context, c *remote.Conn, key format.Key, account *format.Account, root *format.Root) error {
	partitions := account.Founded().Partitions
	for page, err := range c.Walk(ctx, key, wire.ReadChain{Partition: format.Address(root.Account), From: 1, Changes: true}, 0) {
		if remote.Denied(err) { // there are none, and the operator has yet to hear of the account
			break
		}
		if err != nil {
			return err
		}
		for i, change := range page.Changes {
			m, err := format.OpenAmendment(c.Net, &page.Stretch.Headers[i], change)
			if err != nil {
				return fmt.Errorf("%w: amendment %d: %w", api.ErrAudit, page.Stretch.Headers[i].Number, err)
			}
			partitions = account.With(m.Roster, format.Stretch{}).Partitions
		}
	}
	for i, leaf := range root.Leaves {
		if i >= len(partitions) || leaf.Partition != partitions[i] {
			return fmt.Errorf("%w: the root has a leaf for %s, which no amendment has added", api.ErrAudit, leaf.Partition)
		}
	}
	return nil
}
