package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/files"
)

const creditFlag = "credit-from"

const creditHelp = `A desk credits only what its own account's desks pay, since anyone else can put any amount
in a note. Other notes are consumed and listed by 'statement', but add nothing to the balance,
unless --credit-from, or else a line "# credit-from: ADDRESS" in the key file, names their sender.`

func addCreditFlag(cmd *cobra.Command) {
	cmd.Flags().StringSlice(creditFlag, nil, "also credit notes from this `address`, from \"anyone\" or from \"none\"; may be repeated (default what the key file says)")
}

// creditPolicy returns whose notes the key credits, and whether the flag or the key file says so.
func (s *session) creditPolicy() (policy deskd.Policy, stated bool, err error) {
	senders, err := s.cmd.Flags().GetStringSlice(creditFlag)
	blamed := creditFlag
	if err == nil && len(senders) == 0 {
		blamed = "key"
		senders, err = files.CreditedSenders(s.cmd.Flag("key").Value.String())
	}
	if err == nil {
		policy, err = deskd.ParsePolicy(senders)
	}
	return policy, len(senders) > 0, flagError(blamed, err)
}

// applyCreditPolicy makes a one-shot writer credit as a running desk would. A wallet that
// states nothing credits every note, since its balance is nobody's business but its own.
func (s *session) applyCreditPolicy(options *client.WriterOptions) error {
	policy, stated, err := s.creditPolicy()
	if err != nil {
		return err
	}
	if policy.Anyone {
		options.Accept = client.AcceptAll
		return nil
	}
	head, err := s.Head(s.cmd.Context(), s.key, s.key.Address())
	if err != nil {
		return err
	}
	account := head.Account
	if head.Number == 0 && options.Account != nil {
		account = options.Account.ID(s.Network())
	}
	if !stated && account == (client.Hash{}) {
		return nil
	}
	options.Accept = policy.Accept(account)
	if stated {
		return nil
	}
	return s.askAboutStrangers(options.Accept)
}

// askAboutStrangers keeps a forgotten flag from spending a deposit, which cannot be undone.
func (s *session) askAboutStrangers(accept func(*client.Incoming) bool) error {
	for note, err := range s.Inbox(s.cmd.Context(), s.key) {
		if err != nil {
			return err
		}
		if note.Discarded == "" && !accept(&note) {
			return badInput(fmt.Errorf("a note of %d %s waits from %v, who is outside this desk's account, so nothing backs it. Nothing was consumed.\n"+
				"Repeat this with --credit-from and each address that you trust, or with --credit-from none to consume such notes without crediting them",
				note.Amount, printable(note.Asset), note.From))
		}
	}
	return nil
}
