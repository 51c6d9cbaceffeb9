package holder

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/format/keyed"
)

// What the commands of trades share.

const tradesAtDeskHelp = `If 'desk run' runs for a desk's key on this machine, it does the work. Otherwise this
command becomes the desk's writer, as 'pay' does.`

// positiveAmount reads the value of a flag.
func positiveAmount(flag, text string) (uint64, error) {
	amount, err := strconv.ParseUint(text, 10, 64)
	if err != nil || amount == 0 {
		return 0, command.FlagError(flag, fmt.Errorf("%.40q is not a whole number from 1 to %d: count in the asset's smallest unit", text, uint64(math.MaxUint64)))
	}
	return amount, nil
}

// optionalAmount is 0 if the flag is left out.
func optionalAmount(cmd *cobra.Command, flag string) (uint64, error) {
	if !cmd.Flags().Changed(flag) {
		return 0, nil
	}
	return positiveAmount(flag, cmd.Flag(flag).Value.String())
}

// assetAndAmount reads a flag of the form ASSET=AMOUNT.
func assetAndAmount(cmd *cobra.Command, flag string) (asset string, amount uint64, err error) {
	text := cmd.Flag(flag).Value.String()
	at := strings.LastIndexByte(text, '=')
	if at < 0 {
		return "", 0, command.FlagError(flag, fmt.Errorf("%.40q is not an asset and an amount, such as USD=125", text))
	}
	amount, err = positiveAmount(flag, text[at+1:])
	return text[:at], amount, err
}

// optionalAddress is zero if the flag is left out.
func optionalAddress(cmd *cobra.Command, flag string) (client.Address, error) {
	if !cmd.Flags().Changed(flag) {
		return client.Address{}, nil
	}
	address, err := client.ParseAddress(cmd.Flag(flag).Value.String())
	return address, command.FlagError(flag, err)
}

// addTreasuryFlag adds --from. The function that it returns gives zero for the default treasury.
func addTreasuryFlag(cmd *cobra.Command) func() (client.Hash, error) {
	from := cmd.Flags().String("from", "", "the id of a wallet's `treasury`, as 'balance' lists it (default the network file's first with tellers)")
	return func() (client.Hash, error) {
		if !cmd.Flags().Changed("from") {
			return client.Hash{}, nil
		}
		funds, err := client.ParseFunds(*from)
		if err == nil && funds.Treasury() == (client.Hash{}) {
			err = errors.New("trades are made at a treasury's tellers, so give that treasury's id")
		}
		return funds.Treasury(), command.FlagError("from", err)
	}
}

// checkSpelling refuses an id that a running desk would get as another.
func checkSpelling(id string) error {
	if strings.ToValidUTF8(id, "") != id {
		return command.FlagError("id", fmt.Errorf("%+q %w", id, keyed.CheckSpelling(id)))
	}
	return nil
}

// A deal is an offer or a take.
type deal struct {
	terms client.Payment // by which a run with no --id finds that an earlier one is in doubt
	// exactly has the arguments that the id is bound to besides.
	exactly string
	newID   func(*client.Writer) string
	make    func(at deskd.Trader, id string) (report, error)
}

// A report is the outcome of a command of trades. Unless that is saved, its text and Dealt are not printed.
type report struct {
	client.Result
	deskd.Dealt
	text string
}

func (r report) emit(cmd *cobra.Command, id string) {
	printed := struct {
		Outcome client.Outcome `json:"outcome"`
		ID      string         `json:"id,omitempty"`
		Ref     client.Ref     `json:"ref,omitzero"`
		deskd.Dealt
		Treasury       client.Hash `json:"treasury,omitzero"`
		BeforeRecovery bool        `json:"before_recovery,omitempty"`
	}{r.Outcome, id, r.Ref, r.Dealt, r.Treasury, r.BeforeRecovery}
	if r.Outcome != client.Saved {
		printed.Dealt, r.text = deskd.Dealt{}, r.Outcome.String()
	}
	emitOrMention(cmd, printed, r.text)
}

// place makes the deal under the command's --id, with the guards and the outcomes of 'pay'.
func (d deal) place(s *session.Session) error {
	var told report
	o := &order{Payment: d.terms, exactly: d.exactly}
	o.emit = func(result client.Result) {
		told.Result = result
		told.emit(s.Cmd, o.id)
	}
	return o.place(s, func(s *session.Session, o *order) (client.Result, error) {
		if err := checkSpelling(o.id); err != nil {
			return client.Result{}, notAttempted{err}
		}
		if o.drawn {
			o.id = client.NewPayID()
		}
		return guardRepeats(s, o, func() (_ client.Result, err error) {
			told, err = d.try(s, o)
			return told.Result, err
		})
	})
}

func (d deal) try(s *session.Session, o *order) (told report, err error) {
	desk, err := s.FindDesk()
	switch {
	case err != nil:
		return told, notAttempted{err}
	case desk != nil && o.drawn && desk.IsCutOff(s.Cmd.Context()):
		told.Result, err = refusedUntried(fmt.Errorf("the desk says: %w", client.ErrUnreachable))
		return told, err
	case desk != nil:
		return d.make(desk, o.id)
	}
	writer, unopened, err := openPayer(s, o, "", s.HeedKeyFile)
	if err != nil {
		return report{Result: unopened}, err
	}
	defer func() { _ = writer.Close() }() // what matters was synced before the call returned
	if o.drawn {
		told.Result, err = d.drawForWallet(s, o, writer)
		if err != nil {
			return told, err
		}
	}
	told, err = d.make(writer, o.id)
	if told.Advice != nil {
		_, _ = writer.Tidy(s.Cmd.Context()) // so that the next command finds the verdict, and few advices wait
	}
	return told, err
}

// drawForWallet gives a wallet's order an id that names its source. A desk's keeps the one that it has.
func (d deal) drawForWallet(s *session.Session, o *order, writer *client.Writer) (unsent client.Result, _ error) {
	switch head, err := s.Head(s.Cmd.Context(), s.Key, s.Key.Address()); {
	case err != nil:
		return refusedUntried(err)
	case head.Account != client.Hash{}:
		return unsent, nil
	}
	if err := o.draw(d.newID(writer)); err != nil {
		return unsent, notAttempted{err}
	}
	return unsent, nil
}

// withTrader runs do at the key's running desk, or else with a writer of its own. If do writes, a desk that runs elsewhere is spared.
func withTrader(s *session.Session, writes bool, do func(deskd.Trader) error) error {
	desk, err := s.FindDesk()
	if desk != nil && err == nil {
		return do(desk)
	} else if err == nil && writes {
		err = s.SpareRunningDesk()
	}
	if err != nil {
		return notAttempted{err}
	}
	writer, err := s.OpenToTrade("", s.HeedKeyFile)
	if err != nil {
		return notAttempted{err}
	}
	defer func() { _ = writer.Close() }() // what matters was synced before do returned
	return do(writer)
}

// asOfferChange makes cmd change the offer that its --id or its link names. Repeating such a change is always safe.
func asOfferChange(cmd *cobra.Command, change func(s *session.Session, offer string) (func(deskd.Trader) report, error)) *cobra.Command {
	id := cmd.Flags().String("id", "", "the idempotency `key` that the offer was made under")
	session.AddTakeOverFlag(cmd)
	cmd.Args = cobra.MaximumNArgs(1)
	return session.AsWalletOrDesk(cmd, "the offer's maker", func(s *session.Session) error {
		offer, err := namedOffer(cmd)
		if err != nil {
			return err
		}
		write, err := change(s, offer)
		if err != nil {
			return err
		}
		var told report
		err = withTrader(s, true, func(at deskd.Trader) error {
			told = write(at)
			return told.Err
		})
		if hasNoOutcome(err) && command.HidesOutcome(err) { // that tells nothing of an earlier try
			told.Outcome = client.InDoubt
		} else if hasNoOutcome(err) {
			return err
		}
		told.emit(cmd, *id)
		if told.Outcome == client.InDoubt {
			return command.ExitWith(command.StatusInDoubt, fmt.Errorf("%w\nIt may take effect. To settle it, repeat the command", err))
		}
		return command.ExitWith(command.StatusRefused, err)
	})
}

func namedOffer(cmd *cobra.Command) (string, error) {
	id, args := cmd.Flag("id").Value.String(), cmd.Flags().Args()
	switch {
	case (id == "") == (len(args) == 0):
		return "", command.BadInput(errors.New("name the offer either by its --id or by its link"))
	case id != "":
		return id, checkSpelling(id)
	}
	_, err := client.ParseOfferLink(args[0])
	return args[0], command.BadInput(err)
}
