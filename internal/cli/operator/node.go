package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/cluster"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/protocol/host"
)

// stopWithin is how long a node that is told to stop goes on answering the writes under way.
const stopWithin = 3 * time.Second

func NodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "node",
		Short:   "Run one of an operator's nodes",
		Example: "  noterelay node run --config node.toml",
	}
	addConfigured(cmd, nodeInitCommand, nodeRunCommand, nodeReadyCommand, nodeStatusCommand, nodeMayRestartCommand, nodeRecoverCommand,
		nodeMarkRecoveryCommand, nodeRetireCommand)
	cmd.AddCommand(nodeAddCommand())
	return cmd
}

// addConfigured adds commands that each take a node's configuration file.
func addConfigured(parent *cobra.Command, commands ...func(path *string) *cobra.Command) {
	for _, build := range commands {
		var path string
		cmd := build(&path)
		cmd.Flags().StringVar(&path, "config", "", "the node's configuration `file` (required)")
		command.Require(cmd, "config")
		parent.AddCommand(cmd)
	}
}

func nodeRunCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run --config FILE",
		Short: "Serve until SIGTERM or Ctrl-C",
		Long: `Serve until SIGTERM or Ctrl-C, and log to standard error, one JSON object a line.
SIGHUP reloads the web certificate.

After a clean stop, a node votes again once the operators that were up confirm that
its disk is no old image. After a power cut, it catches up from the others first.
If too few of them can help, you may state that the disk is current with
--disk-is-current. Never do so for a restored disk: it may have forgotten a write
that it confirmed. And never restore a copy made at the stop before such a start.`,
		Example: "  noterelay node run --config node.toml",
	}
	current := cmd.Flags().Bool("disk-is-current", false, "state, for this start, that the disk is the one that the node last wrote")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return RunNode(cmd, *path, func(config *node.Config) { config.DiskIsCurrent = *current })
	}
	return cmd
}

// RunNode serves the node that the file at path configures, after adjust has had its say.
func RunNode(cmd *cobra.Command, path string, adjust func(*node.Config)) error {
	file, config, err := loadNode(cmd, path)
	if err != nil {
		return err
	}
	config.Log = command.AsService(cmd, jsonLog(file.LogLevel))
	if err := file.CheckWeb(); err != nil {
		return command.BadInput(files.BlameSetting(path, "web", err))
	}
	if err := checkSettings(path, config); err != nil {
		return err
	}
	if err := errors.Join(cluster.CheckRetired(config.Data), cluster.CheckReplaced(config.Data)); staysDown(err) {
		return command.BadInput(err)
	} else if err != nil {
		return err
	}
	release, err := holdPIDFile(cmd, path, file.Resolve(file.PIDFile))
	if err != nil {
		return err
	}
	defer release()
	config.Directory, err = servedDirectory(config.Network, file.Resolve(file.Directory))
	if err != nil {
		return err
	}
	adjust(&config)
	if key, err := os.Stat(file.Resolve(file.Key)); err == nil && key.Mode().Perm()&0o007 != 0 { // a pod's volume always grants its group
		config.Log.Warn("other users may be able to read the operator's key; run chmod 600 on it", "file", file.Resolve(file.Key))
	}
	config.Limits, err = node.ProcessLimits()
	if err := cmp.Or(err, config.CheckLimits()); err != nil {
		return command.BadInput(err)
	}
	go config.TakeMemory(cmd.Context())
	config.Reload = hangUps()
	config.Log.Info("starting", "version", command.Version, "build", command.Build(), "listen", config.Listen, "data", config.Data)
	if err := node.Run(cmd.Context(), config); errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w\nThis node may be running already. If another program or node has the port, choose a free one in %s", err, path)
	} else if errors.Is(err, host.ErrOthersDisk) {
		return command.BadInput(files.BlameSetting(path, "data", err))
	} else if staysDown(err) {
		return command.BadInput(err) // which the unit does not restart
	} else if err != nil && !errors.Is(err, cmd.Context().Err()) {
		return err
	}
	config.Log.Info("stopped")
	return nil
}

func staysDown(err error) bool {
	return errors.Is(err, cluster.ErrReplaced) || errors.Is(err, cluster.ErrRetired)
}

// holdPIDFile holds the pid file that a configuration names, if it does.
func holdPIDFile(cmd *cobra.Command, config, path string) (release func(), _ error) {
	if path == "" {
		return func() {}, nil
	}
	held, err := nodeconf.HoldPIDFile(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EISDIR) {
		return nil, command.BadInput(files.BlameSetting(config, "pid_file", err))
	} else if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(cmd.Context(), func() { _ = held.MarkEnding() }) // only 'dev start' asks
	return func() {
		stop()
		_ = held.Close()
	}, nil
}

// hangUps returns the SIGHUPs that come from now on.
func hangUps() <-chan os.Signal {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	return signals
}

// checkSettings gives the status of bad input to the faults that no restart mends.
func checkSettings(path string, config node.Config) error {
	if setting, err := config.Check(); err != nil {
		return command.BadInput(files.BlameSetting(path, setting, err))
	}
	return nil
}

func loadNode(cmd *cobra.Command, path string) (*nodeconf.File, node.Config, error) {
	file, err := command.ConfigInput.Read(path)
	if err != nil {
		return nil, node.Config{}, command.BadInput(err)
	}
	config := node.Config{
		Index: file.Index, Loops: int(file.Loops), Listen: file.Listen.Address, Advertise: file.Advertise.Address, Gossip: file.Gossip.Address,
		Web: file.Web.Address, WebCert: file.Resolve(file.WebCert), WebKey: file.Resolve(file.WebKey), Admin: file.Admin.Address,
		Data: file.Resolve(file.Data), Runtime: file.Resolve(file.Runtime), DurableCounter: file.Resolve(file.DurableCounter),
		Archive: file.Resolve(file.Archive), HotWindow: time.Duration(file.HotWindowS) * time.Second,
		MailboxQuota: file.MailboxQuota, MaxConnections: int(file.MaxConnections),
		OwnMemory: int64(file.MemoryMiB) << 20, SharesMachine: file.SharesMachine,
		Grace: time.Duration(file.GraceSeconds) * time.Second, StopWithin: stopWithin,
		Log: slog.New(jsonLog(file.LogLevel)(cmd.ErrOrStderr())),
	}
	for _, sibling := range file.Join {
		config.Join = append(config.Join, sibling.Address)
	}
	err = loadOperator(&config, file.Resolve(file.Network), file.Resolve(file.Key))
	return file, config, command.BadInput(err)
}

func jsonLog(level nodeconf.Level) func(io.Writer) slog.Handler {
	return func(output io.Writer) slog.Handler {
		return slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level.Level})
	}
}

// operatorOf returns the number of the operator whose node this is.
func operatorOf(config node.Config) int { return config.Network.OperatorOf(config.Key.Address()) }

// loadOperator gives a configuration its network, and the key of one of the present operators.
func loadOperator(config *node.Config, networkFile, keyFile string) error {
	network, networkErr := command.NetworkInput.Read(networkFile)
	if errors.Is(networkErr, fs.ErrNotExist) {
		networkErr = fmt.Errorf("%w ('noterelay network found' makes it from the operators' cards)", networkErr)
	}
	key, keyErr := command.KeyInput.Read(keyFile)
	if err := errors.Join(networkErr, keyErr); err != nil {
		return err
	}
	config.Network, config.Key = network, key
	_ = config.RecallHandovers() // the node itself logs a failure, and learns them again
	if network.OperatorOf(key.Address()) < 0 {
		return fmt.Errorf("%s is not the key of any operator in %s: check that the network was founded with your card, or run 'noterelay seat take'", keyFile, networkFile)
	}
	return config.CheckSeat()
}

// servedDirectory returns the text that a node serves, which is nil if its configuration names no file.
func servedDirectory(network *format.Network, path string) ([]byte, error) {
	if path == "" {
		return nil, nil
	}
	directory, err := command.DirectoryInput.Read(path)
	if err != nil {
		return nil, command.BadInput(err)
	}
	if err := directory.Verify(network); err != nil {
		return nil, command.BadInput(fmt.Errorf("%s: %w", path, err))
	}
	return files.DirectoryText(directory)
}
