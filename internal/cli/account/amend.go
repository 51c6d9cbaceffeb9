package account

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/wire"
)

const abandonFlag = "abandon"

func accountProposeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "propose --account FILE --key FILE --out FILE",
		Short: "Write a change of an account's members, for its desks to sign",
		Long: `Write a change of an account's members or banks. Nothing changes until enough desks have
signed it with 'account sign', and someone runs 'account apply'.

If an account was founded to need every desk, its first change must give --threshold.
An account without tellers gets all of them by one change, so add all their cards at once.`,
		Example: "  noterelay account propose --account treasury.toml --key fx.key --add loans.card --out loans.change",
	}
	threshold := cmd.Flags().Uint16("threshold", 0, "how many desks must sign later changes")
	cards := cmd.Flags().StringArray("add", nil, "add the desk, tellers, auditor or bank of this card `file`; may be repeated")
	removed := cmd.Flags().StringArray("remove", nil, "remove the desk, auditor or bank with this `address`; may be repeated")
	newKey := cmd.Flags().Bool("new-key", false, "take the vote and the reads from the keys that --key has replaced")
	newFile, setClaimPeriod := command.AddNewFileFlag(cmd, "change"), addClaimPeriodFlag(cmd)
	return session.AsAccountReader(cmd, func(s *session.Session, account *client.Account) error {
		p := account.Propose()
		if cmd.Flags().Changed("threshold") {
			p.Roster.Threshold = *threshold
		} else if account.Version() == 0 && account.Threshold == 0 && p.Roster.Threshold > majorityOf(account) {
			return command.FlagError("threshold", errors.New("an account's first change must say how many desks sign later ones, such as a majority"))
		}
		out, err := newFile()
		err = errors.Join(err, command.FlagError("add", addMembers(p, *cards)), command.FlagError("remove", removeMembers(p, *removed)), setClaimPeriod(&p.Roster.Tellers))
		if err == nil && *newKey {
			err = command.FlagError("new-key", recordNewKey(p, s.Key))
		}
		if err == nil {
			err = command.BadInput(p.Check(s.Network()))
		}
		if err == nil {
			err = s.CheckLeavers(cmd.Context(), s.Key, p)
		}
		if err == nil {
			err = command.FlagError("out", files.Create(out, files.ProofText(p), 0o644))
		}
		if err != nil {
			return err
		}
		return emitProposal(s, p, fmt.Sprintf("It needs the signatures of %d desks: send them %s.", account.Roster().Threshold, command.Printable(out)))
	})
}

func addMembers(p *client.Proposal, cards []string) error {
	members, err := readMembers(cards)
	var tellers []client.Address
	for _, m := range members {
		switch {
		case m.Role == files.RoleBank && p.Account.IsBank(m.Address):
			return fmt.Errorf("%v is a bank of the account already", m.Address)
		case m.Role == files.RoleBank:
			p.Roster.AddBank(m.Address)
		case p.Account.Index(m.Address) >= 0 || p.Account.Admits(m.Address):
			return fmt.Errorf("%v is in the account, or has left it: a new member needs a new key", m.Address)
		case m.Role == files.RoleTeller:
			tellers = append(tellers, m.Address)
		case m.Role == files.RoleDesk:
			p.Roster.Joined = append(p.Roster.Joined, m.Address)
		default:
			p.Roster.Auditors = append(p.Roster.Auditors, m.Address)
		}
	}
	if len(tellers) > 0 {
		p.Roster.AddTellers(tellers...)
	}
	return err
}

func removeMembers(p *client.Proposal, addresses []string) error {
	for _, text := range addresses {
		address, err := client.ParseAddress(text)
		switch {
		case err != nil:
			return err
		case p.Account.IsBank(address):
			p.Roster.RemoveBank(address)
		case !p.Account.Admits(address):
			return fmt.Errorf("%v is not a member of the account, or one of its banks", address)
		case p.Account.Index(address) >= 0:
			p.Roster.Left = append(p.Roster.Left, address)
		}
		p.Roster.Auditors = slices.DeleteFunc(p.Roster.Auditors, func(a client.Address) bool { return a == address })
	}
	return nil
}

func recordNewKey(p *client.Proposal, key client.Key) error {
	custody := key.Custody()
	if custody.Generation == 0 {
		return errors.New("give as --key the key that 'noterelay desk recover' wrote")
	}
	others := slices.DeleteFunc(p.Roster.NewKeys, func(k client.NewKey) bool { return k.Desk == key.Address() })
	p.Roster.NewKeys = append(others, client.NewKey{Desk: key.Address(), Recovery: custody.Recovery, Generation: custody.Generation})
	return nil
}

// emitProposal prints every difference that a proposal makes, since people sign on the strength of this.
func emitProposal(s *session.Session, p *client.Proposal, next string) error {
	before, after := p.Account.Roster(), p.Roster
	changes := slices.Concat(
		describeNew("desk %v joins", after.Joined, slices.Concat(before.Joined, after.Tellers.Addresses)),
		describeNew("teller %v joins for good: it holds the money of its share of the wallets", after.Tellers.Addresses, before.Tellers.Addresses),
		describeNew("a new wallet has %v to claim a payment", []time.Duration{after.Tellers.ClaimPeriod()}, []time.Duration{before.Tellers.ClaimPeriod()}),
		describeNew("desk %v leaves", after.Left, before.Left),
		describeNew("auditor %v joins", after.Auditors, before.Auditors),
		describeNew("auditor %v leaves", before.Auditors, after.Auditors),
		describeNew("%v becomes a bank: it can deposit any amount, and all that desks owe it counts as paid out, for good", after.Banks, before.Banks),
		describeNew("bank %v is removed: no desk credits it, pays it or lets it spend", after.FormerBanks, before.FormerBanks),
		describeNew("no longer: %v", before.NewKeys, after.NewKeys),
		describeNew("%v", after.NewKeys, before.NewKeys),
		[]string{fmt.Sprintf("%d desks must sign later changes", after.Threshold)},
	)
	id := p.Account.ID(s.Network())
	return command.Emit(s.Cmd, map[string]any{"id": id, "version": after.Version, "changes": changes},
		fmt.Sprintf("Change %d of account %q (%v):\n  %s\n%s", after.Version, p.Account.Name, id, strings.Join(changes, "\n  "), next))
}

// describeNew returns a line for each of items that is not among the old ones.
func describeNew[T comparable](layout string, items, old []T) (lines []string) {
	for _, item := range items {
		if !slices.Contains(old, item) {
			lines = append(lines, fmt.Sprintf(layout, item))
		}
	}
	return lines
}

// addChangeFlag adds a required --change, and returns the function that reads and checks its file.
func addChangeFlag(cmd *cobra.Command) func(*session.Session, *client.Account) (*client.Proposal, error) {
	path := cmd.Flags().String("change", "", "the `file` from 'account propose' (required)")
	command.Require(cmd, "change")
	return func(s *session.Session, account *client.Account) (*client.Proposal, error) {
		p := new(client.Proposal)
		err := files.ReadProof(*path, p)
		if err == nil {
			err = p.Check(s.Network())
		}
		if err == nil && p.Account.ID(s.Network()) != account.ID(s.Network()) {
			err = errors.New("this is a change of another account")
		}
		return p, command.FlagError("change", err)
	}
}

func accountSignCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign --account FILE --key FILE --change FILE --out FILE",
		Short: "Show a change of an account's members, and sign it as a desk",
		Long: `Show a change, and write this desk's signature of it. Nothing is sent, and a running desk
is not disturbed. Read what is printed before you pass the signature on: it cannot be withdrawn.

A desk cannot sign its own leaving while it has money, waiting notes or debts to wallets.
'account hand-over' gives those to another desk.`,
		Example: "  noterelay account sign --account treasury.toml --key fx.key --change loans.change --out fx.approval",
	}
	readChange, newFile := addChangeFlag(cmd), command.AddNewFileFlag(cmd, "signature")
	abandon := cmd.Flags().Bool(abandonFlag, false, "leave even if money is lost with this desk")
	return session.AsAccountReader(cmd, func(s *session.Session, account *client.Account) error {
		p, changeErr := readChange(s, account)
		out, outErr := newFile()
		if err := errors.Join(changeErr, outErr); err != nil {
			return err
		}
		if p.Roster.Version <= account.Version() {
			return command.FlagError("change", errors.New("the account has changed since this was proposed"))
		}
		approval := p.Sign(s.Network(), s.Key)
		if err := p.CheckApproval(s.Network(), &approval); err != nil {
			return command.FlagError("key", err)
		}
		if !*abandon && slices.Contains(client.Leavers(p), s.Key.Address()) {
			if err := s.CheckWoundUp(cmd.Context(), s.Key); err != nil {
				return adviseOnLeaving(err)
			}
		}
		if err := files.Create(out, files.ProofText(&approval), 0o644); err != nil {
			return command.FlagError("out", err)
		}
		return emitProposal(s, p, fmt.Sprintf("If you agree, send %s to whoever applies the change.", command.Printable(out)))
	})
}

// adviseOnLeaving makes a refusal of client.ErrStranded.
func adviseOnLeaving(err error) error {
	if !errors.Is(err, client.ErrStranded) {
		return err
	}
	return command.ExitWith(command.StatusRefused, fmt.Errorf("%w.\nNothing has changed. To give that money up instead, add --%s", err, abandonFlag))
}

func accountApplyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply --account FILE --key FILE --change FILE SIGNATURE...",
		Short: "Commit a signed change of an account's members",
		Long: `Commit a change that enough desks have signed, and close the chains of the desks that
leave. Any member may do this, while the desks run. Repeating it is safe.

A change that removes a desk is applied by that desk, since only its key can see that it
has no money, waiting notes or debts to wallets left. That stops the desk if it runs.
Payments that reach it afterwards go back to their payers.`,
		Example: "  noterelay account apply --account treasury.toml --key fx.key --change loans.change *.approval",
		Args:    cobra.MinimumNArgs(1),
	}
	readChange := addChangeFlag(cmd)
	abandon := cmd.Flags().Bool(abandonFlag, false, "remove a desk whatever it holds, and lose its balance and what it owes to wallets")
	return session.AsAccountReader(cmd, func(s *session.Session, account *client.Account) error {
		p, err := readChange(s, account)
		if err != nil {
			return err
		}
		approvals, err := readApprovals(s.Network(), p, cmd.Flags().Args())
		if err != nil {
			return command.BadInput(err)
		}
		amend := s.Amend
		if *abandon {
			amend = s.AmendAndAbandon
		}
		_, err = amend(cmd.Context(), s.Key, p, approvals)
		switch problem, _ := errors.AsType[*client.Problem](err); {
		case errors.Is(err, client.ErrStranded):
			return adviseOnLeaving(err)
		case errors.Is(err, client.ErrSuperseded):
			return command.ExitWith(command.StatusRefused, fmt.Errorf("%w: propose this one again", err))
		case errors.Is(err, client.ErrInvalid):
			return err
		case problem != nil && strings.HasPrefix(problem.Detail, wire.SignerReplaced): // an earlier try may have come before the replacement
			return command.ExitWith(command.StatusInDoubt, fmt.Errorf("%w\nRepeat this command without that signature, or with one by the desk's present key", err))
		case err != nil:
			return command.ExitWith(command.StatusInDoubt, fmt.Errorf("%w\nRepeat this command, with a key that stays if a desk has left. Until it succeeds, a desk that leaves may still pay", err))
		}
		if len(p.Roster.Tellers.Addresses) > len(p.Account.Tellers.Addresses) {
			command.Progress(cmd, "Now start the tellers with 'noterelay teller run', and list them in the wallets' network file with 'noterelay network trust --key'.")
		}
		return emitProposal(s, p, "It is in force.")
	})
}

func readApprovals(network *client.Network, p *client.Proposal, paths []string) ([]client.Approval, error) {
	approvals := make([]client.Approval, len(paths))
	for i, path := range paths {
		if err := files.ReadProof(path, &approvals[i]); err != nil {
			return nil, err
		}
		if err := p.CheckApproval(network, &approvals[i]); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return approvals, nil
}
