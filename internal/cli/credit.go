package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
)

const creditFlag = "credit-from"

const creditHelp = `Anyone can put any amount in a note. So a desk credits only what its own account's desks
pay, which includes what wallets spend of the money that those desks paid them. A wallet
credits only what the desks of the network file's trusted_accounts pay. --credit-from, or a
line "# credit-from: ADDRESS" in the key file, adds senders. The chain remembers them, so
a later run or a standby needs neither.

Any other payment goes back to its payer. Any other direct note is consumed as a message.`

func addCreditFlag(cmd *cobra.Command) {
	cmd.Flags().StringSlice(creditFlag, nil, "also credit notes from this `address`, from \"anyone\" or from \"none\"; may be repeated (default as last time)")
}

// A statedPolicy is what a command was told about whom to credit.
type statedPolicy struct {
	flag, keyFile *client.Policy // nil if it says nothing
	desk          bool
	recovered     bool // the key has replaced another, and the chain then forgot its policy
	chosen        *client.Policy
}

func (s *session) statedPolicy() (*statedPolicy, error) {
	stated := &statedPolicy{recovered: s.key.Custody().Generation > 0}
	words, err := s.cmd.Flags().GetStringSlice(creditFlag)
	if err == nil {
		stated.flag, err = parsePolicy(words)
	}
	if err == nil && stated.flag == nil && s.cmd.Flags().Changed(creditFlag) {
		err = errors.New("it is empty; " + policyWords)
	}
	if err != nil {
		return nil, flagError(creditFlag, err)
	}
	words, err = files.CreditedSenders(s.cmd.Flag("key").Value.String())
	if err == nil {
		stated.keyFile, err = parsePolicy(words)
	}
	if stated.keyFile != nil {
		digest := sha256.Sum256([]byte(strings.ToLower(strings.Join(words, " "))))
		stated.keyFile.Label = fmt.Sprintf("%.8x", digest)
	}
	return stated, flagError("key", err)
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

// choose lets the newest word win: the flag, else key file lines that the chain has not seen,
// else the chain. The label tells which lines it has seen. So an edit of the key file takes
// effect, and a standby with an unchanged copy does not undo the flag that the desk was given.
func (p *statedPolicy) choose(recorded *client.Policy) *client.Policy {
	switch {
	case p.flag != nil:
		p.chosen = p.flag
		if p.keyFile != nil {
			p.chosen.Label = p.keyFile.Label
		} else if recorded != nil {
			p.chosen.Label = recorded.Label
		}
	case p.keyFile != nil && (recorded == nil || recorded.Label != p.keyFile.Label):
		p.chosen = p.keyFile
	case recorded == nil && p.desk && !p.recovered:
		p.chosen = new(client.Policy)
	default:
		p.chosen = recorded
	}
	return p.chosen
}

func describePolicy(policy *client.Policy) string {
	switch {
	case policy.Anyone:
		return "Every note is credited, whoever signed it. To narrow that, start with --credit-from ADDRESS or none."
	case len(policy.Senders) == 0:
		return "Only this account's desks are credited, and wallets for what those paid them. To credit a bank's notes, start with --credit-from ADDRESS."
	}
	return fmt.Sprintf("Besides this account's desks, these senders are credited: %v", policy.Senders)
}

// A recovered desk gets no default, under which it would consume its bank's deposits and not credit them.
var errPolicyForgotten = badInput(fmt.Errorf("%w.\nThe chain forgot that when the desk's key was replaced. "+
	"Repeat this with --credit-from and each address that you trust, or with --credit-from none", client.ErrNoPolicy))

// checkWhomToCredit keeps a forgotten flag from spending a deposit, which cannot be undone. It fences nobody.
func (s *session) checkWhomToCredit(writer *client.Writer, stated *statedPolicy, joining bool) error {
	if stated.flag != nil || stated.keyFile != nil {
		return nil
	}
	head, err := s.Head(s.cmd.Context(), s.key, s.key.Address())
	if err != nil {
		return err
	}
	stated.desk = head.Account != (client.Hash{}) || head.Number == 0 && joining
	if !stated.desk && len(s.Network().Trusted) > 0 {
		return nil
	}
	if _, err := writer.Prepare(s.cmd.Context()); err != nil {
		return err
	}
	switch recorded, err := writer.Policy(); {
	case err != nil:
		return err
	case recorded == nil && stated.recovered:
		return errPolicyForgotten
	case recorded == nil && !stated.desk:
		return badInput(fmt.Errorf("%w.\nGet a network file that names the treasury, or add it with 'noterelay network trust --account FILE'.\n"+
			"Or repeat this with --credit-from and each address that you trust", client.ErrNoPolicy))
	case !stated.desk || recorded != nil && (recorded.Anyone || len(recorded.Senders) > 0):
		return nil
	}
	return s.askAboutDeposits()
}

func (s *session) askAboutDeposits() error {
	for note, err := range s.Inbox(s.cmd.Context(), s.key) {
		if err != nil {
			return err
		}
		if note.Direct() && note.Amount > 0 {
			return badInput(fmt.Errorf("a direct note of %d %s waits from %v, and nothing backs it. Nothing was consumed.\n"+
				"Repeat this with --credit-from and each address that you trust, or with --credit-from none to consume such notes without crediting them",
				note.Amount, printable(note.Asset), note.From))
		}
	}
	return nil
}
