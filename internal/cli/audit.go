package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
)

func rootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "root --account FILE --key FILE",
		Short:   "Print an account's latest published root, verified",
		Example: "  noterelay root --account net/treasury.toml --key net/auditor.key",
	}
	return asAccountReader(cmd, func(s *session, account *client.Account) error {
		root, err := s.Root(cmd.Context(), s.key, account)
		if err != nil {
			return err
		}
		type leaf struct {
			Partition client.Address `json:"partition"`
			Number    uint64         `json:"number"`
			Hash      client.Hash    `json:"hash"`
			SubRoot   client.Hash    `json:"sub_root"`
		}
		report := struct {
			Height uint64      `json:"height"`
			Root   client.Hash `json:"root"`
			Leaves []leaf      `json:"leaves"`
		}{Height: root.Height(), Root: root.Tree(s.Network()).Root()}
		text := fmt.Sprintf("Root %v at height %d, verified\n\nDESK\tPARTITION\tNUMBER\tSUB-ROOT\n", report.Root, report.Height)
		for i, l := range root.Leaves {
			report.Leaves = append(report.Leaves, leaf(l))
			text += fmt.Sprintf("%d\t%.18s…\t%d\t%.16s…\n", i, l.Partition, l.Number, l.SubRoot)
		}
		return emit(cmd, report, text)
	})
}

type auditReport struct {
	OK     bool   `json:"ok"`
	Height uint64 `json:"height"` // up to which the account is verified
}

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit --account FILE --key FILE",
		Short: "Check an account's latest root and every transition under it",
		Long: `Check an account's latest root, with no desk's secret: the certificates, that it
is a consistent cut, and that each chain descends with no gap from the root that
the last audit saved in --state, or from the start. A failed audit exits with 1.`,
		Example: "  noterelay audit --account net/treasury.toml --key net/auditor.key",
	}
	return asAccountReader(cmd, audit)
}

func audit(s *session, account *client.Account) error {
	state, err := s.flags.stateDir()
	if err != nil {
		return err
	}
	saved := filepath.Join(state, "audits", account.ID(s.Network()).String()+".root")
	since, verified := &client.Root{}, uint64(0)
	if err := client.LoadProof(saved, since); errors.Is(err, fs.ErrNotExist) {
		since = nil
	} else if err != nil {
		return fmt.Errorf("read the last audit's root: %w\nRestore the file, or remove it to audit from the start", err)
	} else {
		verified = since.Height()
	}
	root, err := s.Audit(s.cmd.Context(), s.key, account, since, newMeter(s.cmd, "Checking transitions"))
	if errors.Is(err, client.ErrAudit) {
		return errors.Join(err, emit(s.cmd, auditReport{false, verified}, "The audit failed."))
	} else if err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(saved), 0o700), client.SaveProof(saved, root)); err != nil {
		return fmt.Errorf("save the audited root: %w", err)
	}
	if root.Height() == 0 {
		progress(s.cmd, "The root is empty, so nothing was checked. Either no desk has joined ('noterelay account join'), or --account is not the file that they joined. A new root takes a moment.")
	}
	return emit(s.cmd, auditReport{true, root.Height()},
		fmt.Sprintf("The audit passed: %d partitions, from height %d to %d.", len(root.Leaves), verified, root.Height()))
}
