package auditor

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
)

func RootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "root --account FILE --key FILE",
		Short:   "Print an account's latest published root, verified",
		Example: "  noterelay root --account net/treasury.toml --key net/auditor.key",
	}
	return session.AsAccountReader(cmd, func(s *session.Session, account *client.Account) error {
		root, err := s.Root(cmd.Context(), s.Key, account)
		if err != nil {
			return err
		}
		type leaf struct {
			Partition client.Address `json:"partition"`
			Number    uint64         `json:"number"`
			Hash      client.Hash    `json:"hash"`
			SubRoot   client.Hash    `json:"sub_root"`
			Teller    bool           `json:"teller,omitempty"`
		}
		report := struct {
			Height uint64      `json:"height"`
			Root   client.Hash `json:"root"`
			Leaves []leaf      `json:"leaves"`
		}{Height: root.Height(), Root: root.Tree(s.Network()).Root()}
		text := fmt.Sprintf("Root %v at height %d, verified\n\nDESK\tPARTITION\tNUMBER\tSUB-ROOT\n", report.Root, report.Height)
		for i, l := range root.Leaves {
			report.Leaves = append(report.Leaves, leaf{l.Partition, l.Number, l.Hash, l.SubRoot, account.IsTeller(l.Partition)})
			name := strconv.Itoa(i)
			if teller := slices.Index(account.Tellers.Addresses, l.Partition); teller >= 0 {
				name = fmt.Sprint("teller ", teller)
			}
			text += fmt.Sprintf("%s\t%.18s…\t%d\t%.16s…\n", name, l.Partition, l.Number, l.SubRoot)
		}
		return command.Emit(cmd, report, text)
	})
}

type auditReport struct {
	OK     bool   `json:"ok"`
	Height uint64 `json:"height"`          // up to which the account is verified
	First  bool   `json:"first,omitempty"` // there was no earlier root, so a rollback would not show
}

func AuditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "audit --account FILE --key FILE",
		Short: "Check an account's latest root and every transition under it",
		Long: `Check an account's latest root, with no desk's secret: the certificates, that it
is a consistent cut, and that each chain descends with no gap from the root that
the last audit saved in --state, or from the start. A failed audit exits with 1.
So does one of an empty root, which has nothing to check.

Only an earlier root can show that the network was rolled back. So this user's last
audited root is checked too, whatever --state is. On a new machine, give --since.`,
		Example: "  noterelay audit --account net/treasury.toml --key net/auditor.key",
	}
	cmd.Flags().String("since", "", "also require the account to descend from the root in this `file`, from 'noterelay save root'")
	return session.AsAccountReader(cmd, audit)
}

// auditFiles returns where audited roots are kept: in --state, and in the user's default folder.
func auditFiles(s *session.Session, account *client.Account) (paths []string, err error) {
	state, err := s.Flags.StateDir()
	name := filepath.Join("audits", account.ID(s.Network()).String()+".root")
	paths = append(paths, filepath.Join(state, name))
	if usual, err := session.DefaultStateDir(); err == nil && usual != state {
		paths = append(paths, filepath.Join(usual, name))
	}
	return paths, err
}

// earlierRoots returns the root saved in each file, or nil if there is none.
func earlierRoots(paths []string) (roots []*client.Root, err error) {
	for _, path := range paths {
		root := new(client.Root)
		err := client.LoadProof(path, root)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) && len(roots) > 0 {
			root = nil
		} else if err != nil {
			return nil, fmt.Errorf("read the last audit's root: %w\nRestore the file, or remove it to audit from the start", err)
		}
		roots = append(roots, root)
	}
	return roots, nil
}

func audit(s *session.Session, account *client.Account) error {
	paths, err := auditFiles(s, account)
	if err != nil {
		return err
	}
	earlier, earlierErr := earlierRoots(paths)
	given, err := loadRootOnline(s, "since", account)
	if err := errors.Join(earlierErr, err); err != nil {
		return err
	}
	// The audit starts from --state's root, or from nothing. Each other root only has to be an ancestor too.
	report, starts := auditReport{First: true}, earlier[:1:1]
	for i, root := range append(earlier, given) {
		report.First = report.First && root == nil
		if i > 0 && root != nil && (starts[0] == nil || !slices.Equal(root.Leaves, starts[0].Leaves)) {
			starts = append(starts, root)
		}
	}
	if starts[0] != nil {
		report.Height = starts[0].Height()
	}
	var root *client.Root
	for _, since := range slices.Backward(starts) {
		root, err = s.Audit(s.Cmd.Context(), s.Key, account, since, command.NewMeter(s.Cmd, "Checking transitions"))
		switch {
		case err == nil:
			continue
		case errors.Is(err, client.ErrAudit):
			err = fmt.Errorf("%w\nEarlier roots are kept in %s", err, strings.Join(paths, " and "))
		case errors.Is(err, client.ErrEmptyRoot):
			err = fmt.Errorf("%w. Either no desk has joined ('noterelay account join'), or --account is not the very file that they joined", err)
		default:
			return err
		}
		return errors.Join(err, command.Emit(s.Cmd, report, "The audit failed."))
	}
	if err := saveAudited(s, paths, root); err != nil {
		return err
	}
	if report.First {
		command.Progress(s.Cmd, "This is the first audit here, so it cannot show a rollback. To check against a root that was saved elsewhere, give --since FILE.")
	}
	text := fmt.Sprintf("The audit passed: %d partitions, from height %d to %d.", len(root.Leaves), report.Height, root.Height())
	report.OK, report.Height = true, root.Height()
	return command.Emit(s.Cmd, report, text)
}

// saveAudited needs only the first file, since a service may have no home to write to.
func saveAudited(s *session.Session, paths []string, root *client.Root) error {
	for i, path := range paths {
		err := errors.Join(files.MakeFolder(filepath.Dir(path)), client.SaveProof(path, root))
		if err != nil && i == 0 {
			return fmt.Errorf("save the audited root: %w", err)
		} else if err != nil {
			command.Progress(s.Cmd, "An audit with another --state will not know of this one: %s", command.Printable(err.Error()))
		}
	}
	return nil
}
