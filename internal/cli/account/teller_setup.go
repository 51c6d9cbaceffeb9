package account

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
)

const (
	claimPeriodFlag = "claim-period"
	howToAddTellers = "Make a card with 'noterelay account card --role teller', and give it to 'account found' or 'account propose --add'"
)

// prepareTellers returns the addresses of the keys in a folder, which it makes if there are none.
func prepareTellers(cmd *cobra.Command, dir string, count int) (addresses []client.Address, err error) {
	if count < 1 || count > format.MaxTellers {
		return nil, command.FlagError("count", fmt.Errorf("give 1 to %d", format.MaxTellers))
	}
	keys, err := command.Keyring.ReadTellerKeys(dir)
	if errors.Is(err, fs.ErrNotExist) && dir != "" {
		addresses, err = files.EnsureTellerKeys(dir, count)
		if err == nil {
			command.Progress(cmd, "The tellers' keys are in %s. Move %s offline: whoever holds those recovery keys controls the wallets' money.",
				command.Printable(dir), command.Printable(files.RecoveryFolder(dir)))
		}
		return addresses, command.FlagError("key", err)
	}
	for _, key := range keys {
		if key.Recovery == (client.Address{}) {
			return nil, command.FlagError("key", fmt.Errorf("%s is not a new teller's key: name a new folder", key.Path))
		}
		addresses = append(addresses, key.Address())
	}
	if err == nil && len(keys) != count {
		return nil, command.FlagError("count", fmt.Errorf("%s holds %d keys, and not %d: give that count, or name a new folder", dir, len(keys), count))
	}
	return addresses, command.FlagError("key", err)
}

// addClaimPeriodFlag adds --claim-period, and returns the function that applies it if it was given.
func addClaimPeriodFlag(cmd *cobra.Command) func(*format.Tellers) error {
	period := cmd.Flags().Duration(claimPeriodFlag, format.DefaultClaimPeriod, "how long a new wallet has to claim a payment, before its payer may recall it")
	return func(tellers *format.Tellers) error {
		switch {
		case !cmd.Flags().Changed(claimPeriodFlag):
		case *period < time.Second || *period > math.MaxUint32*time.Second || *period%time.Second != 0:
			return command.FlagError(claimPeriodFlag, errors.New("give whole seconds, from 1s to 136 years, such as 720h"))
		case *period == format.DefaultClaimPeriod: // so that spelling it out gives the same id
			tellers.ClaimSeconds = 0
		default:
			tellers.ClaimSeconds = uint32(*period / time.Second)
		}
		return nil
	}
}
