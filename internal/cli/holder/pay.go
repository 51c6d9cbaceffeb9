package holder

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/format/slip"
)

const giveBackAdvice = "To give a payout back, use 'noterelay bank return'. " +
	"For new money, deposit it at a desk or in a wallet with 'noterelay bank deposit'"

func PayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pay --key FILE --to ADDRESS --amount N --asset NAME",
		Short: "Pay from the key's balance",
		Long: `Pay from the key's balance. A wallet's money is in its account at a teller, so this
sends that teller an order, and waits for its verdict. It needs no 'receive' first.

A wallet pays from one source, whatever its others hold: its account in the network file's
first treasury with tellers, or else its own balance. --from names another, as 'balance'
lists them. An --id that was used before keeps its source.

A desk pays by a transition of its own. If 'desk run' runs for the key on this
machine, it makes the payment. Otherwise this command becomes the partition's writer,
and stops any earlier one, but a desk that runs elsewhere only with --take-over.

A bank pays no amount: it uses 'bank deposit' and 'bank return'.

With --request, a wallet pays what a shop's link asks for.

` + payFileHelp + outcomesHelp,
		Example: `  noterelay pay --key net/desks/0.key --to "$(noterelay address --key wallet.key)" \
      --amount 25 --asset USD --id refund-17`,
	}
	account := session.AddBindingFlag(cmd)
	session.AddTakeOverFlag(cmd)
	from := cmd.Flags().String("from", "", "a wallet's `source`: a treasury's id, or \"own\" for the key's own balance")
	return addPaySources(asPayer(cmd, func(s *session.Session, o *order) (_ client.Result, err error) {
		if cmd.Flags().Changed("from") {
			o.From, err = client.ParseFunds(*from)
			if err != nil {
				return client.Result{}, notAttempted{command.FlagError("from", err)}
			}
		}
		if o.drawn {
			o.id = client.NewPayID()
		}
		return guardRepeats(s, o, func() (client.Result, error) { return pay(s, o, *account) })
	}))
}

func pay(s *session.Session, o *order, accountFile string) (client.Result, error) {
	desk, err := s.FindDesk()
	if err == nil && !o.drawn {
		err = keepFromSend(s, o, desk)
	}
	switch {
	case errors.Is(err, client.ErrInDoubt):
		return client.Result{}, err
	case err != nil:
		return client.Result{}, notAttempted{err}
	case desk == nil:
		return payAsWriter(s, o, accountFile)
	case o.From.Treasury() != client.Hash{}:
		return client.Result{}, notAttempted{command.FlagError("from", errors.New("a desk pays from its own balance"))}
	case o.drawn && desk.IsCutOff(s.Cmd.Context()):
		return refusedUntried(fmt.Errorf("the desk says: %w", client.ErrUnreachable))
	}
	return desk.Pay(s.Cmd.Context(), o.id, o.Payment)
}

// refusedUntried is the outcome of a payment under a drawn id that no writer was given.
func refusedUntried(cause error) (client.Result, error) {
	return client.Result{Outcome: client.Refused}, fmt.Errorf("%w: %w", client.ErrRefused, cause)
}

// openPayer opens a writer for an order. If it cannot, it returns the order's outcome.
func openPayer(
	s *session.Session, o *order, accountFile string, adjust ...func(*client.WriterOptions) error,
) (_ *client.Writer, unopened client.Result, err error) {
	unspared := s.SpareRunningDesk()
	switch {
	case errors.Is(unspared, session.ErrDeskRunsElsewhere):
		return nil, unopened, notAttempted{unspared}
	case unspared != nil && o.drawn:
		unopened, err = refusedUntried(unspared)
		return nil, unopened, err
	case unspared != nil: // a desk may run elsewhere, and only the operators can answer a repeat
		return nil, unopened, idUnchecked(unspared)
	}
	writer, err := s.OpenToTrade(accountFile, append(adjust, func(options *client.WriterOptions) error {
		options.PrivateIDs = o.drawn // no other folder has the id yet, and no repeat has this option
		return nil
	})...)
	if err != nil {
		return nil, unopened, notAttempted{err}
	}
	return writer, unopened, nil
}

func payAsWriter(s *session.Session, o *order, accountFile string) (client.Result, error) {
	writer, unopened, err := openPayer(s, o, accountFile)
	if err != nil {
		return unopened, err
	}
	defer func() { _ = writer.Close() }() // what matters was synced before Pay returned
	if o.drawn {                          // a wallet's names its source
		id, err := writer.ChooseID(s.Cmd.Context(), o.Payment)
		if errors.Is(err, client.ErrInvalid) {
			return client.Result{}, notAttempted{err}
		} else if err != nil {
			return refusedUntried(err)
		} else if err := o.draw(id); err != nil {
			return client.Result{}, notAttempted{err}
		}
	}
	result, err := writer.Pay(s.Cmd.Context(), o.id, o.Payment)
	switch {
	case result.Advice != nil:
		state, _ := writer.Tidy(s.Cmd.Context()) // so that the next command finds the verdict, and few advices wait
		if errors.Is(err, client.ErrOverdraft) && !errors.Is(err, slip.FromBank) && len(sourcesOf(state)) > 1 {
			err = fmt.Errorf("%w\n'balance' lists the wallet's other sources, and --from names one", err)
		}
	case errors.Is(err, client.ErrOverdraft) && seesNoAccounts(s):
		err = fmt.Errorf("%w\n%s", err, noAccountsSeen)
	case err == nil && !o.drawn && writer.HasClaimed():
		s.PublishRefusals(writer)
	}
	if errors.Is(err, slip.FromBank) {
		err = fmt.Errorf("%w\n%s", err, giveBackAdvice)
	}
	return result, err
}
