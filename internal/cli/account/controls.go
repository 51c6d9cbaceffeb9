package account

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/slip"
)

const maxPaymentFlag, maxDailyFlag = "max-payment", "max-daily"

func addLimitFlags(cmd *cobra.Command) {
	cmd.Flags().StringArray(maxPaymentFlag, nil, "the most for one payment, as `ASSET=N`; may be repeated. With any limit, an asset that has none cannot be paid")
	cmd.Flags().StringArray(maxDailyFlag, nil, "the most for one day in UTC, as `ASSET=N`; may be repeated")
}

// withLimitFlags returns some limits as the flags change them.
func withLimitFlags(cmd *cobra.Command, limits []client.Limit) ([]client.Limit, error) {
	for _, flag := range []string{maxPaymentFlag, maxDailyFlag} {
		given, _ := cmd.Flags().GetStringArray(flag)
		if len(given) == 0 && cmd.Flags().Changed(flag) {
			return nil, command.FlagError(flag, errors.New("it is empty, as from a variable that is not set"))
		}
		for _, text := range given {
			cut := strings.LastIndexByte(text, '=')
			most, err := strconv.ParseUint(text[cut+1:], 10, 64)
			if cut < 1 || err != nil {
				return nil, command.FlagError(flag, fmt.Errorf("%.60q is not an asset and a whole number of its smallest unit, such as USD=50000", text))
			}
			i := slices.IndexFunc(limits, func(l client.Limit) bool { return l.Asset == text[:cut] })
			if i < 0 {
				i, limits = len(limits), append(limits, client.Limit{Asset: text[:cut], Payment: client.Unlimited, Day: client.Unlimited})
			}
			if flag == maxDailyFlag {
				limits[i].Day = most
			} else {
				limits[i].Payment = most
			}
		}
	}
	return limits, command.BadInput(client.CheckLimits(limits))
}

func tellerControlCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "control --key FILE --wallet ADDRESS",
		Short: "Freeze a wallet, or limit its payments",
		Long: `Change what a wallet may pay, and print that. With no change it only prints.
The wallet's teller must be running, on any machine. It records the change in its
chain, so its standbys keep it. A frozen wallet can still be paid.
With a key from 'teller staff-key', it also says whether the wallet has recovery words,
and how often it was recovered.

A day's limit counts what is paid while the wallet has limits. If the command exits
with 4, the change may yet take effect: repeat it.`,
		Example: `  noterelay teller control --key tellers --wallet "$WALLET" --freeze
  noterelay teller control --key tellers --wallet "$WALLET" --thaw --max-payment USD=5000 --max-daily USD=20000`,
	}
	keyPath := cmd.Flags().String("key", "",
		"a staff key's `file`, the folder of the tellers' keys, or the file of the wallet's teller (required)")
	address := cmd.Flags().String("wallet", "", "the wallet's `address` (required)")
	freeze := cmd.Flags().Bool("freeze", false, "refuse all its payments")
	thaw := cmd.Flags().Bool("thaw", false, "end a freeze")
	lift := cmd.Flags().Bool("no-limits", false, "drop the limits that it had")
	addLimitFlags(cmd)
	command.Require(cmd, "key", "wallet")
	cmd.MarkFlagsMutuallyExclusive("freeze", "thaw")
	change := func(s *session.Session) error {
		wallet, walletErr := client.ParseAddress(*address)
		given, limitErr := withLimitFlags(cmd, nil)
		if err := errors.Join(command.FlagError("wallet", walletErr), limitErr); err != nil {
			return err
		}
		home, err := controllerOf(s, *keyPath, wallet)
		if err != nil {
			return err
		}
		controls := home.Controls
		if *lift {
			controls.Limits = nil
		}
		controls.Frozen = *freeze || controls.Frozen && !*thaw
		controls.Limits, err = withLimitFlags(cmd, controls.Limits)
		switch { // even if they stay the same, which voids any change that still waits
		case err != nil:
		case *freeze || *thaw:
			err = home.set(controls, false)
		case *lift || len(given) > 0:
			err = home.set(controls, true)
		}
		if errors.Is(err, client.ErrInDoubt) {
			return command.ExitWith(command.StatusInDoubt, err)
		} else if err != nil {
			return err
		}
		return emitControls(cmd, controls, home.report)
	}
	return session.AsClient(cmd, func(s *session.Session) error {
		for { // a freeze does not yield to a rival, but is made again on top of it
			err := change(s)
			if !*freeze || !errors.Is(err, slip.ControlsChanged) {
				return err
			}
		}
	})
}

// controlsOf finds the wallet's home among some keys.
func controlsOf(s *session.Session, keys []files.TellerKey, wallet client.Address) (home client.Key, controls client.Controls, err error) {
	for _, key := range keys {
		controls, err = s.Controls(s.Cmd.Context(), key.Key, wallet)
		if !errors.Is(err, client.ErrInvalid) {
			return key.Key, controls, err
		}
	}
	return home, controls, err
}

// A limitList is some limits, as JSON has them.
type limitList struct {
	MaxPayment map[string]string `json:"max_payment"`
	MaxDaily   map[string]string `json:"max_daily"`
}

// listLimits also returns them in words, as lines that each begin with a line break.
func listLimits(limits []client.Limit) (listed limitList, lines string) {
	listed = limitList{map[string]string{}, map[string]string{}}
	for _, limit := range limits {
		list := func(in map[string]string, most uint64, per string) {
			if most != client.Unlimited {
				in[limit.Asset] = strconv.FormatUint(most, 10)
				lines += fmt.Sprintf("\n  at most %d %s %s", most, command.Printable(limit.Asset), per)
			}
		}
		list(listed.MaxPayment, limit.Payment, "at once")
		list(listed.MaxDaily, limit.Day, "a day")
	}
	if len(limits) > 0 {
		lines += "\n  and no other asset"
	}
	return listed, lines
}

func emitControls(cmd *cobra.Command, controls client.Controls, standing *client.WalletReport) error {
	listed, lines := listLimits(controls.Limits)
	report := struct {
		Frozen bool `json:"frozen"`
		limitList
		Protected  *bool   `json:"protected,omitempty"`
		Generation *uint16 `json:"generation,omitempty"`
	}{Frozen: controls.Frozen, limitList: listed}
	text := "The wallet is not frozen." + lines
	if controls.Frozen {
		text = "The wallet is frozen." + lines
	}
	if standing != nil {
		report.Protected, report.Generation = &standing.Protected, &standing.Generation
		text += "\n" + describeWords(standing)
	}
	return command.Emit(cmd, report, text)
}
