package session

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/wire"
)

const (
	creditFlag     = "credit-from"
	stopCreditFlag = "stop-crediting"
)

const CreditHelp = `Anyone can put any amount in a note. So a desk credits only its account's banks,
desks and tellers, which includes what wallets pay through those tellers. A wallet
believes only the tellers of the network file's trusted_accounts. --credit-from, or a
line "# credit-from: ADDRESS" in the key file, adds senders. The chain remembers them, so
a later run or a standby needs neither. --stop-crediting removes one, and
--credit-from none removes all. What was removed, only a flag lists again.

Any other amount goes back to its sender, whose 'fate' then says so.`

func AddCreditFlag(cmd *cobra.Command) {
	cmd.Flags().StringSlice(creditFlag, nil, "also credit notes from this `address`, from \"anyone\" or from \"none\"; may be repeated (default as last time)")
	cmd.Flags().StringSlice(stopCreditFlag, nil, "no longer credit notes from this `address`; may be repeated")
}

// A StatedPolicy is what a command was told about whom to credit.
type StatedPolicy struct {
	flag, keyFile *client.Policy // nil if it says nothing
	early         *client.Policy // as stated before the chain began; nil if none was
	stop          []client.Address
	Desk          bool
	recovered     bool // the key has replaced another, and the chain then forgot its policy
	Chosen        *client.Policy
	report        func(text string, args ...any)
}

func (s *Session) ReadStatedPolicy() (*StatedPolicy, error) {
	stated := &StatedPolicy{recovered: s.Key.Custody().Generation > 0}
	stated.report = func(text string, args ...any) { command.Progress(s.Cmd, text, args...) }
	words, err := s.Cmd.Flags().GetStringSlice(creditFlag)
	if err == nil {
		stated.flag, err = parsePolicy(words)
	}
	if err == nil && stated.flag == nil && s.Cmd.Flags().Changed(creditFlag) {
		err = errors.New("it is empty; " + policyWords)
	}
	if err != nil {
		return nil, command.FlagError(creditFlag, err)
	}
	stated.stop, err = s.sendersToStop(stated.flag)
	if err != nil {
		return nil, command.FlagError(stopCreditFlag, err)
	}
	stated.keyFile, err = s.policyInKeyFile()
	if err != nil {
		return nil, err
	}
	s.adviseOnBanks(stated)
	return stated, nil
}

// policyInKeyFile returns nil if the file says nothing.
func (s *Session) policyInKeyFile() (policy *client.Policy, err error) {
	words, err := files.CreditedSenders(s.Cmd.Flag("key").Value.String())
	if err == nil {
		policy, err = parsePolicy(words)
	}
	if policy != nil {
		digest := sha256.Sum256([]byte(strings.ToLower(strings.Join(words, " "))))
		policy.Label = fmt.Sprintf("%.8x", digest)
	}
	return policy, command.FlagError("key", err)
}

// HeedKeyFile has a writer credit whom the key file names, for a command that may consume and has no flag for that.
func (s *Session) HeedKeyFile(options *client.WriterOptions) (err error) {
	stated := &StatedPolicy{report: func(text string, args ...any) { command.Progress(s.Cmd, text, args...) }}
	stated.keyFile, err = s.policyInKeyFile()
	if stated.keyFile != nil {
		options.ChoosePolicy = stated.Choose
	}
	return err
}

func (s *Session) sendersToStop(added *client.Policy) (senders []client.Address, err error) {
	words, err := s.Cmd.Flags().GetStringSlice(stopCreditFlag)
	if err == nil && len(words) == 0 && s.Cmd.Flags().Changed(stopCreditFlag) {
		return nil, errors.New("it is empty; give a sender's address")
	}
	for _, word := range words {
		address, err := client.ParseAddress(word)
		if err != nil {
			return nil, err
		}
		if added != nil && slices.Contains(added.Senders, address) {
			return nil, fmt.Errorf("--credit-from names %v too: give one or the other", address)
		}
		senders = append(senders, address)
	}
	return senders, err
}

const policyWords = "give a sender's address, or the word anyone or none"

// parsePolicy returns nil for no words.
func parsePolicy(words []string) (*client.Policy, error) {
	if len(words) == 0 {
		return nil, nil
	}
	policy := new(client.Policy)
	for _, word := range words {
		switch strings.ToLower(word) {
		case "anyone":
			policy.Anyone = true
		case "none":
			if len(words) > 1 {
				return nil, errors.New("the word none contradicts the other senders: give one or the other")
			}
		default:
			address, err := client.ParseAddress(word)
			if err != nil {
				return nil, fmt.Errorf("%w; %s", err, policyWords)
			}
			policy.Senders = append(policy.Senders, address)
		}
	}
	return policy, nil
}

// Choose amends the chain's policy with key file lines that the chain has not seen, and then with the flags.
// The label tells which lines it has seen. So an edit of the key file takes effect,
// and a standby with an unchanged copy does not undo the flags that the desk was given.
func (p *StatedPolicy) Choose(recorded *client.Policy) *client.Policy {
	recorded = cmp.Or(recorded, p.early)
	chosen := recorded
	if recorded == nil && p.Desk && !p.recovered {
		chosen = new(client.Policy)
	}
	if p.keyFile != nil && (recorded == nil || recorded.Label != p.keyFile.Label) {
		chosen = p.withKeyFile(cmp.Or(recorded, new(client.Policy)))
	}
	unflagged := cmp.Or(chosen, new(client.Policy))
	if p.flag != nil {
		chosen = amended(chosen, p.flag)
	}
	if chosen != nil {
		kept := slices.DeleteFunc(slices.Clone(chosen.Senders), func(a client.Address) bool { return slices.Contains(p.stop, a) })
		chosen = &client.Policy{Anyone: chosen.Anyone, Senders: kept, Label: chosen.Label}
		chosen.Removed = (&client.Removed{Senders: p.stop}).After(unflagged, chosen) // also those that the chain never listed
	}
	p.Chosen = chosen
	p.reportChange(cmp.Or(recorded, new(client.Policy)))
	return chosen
}

// amended adds the stated senders to a policy, which may be nil. Naming any ends "anyone", and the word none removes all.
func amended(policy, stated *client.Policy) *client.Policy {
	policy = cmp.Or(policy, new(client.Policy))
	next := &client.Policy{Anyone: stated.Anyone, Label: cmp.Or(stated.Label, policy.Label)}
	if stated.Anyone || len(stated.Senders) > 0 {
		next.Senders = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(policy.Senders, stated.Senders)), client.Address.Compare))
	}
	return next
}

// reportChange names the senders that are dropped, and those that a user who gave another list may think are.
func (p *StatedPolicy) reportChange(before *client.Policy) {
	after := cmp.Or(p.Chosen, before)
	for _, sender := range before.Senders {
		if !slices.Contains(after.Senders, sender) {
			p.report("%v is no longer listed.", sender)
		} else if p.flag != nil && !p.flag.Anyone && !slices.Contains(p.flag.Senders, sender) {
			p.report("%v is still credited too. To end that, give --stop-crediting.", sender)
		}
	}
	for _, sender := range p.stop {
		if !slices.Contains(before.Senders, sender) {
			p.report("%v was not listed.", sender)
		}
	}
	if after.Anyone && len(p.stop) > 0 {
		p.report("Anyone is still credited. To end that, give --credit-from ADDRESS or none.")
	} else if before.Anyone && !after.Anyone {
		p.report("Not everyone is credited any more, but only listed senders.")
	}
}

// CheckAtDesk fails if the flags ask for what a running desk does not do, since only its start can change that.
func (p *StatedPolicy) CheckAtDesk(info deskd.Info) error {
	const advice = "Nothing has changed. Stop the desk, repeat this, and start the desk again"
	for _, sender := range p.stop {
		if info.CreditsAnyone || slices.Contains(info.Credits, sender) {
			return command.FlagError(stopCreditFlag, fmt.Errorf("the running desk credits %v.\n%s", sender, advice))
		}
	}
	if p.flag == nil {
		return nil
	}
	for _, sender := range p.flag.Senders {
		if !info.CreditsAnyone && !slices.Contains(info.Credits, sender) {
			return command.FlagError(creditFlag, fmt.Errorf("the running desk does not credit %v, and sends back its deposits.\n%s", sender, advice))
		}
	}
	p.report("A desk is running, so its own --credit-from applies.")
	return nil
}

// A recovered desk gets no default, under which it would turn its bank's deposits away.
var ErrPolicyForgotten = command.BadInput(fmt.Errorf("%w.\nThe chain forgot that when the desk's key was replaced. "+
	"Repeat this with --credit-from and each address that you trust, or with --credit-from none", client.ErrNoPolicy))

// keepEarlyPolicy reads the list that the key was given before its chain began. While that is still so, it stores what the flags make of it.
func (s *Session) keepEarlyPolicy(stated *StatedPolicy) (err error) {
	ctx := s.Cmd.Context()
	stated.early, err = s.EarlyPolicy(ctx, s.Key)
	if err != nil || stated.flag == nil && len(stated.stop) == 0 {
		return err
	}
	if head, err := s.Head(ctx, s.Key, s.Key.Address()); err != nil || head.Number > 0 {
		return err
	}
	quiet := *stated
	quiet.report = func(string, ...any) {}
	if chosen := quiet.Choose(nil); chosen != nil {
		err = s.SetEarlyPolicy(ctx, s.Key, chosen)
	}
	if problem, ok := errors.AsType[*wire.Problem](err); ok && problem.Reason == wire.DiskFull { // the notes must be consumed all the more
		command.Progress(s.Cmd, "The operators' disks are full, so whom to credit is recorded only with this key's first note. Until then, repeat the flags.")
		return nil
	}
	return err
}

// checkWhomToCredit keeps a forgotten flag from turning a deposit away. It fences nobody.
func (s *Session) checkWhomToCredit(writer *client.Writer, stated *StatedPolicy, joining bool) error {
	if stated.flag != nil || stated.keyFile != nil {
		return nil
	}
	head, err := s.Head(s.Cmd.Context(), s.Key, s.Key.Address())
	if err != nil {
		return err
	}
	stated.Desk = head.Account != (client.Hash{}) || head.Number == 0 && joining
	if !stated.Desk && len(s.Network().Trusted) > 0 {
		return nil
	}
	switch recorded, err := writer.ReadPolicy(s.Cmd.Context()); {
	case err != nil:
		return err
	case recorded == nil && stated.early != nil:
		return nil
	case recorded == nil && stated.recovered:
		return ErrPolicyForgotten
	case recorded == nil && !stated.Desk:
		return command.BadInput(fmt.Errorf("%w.\nGet a network file that names the treasury, or add it with 'noterelay network trust --account FILE'.\n"+
			"Or repeat this with --credit-from and each address that you trust", client.ErrNoPolicy))
	case !stated.Desk || recorded != nil && (recorded.Anyone || len(recorded.Senders) > 0):
		return nil
	}
	return s.askAboutDeposits()
}

func (s *Session) askAboutDeposits() error {
	account, err := s.AccountOf(s.Cmd.Context(), s.Key)
	if err != nil || len(account.AllBanks()) > 0 { // the roster says who deposits
		return err
	}
	for note, err := range s.Inbox(s.Cmd.Context(), s.Key) {
		if err != nil {
			return err
		}
		if note.Direct() && note.Amount > 0 {
			return command.BadInput(fmt.Errorf("a direct note of %d %s waits from %v, and nothing backs it. Nothing was consumed.\n"+
				"Repeat this with --credit-from and each address that you trust, or with --credit-from none to send such notes back",
				note.Amount, command.Printable(note.Asset), note.From))
		}
	}
	return nil
}
