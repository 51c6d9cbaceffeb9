package session

import (
	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
)

// TellerRate is what one teller needs of a token: a transfer and an advice for each of an eighth of 40,000 payments a second.
const TellerRate = 10_000

// LatestTellers returns an account's tellers. Its file has them only if it was founded with them, and otherwise a member's --key must ask.
func LatestTellers(cmd *cobra.Command, flags *Flags, account *client.Account) ([]client.Address, error) {
	if len(account.Tellers.Addresses) > 0 || !cmd.Flags().Changed("key") {
		return account.Tellers.Addresses, nil
	}
	key, err := command.KeyInput.Read(cmd.Flag("key").Value.String())
	if err != nil {
		return nil, command.FlagError("key", err)
	}
	c, err := flags.Connect(cmd)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	latest, err := (&Session{Client: c, Cmd: cmd, Flags: flags, Key: key}).LatestAsMember(account)
	if err != nil {
		return nil, command.Explain(err)
	}
	return latest.Tellers.Addresses, nil
}
