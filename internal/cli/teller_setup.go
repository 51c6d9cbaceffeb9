package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
)

const (
	// tellerRate is what one teller needs of a token: a transfer and an advice for each of an eighth of 40,000 payments a second.
	tellerRate = 10_000

	claimPeriodFlag = "claim-period"
	howToAddTellers = "Make a card with 'noterelay account card --role teller', and give it to 'account found' or 'account propose --add'"
)

// prepareTellers returns the addresses of the keys in a folder, which it makes if there are none.
func prepareTellers(cmd *cobra.Command, dir string, count int) (addresses []client.Address, err error) {
	if count < 1 || count > format.MaxTellers {
		return nil, flagError("count", fmt.Errorf("give 1 to %d", format.MaxTellers))
	}
	keys, err := files.ReadTellerKeys(dir)
	if errors.Is(err, fs.ErrNotExist) && dir != "" {
		addresses, err = files.EnsureTellerKeys(dir, count)
		if err == nil {
			progress(cmd, "The tellers' keys are in %s. Move %s offline: whoever holds those recovery keys controls the wallets' money.",
				printable(dir), printable(files.RecoveryFolder(dir)))
		}
		return addresses, flagError("key", err)
	}
	for _, key := range keys {
		if key.Recovery == (client.Address{}) {
			return nil, flagError("key", fmt.Errorf("%s is not a new teller's key: name a new folder", key.Path))
		}
		addresses = append(addresses, key.Address())
	}
	if err == nil && len(keys) != count {
		return nil, flagError("count", fmt.Errorf("%s holds %d keys, and not %d: give that count, or name a new folder", dir, len(keys), count))
	}
	return addresses, flagError("key", err)
}

// addClaimPeriodFlag adds --claim-period, and returns the function that applies it if it was given.
func addClaimPeriodFlag(cmd *cobra.Command) func(*format.Tellers) error {
	period := cmd.Flags().Duration(claimPeriodFlag, format.DefaultClaimPeriod, "how long a new wallet has to claim a payment, before its payer may recall it")
	return func(tellers *format.Tellers) error {
		switch {
		case !cmd.Flags().Changed(claimPeriodFlag):
		case *period < time.Second || *period > math.MaxUint32*time.Second || *period%time.Second != 0:
			return flagError(claimPeriodFlag, errors.New("give whole seconds, from 1s to 136 years, such as 720h"))
		case *period == format.DefaultClaimPeriod: // so that spelling it out gives the same id
			tellers.ClaimSeconds = 0
		default:
			tellers.ClaimSeconds = uint32(*period / time.Second)
		}
		return nil
	}
}

// latestTellers returns an account's tellers. Its file has them only if it was founded with them, and otherwise a member's --key must ask.
func latestTellers(cmd *cobra.Command, flags *clientFlags, account *client.Account) ([]client.Address, error) {
	if len(account.Tellers.Addresses) > 0 || !cmd.Flags().Changed("key") {
		return account.Tellers.Addresses, nil
	}
	key, err := keyInput.read(cmd.Flag("key").Value.String())
	if err != nil {
		return nil, flagError("key", err)
	}
	c, err := flags.connect(cmd)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	latest, err := (&session{Client: c, cmd: cmd, flags: flags, key: key}).latestAsMember(account)
	if err != nil {
		return nil, explain(err)
	}
	return latest.Tellers.Addresses, nil
}
