package account

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
)

func staffKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "staff-key --key FOLDER --name NAME --until DATE --out FILE",
		Short: "Make a key with which staff can freeze wallets, and cannot spend",
		Long: `Make a key for 'teller control', which freezes, thaws and limits the wallets of these tellers.
It can neither pay, nor read a balance or a chain. No teller need be running.

It works to the end of that day in UTC. Only 'teller recover' ends it sooner, so choose a near date.`,
		Example: "  noterelay teller staff-key --key tellers --name anna --until 2027-03-31 --out anna.staff",
	}
	keyPath := cmd.Flags().String("key", "", "the `folder` of the tellers' keys, or one key file (required)")
	name := cmd.Flags().String("name", "", "whose key it is: a `name` (required)")
	date := cmd.Flags().String("until", "", "its last `day`, such as 2027-03-31 (required)")
	command.Require(cmd, "key", "name", "until")
	newFile, loadNetwork := command.AddNewFileFlag(cmd, "staff key"), session.AddNetworkFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, networkErr := loadNetwork()
		tellers, keyErr := readTellerKeys(cmd, *keyPath)
		until, dateErr := endOfDay(*date)
		out, outErr := newFile()
		if err := errors.Join(networkErr, keyErr, command.FlagError("until", dateErr), outErr); err != nil {
			return err
		}
		var keys []client.Key
		for _, teller := range tellers {
			keys = append(keys, teller.Key)
		}
		staff, err := client.NewStaffKey(network, *name, until, keys...)
		if err != nil {
			return command.FlagError("name", err)
		}
		if err := files.WriteStaffKey(out, staff); err != nil {
			return command.FlagError("out", err)
		}
		return command.Emit(cmd, map[string]any{"name": *name, "until": until, "tellers": len(keys)},
			fmt.Sprintf("Give %s to %s. It works through %s.", command.Printable(out), command.Printable(*name), *date))
	}
	return cmd
}

func endOfDay(date string) (time.Time, error) {
	day, err := time.Parse(time.DateOnly, date)
	end := day.AddDate(0, 0, 1)
	if err != nil {
		return end, fmt.Errorf("%.40q is not a day such as 2027-03-31", date)
	} else if end.Before(time.Now()) {
		return end, fmt.Errorf("%s has passed", date)
	}
	return end, nil
}

// A controller reads and sets one wallet's controls, with its teller's key or a staff key.
type controller struct {
	client.Controls                      // as they were read
	report          *client.WalletReport // which only staff get
	set             func(controls client.Controls, limitsOnly bool) error
}

func controllerOf(s *session.Session, keyPath string, wallet client.Address) (*controller, error) {
	ctx := s.Cmd.Context()
	if files.IsStaffKey(keyPath) {
		staff, err := files.ReadStaffKey(keyPath)
		if err != nil {
			return nil, command.FlagError("key", err)
		}
		command.MakePrivate(s.Cmd, keyPath)
		report, err := s.ReportOn(ctx, staff, wallet)
		if errors.Is(err, client.ErrRefused) {
			return nil, command.ExitWith(command.StatusRefused,
				fmt.Errorf("%w\nAsk whoever runs the tellers for a new one", err))
		} else if err != nil {
			return nil, err
		}
		return &controller{report.Controls, report, func(controls client.Controls, limitsOnly bool) error {
			_, err := s.SetControlsAsStaff(ctx, staff, wallet, controls, limitsOnly)
			return err
		}}, nil
	}
	keys, err := readTellerKeys(s.Cmd, keyPath)
	if err != nil {
		return nil, err
	}
	home, controls, err := controlsOf(s, keys, wallet)
	return &controller{Controls: controls, set: func(controls client.Controls, limitsOnly bool) error {
		if limitsOnly {
			return s.SetLimits(ctx, home, wallet, controls)
		}
		return s.SetControls(ctx, home, wallet, controls)
	}}, err
}

func describeWords(report *client.WalletReport) string {
	if !report.Protected {
		return "It has no recovery words."
	}
	return fmt.Sprintf("It has recovery words. Recoveries so far: %d.", report.Generation)
}
