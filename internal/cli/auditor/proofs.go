package auditor

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/auditor/evidence"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/codec"
)

// addSaver adds --out. The function that it returns verifies a proof, saves it there, and says what it shows.
func addSaver(cmd *cobra.Command) func(*session.Session, codec.Value) error {
	newFile := command.AddNewFileFlag(cmd, "proof")
	return func(s *session.Session, proof codec.Value) error {
		out, err := newFile()
		if err != nil {
			return err
		}
		var finding *evidence.Finding
		err = s.VerifySaved(cmd.Context(), func() (err error) {
			finding, err = evidence.Verifier{Network: s.Network()}.Verify(proof)
			return err
		})
		if err != nil {
			return err
		}
		if err := files.Create(out, files.ProofText(proof), 0o600); err != nil {
			return command.FlagError("out", err)
		}
		return emitFinding(cmd, out, "saved", finding)
	}
}

func SaveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "save",
		Short:   "Save a receipt, a certificate or a root, to verify offline",
		Example: "  noterelay save root --account net/treasury.toml --key net/auditor.key --out monday.root",
	}
	cmd.AddCommand(saveReceiptCommand(), saveCertificateCommand(), saveRootCommand())
	return cmd
}

func saveReceiptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "receipt --key FILE --id KEY --out FILE",
		Short:   "Save the proof that a majority stored a note that 'send' sent",
		Example: "  noterelay save receipt --key wallet.key --id order-17 --out order-17.receipt",
	}
	id, save := cmd.Flags().String("id", "", "the idempotency `key` that it was sent under (required)"), addSaver(cmd)
	command.Require(cmd, "id")
	return session.WithOutbox(cmd, func(s *session.Session, outbox *client.Outbox) error {
		sent, err := outbox.Get(*id)
		if errors.Is(err, client.ErrUnknownKey) {
			_, err = outbox.Find(cmd.Context(), *id)
			err = cmp.Or(err, command.BadInput(errors.New("this state folder has no receipt for that id. Give the --state that sent it, or first repeat that 'send' here")))
		}
		if err != nil {
			return fmt.Errorf("%w\nA payment made with 'pay' has no receipt. For a desk's, use 'noterelay save certificate'", err)
		}
		if sent.Outcome != client.Saved {
			return fmt.Errorf("the note has no receipt: %w\n'noterelay outbox retry' settles one that is in doubt", sent.Err)
		}
		return save(s, &evidence.NoteReceipt{Note: sent.NoteID, Receipt: sent.Receipt})
	})
}

func saveCertificateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "certificate --key FILE --out FILE [--number N]",
		Short:   "Save the proof that a transition is committed",
		Example: "  noterelay save certificate --key net/desks/0.key --number 1 --out first.certificate",
	}
	number := cmd.Flags().Uint64("number", 0, "the transition's `number` (default the last)")
	of := cmd.Flags().String("partition", "", "the `address` of another desk of the key's account (default the key's own)")
	save := addSaver(cmd)
	return session.AsKeyHolder(cmd, "the writer, or of another member of its account", func(s *session.Session) (err error) {
		partition := s.Key.Address()
		if *of != "" {
			partition, err = client.ParseAddress(*of)
			if err != nil {
				return command.FlagError("partition", err)
			}
		}
		for stretch, err := range s.Headers(cmd.Context(), s.Key, partition, *number) {
			if err != nil {
				return err
			}
			return save(s, stretch)
		}
		return command.BadInput(errors.New("the chain has no such transition: 'noterelay balance' shows the last number"))
	})
}

func saveRootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "root --account FILE --key FILE --out FILE",
		Short:   "Save an account's latest published root",
		Example: "  noterelay save root --account net/treasury.toml --key net/auditor.key --out monday.root",
	}
	save := addSaver(cmd)
	return session.AsAccountReader(cmd, func(s *session.Session, account *client.Account) error {
		root, err := s.Root(cmd.Context(), s.Key, account)
		if err != nil {
			return err
		}
		return save(s, root)
	})
}

// asProver makes cmd save a proof that starts from the desk's leaf in a root.
func asProver(cmd *cobra.Command, prove func(*session.Session, *client.Account, *client.Root, *evidence.Inclusion) (codec.Value, error)) *cobra.Command {
	cmd.Flags().String("root", "", "a `file` from 'noterelay save root' (default the latest root)")
	save := addSaver(cmd)
	return session.AsAccountReader(cmd, func(s *session.Session, account *client.Account) error {
		root, err := loadRootOnline(s, "root", account)
		if root == nil && err == nil {
			root, err = s.Root(cmd.Context(), s.Key, account)
		}
		if err != nil {
			return err
		}
		inclusion, err := evidence.Include(s.Network(), root, s.Key.Address())
		if err != nil {
			return command.FlagError("key", fmt.Errorf("%w: use a desk's key", err))
		}
		proof, err := prove(s, account, root, inclusion)
		if err != nil {
			return err
		}
		return save(s, proof)
	})
}

// loadRootOnline reads and verifies the root that a flag names, or returns nil. The account may be nil.
func loadRoot(cmd *cobra.Command, flag string, network *client.Network, account *client.Account) (*client.Root, error) {
	if !cmd.Flags().Changed(flag) {
		return nil, nil
	}
	path := cmd.Flag(flag).Value.String()
	if path == "" { // as from a script's unset variable, which must not turn a check off
		return nil, command.FlagError(flag, errors.New("the file's name is empty"))
	}
	root := new(client.Root)
	err := client.LoadProof(path, root)
	if err == nil {
		_, err = evidence.Verifier{Network: network, Account: account}.Verify(root)
	}
	return root, command.FlagError(flag, err)
}

// loadRootOnline is the same for a command that can ask the operators for keys that its network file lacks.
func loadRootOnline(s *session.Session, flag string, account *client.Account) (root *client.Root, err error) {
	err = s.VerifySaved(s.Cmd.Context(), func() (err error) {
		root, err = loadRoot(s.Cmd, flag, s.Network(), account)
		return err
	})
	return root, err
}

func ProveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "prove --account FILE --key FILE --out FILE",
		Short:   "Prove this desk's sub-root against a root",
		Long:    "Prove this desk's sub-root against a published root. The proof shows no balance, and no other desk's leaf.",
		Example: "  noterelay prove --account net/treasury.toml --key net/desks/0.key --out desk.proof",
	}
	return asProver(cmd, func(_ *session.Session, _ *client.Account, _ *client.Root, inclusion *evidence.Inclusion) (codec.Value, error) {
		return inclusion, nil
	})
}

func DiscloseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "disclose --account FILE --key FILE --out FILE",
		Short: "Disclose a desk's or a teller's balances at a root, for an auditor",
		Long: `Disclose a desk's balances at a published root, or the sum of a teller's accounts,
and the number and sum of the payments that were on their way to it from other members.
Whoever holds the file can read and verify them, and learns no more of its notes, its other
states, or other desks' money. 'verify --total' adds up the disclosures of all desks and tellers.`,
		Example: "  noterelay disclose --account net/treasury.toml --key net/desks/0.key --out desk.balance",
	}
	return asProver(cmd, func(s *session.Session, account *client.Account, root *client.Root, inclusion *evidence.Inclusion) (codec.Value, error) {
		opening, err := s.Disclose(cmd.Context(), s.Key, root)
		if err != nil {
			return nil, err
		}
		owed, err := owedAt(s, root)
		if err != nil {
			return nil, err
		}
		latest, err := proofOfLeavers(s, account, root)
		if err != nil {
			return nil, err
		}
		underway, err := s.Underway(cmd.Context(), s.Key, root)
		if err != nil {
			return nil, err
		}
		suspense, err := s.Suspended(cmd.Context(), s.Key, opening.Number)
		if err != nil {
			return nil, err
		}
		unsettled := &evidence.Unsettled{Payments: underway.Count, Amounts: underway.Amounts, Unknown: underway.Unknown, Suspense: suspense.Amounts}
		unsettled.Teller = account.IsTeller(s.Key.Address())
		unsettled.Unjoined, err = s.Unjoined(cmd.Context(), account, root)
		if err != nil {
			return nil, err
		}
		debts := evidence.SignDebts(s.Network(), s.Key, inclusion, owed, latest, unsettled)
		return &evidence.Balance{Inclusion: *inclusion, Salt: opening.Salt, Balances: opening.Balances, Debts: debts}, nil
	})
}

// proofOfLeavers returns the account if desks have left it, and the root holds their last transitions. Otherwise it returns nil.
func proofOfLeavers(s *session.Session, account *client.Account, root *client.Root) (proof *client.Account, err error) {
	for _, leaf := range root.Leaves {
		if !account.HasLeft(leaf.Partition) {
			continue
		}
		head, err := s.Head(s.Cmd.Context(), s.Key, leaf.Partition)
		if err != nil || head.Number != leaf.Number {
			return nil, err
		}
		proof = account
	}
	return proof, nil
}

// owedAt asks the chain alone if the folder cannot be read.
func owedAt(s *session.Session, root *client.Root) (owed client.Balances, err error) {
	if s.WithLatestRecords(func(records *client.Records) error {
		owed, err = records.OwedAt(s.Cmd.Context(), root)
		return nil
	}) != nil {
		return s.OwedAt(s.Cmd.Context(), s.Key, root)
	}
	return owed, err
}
