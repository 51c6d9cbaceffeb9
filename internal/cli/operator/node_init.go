package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/disk"
)

func nodeInitCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init --config FILE [--nodes N] (--durable-counter FOLDER --never-restored | --no-durable-counter)",
		Short: "Create a node's first disk, once, when the network is founded",
		Long: `Create a node's first disk, which claims to have missed nothing. Run it for each of the
operator's first nodes when the network is founded. It leaves a mark beside the
configuration, and refuses to run twice. If the other operators show that the network
has begun, it makes no disk, and the node catches up from them.
After losing a disk, just run the node.

You must choose a write counter. With none that is durable, writes wait for every
operator after a power cut of all. With durable ones, a majority resumes alone. But one
that is restored with its data can lose acknowledged notes, so it needs a volume of its
own, which no backup or snapshot includes.`,
		Example: "  noterelay node init --config node.toml --durable-counter /mnt/counter --never-restored",
	}
	nodes := cmd.Flags().Int("nodes", 1, "how many nodes the operator starts with; the same for each of them")
	ifNew := cmd.Flags().Bool("if-new", false, "do nothing if the mark is there; for a step that runs before every start")
	counter, neverRestored := addCounterFlags(cmd)
	volatile := cmd.Flags().Bool("no-durable-counter", false, "have writes wait for all operators after a power cut")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		_, config, err := loadNode(cmd, *path)
		if err != nil {
			return err
		}
		forDisk := node.Config{Index: config.Index, Loops: config.Loops, Data: config.Data, Runtime: config.Runtime, DurableCounter: config.DurableCounter}
		if err := checkSettings(*path, forDisk); err != nil {
			return err
		}
		configured := config.DurableCounter
		if err := chooseCounter(&config, *counter, *neverRestored); err != nil {
			return command.FlagError("durable-counter", err)
		}
		if *nodes <= int(config.Index) || *nodes > devnet.MaxNodesPerOperator {
			return command.FlagError("nodes", fmt.Errorf("give a count above this node's index, %d, and at most %d, the same for each of the first nodes", config.Index, devnet.MaxNodesPerOperator))
		}
		mark := foundingMark(*path, config)
		_, err = os.Stat(mark)
		if err == nil && *ifNew {
			return command.Emit(cmd, map[string]any{"data_dir": config.Data, "created": false}, "This node is past its founding.")
		}
		if err != nil && *volatile == (config.DurableCounter != "") {
			return command.BadInput(errChooseCounter)
		}
		begun, err := networkHasBegun(cmd.Context(), config)
		if err != nil {
			return err
		}
		if err := files.Create(mark, []byte(foundingText), 0o644); errors.Is(err, fs.ErrExist) {
			return command.BadInput(fmt.Errorf("this node's first disk was made before, as %s records, and a second could lose acknowledged notes.\n"+
				"Start it with 'noterelay node run --config %s': if its data is gone, it catches up from the other operators", mark, *path))
		} else if err != nil {
			return err
		}
		if config.DurableCounter != configured {
			if err := files.PutSetting(*path, "durable_counter", config.DurableCounter); err != nil {
				return errors.Join(fmt.Errorf("%w: set durable_counter in %s yourself", err, *path), os.Remove(mark))
			}
		}
		text := "Created " + config.Data
		if begun {
			text = "The network has begun, so this node needs no first disk. Run it, and it catches up."
		} else if err := node.Init(config, *nodes); err != nil {
			if errors.Is(err, node.ErrNotEmpty) {
				err = fmt.Errorf("%w\n%s", err, keepTheData)
			}
			return errors.Join(err, os.Remove(mark))
		}
		return command.Emit(cmd, map[string]any{"data_dir": config.Data, "created": !begun}, text)
	}
	return cmd
}

var errChooseCounter = errors.New(`choose one kind of write counter. See "A durable counter" in docs/runbook.md.
With --durable-counter FOLDER --never-restored, a majority of the operators resumes alone after a power cut of all.
With --no-durable-counter, and no durable_counter in the configuration, writes then wait for every operator`)

func addCounterFlags(cmd *cobra.Command) (folder *string, neverRestored *bool) {
	return cmd.Flags().String("durable-counter", "", "keep the write counter in this `folder`, on a volume of its own; it is saved in the configuration"),
		cmd.Flags().Bool("never-restored", false, "state that no backup, snapshot or restore will ever include that folder")
}

// chooseCounter gives a configuration the durable counter that the flags name, if they name one.
func chooseCounter(config *node.Config, folder string, neverRestored bool) (err error) {
	switch {
	case folder == "" && neverRestored && config.DurableCounter == "":
		return errors.New("name the folder that is never restored")
	case folder == "":
		return nil
	case !neverRestored:
		return errors.New("a restored counter can lose acknowledged notes: add --never-restored, if no backup, snapshot or restore will ever include this folder")
	}
	if _, err := os.Stat(folder); err != nil {
		return fmt.Errorf("mount its volume, and make the folder first: %w", err)
	}
	config.DurableCounter, err = filepath.Abs(folder)
	if err == nil {
		_, err = node.Config{Data: config.Data, DurableCounter: config.DurableCounter}.Check()
	}
	if err == nil && disk.SameVolume(config.DurableCounter, config.Data) {
		err = fmt.Errorf("%s is on the data folder's volume, so a restore of that would take the counter back too: "+
			"give it a volume of its own", folder)
	}
	return err
}

const keepTheData = `If this node has run in this network, keep the folder and start it: it catches up once a majority votes.
If none ever will, see "A new network never votes" in docs/runbook.md`

const foundingText = "This node is past its founding, so 'noterelay node init' refuses it. Back this file up with the operator's key.\n"

// foundingMark is beside the configuration, so that it outlasts the data folder.
func foundingMark(configFile string, config node.Config) string {
	return filepath.Join(filepath.Dir(configFile), fmt.Sprintf("founded-%.16s-%d-%d", config.Network.ID, operatorOf(config), config.Index))
}

// networkHasBegun asks the operators for signs of a majority, now or in the past.
// From then on, an empty data folder may be one that has forgotten a vote.
func networkHasBegun(ctx context.Context, config node.Config) (bool, error) {
	if !config.Founder() {
		return true, nil
	}
	c, err := client.New(config.Network, format.IssueToken(config.Network, config.Key, 100), client.Options{})
	if err != nil {
		return false, err
	}
	defer c.Close()
	status := c.Status(ctx)
	voters := slices.DeleteFunc(slices.Clone(status.Operators), func(o client.OperatorStatus) bool { return !o.Voting })
	knowsOfWrites := func(o client.OperatorStatus) bool {
		return o.Health.Deepest > 0 || o.Health.Lag > 0 || o.Health.RootAge > 0
	}
	return status.Majority || len(voters) >= config.Network.Majority() || slices.ContainsFunc(status.Operators, knowsOfWrites), ctx.Err()
}
