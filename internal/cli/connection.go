package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
)

// The environment variables that stand in for flags.
const (
	networkVariable = "NOTERELAY_NETWORK"
	tokenVariable   = "NOTERELAY_TOKEN"
	stateVariable   = "NOTERELAY_STATE"
)

// clientFlags are the flags that every client command takes.
type clientFlags struct {
	network, token, state string
	via                   int
	timeout               time.Duration

	// Once connected.
	tokenExpires format.Expiry
	tokenRate    uint32
}

func addClientFlags(cmd *cobra.Command) *clientFlags {
	f := &clientFlags{}
	cmd.Flags().StringVar(&f.network, "network", "", "the network `file` (default $"+networkVariable+")")
	cmd.Flags().StringVar(&f.token, "token", "", "the access token's `file` (default $"+tokenVariable+")")
	cmd.Flags().StringVar(&f.state, "state", "", "this client's own `folder` (default $"+stateVariable+", or ~/.local/state/noterelay)")
	cmd.Flags().IntVar(&f.via, "via", 0, "talk to this `operator` only, from 0")
	cmd.Flags().DurationVar(&f.timeout, "timeout", 5*time.Second, "how long to keep trying")
	return f
}

// stateDir returns the client's own folder. Inside it, each network and key has its own place.
func (f *clientFlags) stateDir() (string, error) {
	if dir := cmp.Or(f.state, os.Getenv(stateVariable)); dir != "" {
		return dir, nil
	}
	return defaultStateDir()
}

func defaultStateDir() (string, error) {
	if dir := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(dir) {
		return filepath.Join(dir, "noterelay"), nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", badInput(fmt.Errorf("%w: give a folder with --state", err))
	}
	return filepath.Join(home, ".local", "state", "noterelay"), nil
}

// loadFrom reads the file that a flag names, or else an environment variable.
func loadFrom[T any](kind input[T], path, flag, variable string) (value T, err error) {
	path = cmp.Or(path, os.Getenv(variable))
	if path == "" {
		return value, badInput(fmt.Errorf("give --%s FILE, or set %s: %s, and 'noterelay dev up' makes one to try", flag, variable, kind.source))
	}
	value, err = kind.read(path)
	return value, flagError(flag, err)
}

func (f *clientFlags) connect(cmd *cobra.Command) (*client.Client, error) {
	network, networkErr := loadFrom(networkInput, f.network, "network", networkVariable)
	token, tokenErr := loadFrom(tokenInput, f.token, "token", tokenVariable)
	if err := errors.Join(networkErr, tokenErr); err != nil {
		return nil, err
	}
	if f.timeout <= 0 {
		return nil, flagError("timeout", errors.New("give a positive time, such as 5s"))
	}
	options := client.Options{Timeout: f.timeout}
	if cmd.Flags().Changed("via") {
		if err := checkIndex("--via", f.via, len(network.Operators)); err != nil {
			return nil, err
		}
		options.Via = []int{f.via}
	}
	f.tokenExpires, f.tokenRate = token.Expires, token.Rate
	if token.Bound() {
		holder, err := holderOf(cmd, token)
		if err != nil {
			return nil, err
		}
		options.Holder = &holder
	}
	c, err := client.New(network, token, options)
	return c, badInput(err)
}

// holderOf reads the command's --key, for a token that is bound to an address.
func holderOf(cmd *cobra.Command, token client.Token) (client.Key, error) {
	flag := cmd.Flag("key")
	if flag == nil || !flag.Changed {
		return client.Key{}, flagError("token", fmt.Errorf("it works only for commands that are given the --key of %v", token.Holder))
	}
	key, err := keyInput.read(flag.Value.String())
	return key, flagError("key", err)
}

// A session is what a client command works with.
type session struct {
	*client.Client
	cmd   *cobra.Command
	flags *clientFlags
	key   client.Key // if the command takes one

	writesFor client.Address  // that of the key, or of the desk that is recovered
	writer    *client.Writer  // the last that it opened
	displaced client.Presence // the desk that --take-over lets it fence
}

// asClient gives cmd the client flags, and makes it run with a session.
func asClient(cmd *cobra.Command, run func(*session) error) *cobra.Command {
	flags := addClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := flags.connect(cmd)
		if err != nil {
			return err
		}
		defer c.Close()
		s := &session{Client: c, cmd: cmd, flags: flags}
		defer s.withdrawDisplaced()
		return explain(s.doubtOutage(run(s)))
	}
	return cmd
}

// asKeyHolder is asClient for a command that also needs --key.
func asKeyHolder(cmd *cobra.Command, whose string, run func(*session) error) *cobra.Command {
	loadKey := addKeyFlag(cmd, whose)
	return asClient(cmd, func(s *session) (err error) {
		s.key, err = loadKey()
		if err != nil {
			return err
		}
		s.writesFor = s.key.Address()
		return run(s)
	})
}

// asAccountReader is asKeyHolder for a command that also needs --account. It runs with the account's latest version.
func asAccountReader(cmd *cobra.Command, run func(*session, *client.Account) error) *cobra.Command {
	path := cmd.Flags().String("account", "", "the account's `file` (required)")
	require(cmd, "account")
	return asKeyHolder(cmd, "one of the account's desks or auditors", func(s *session) error {
		account, err := accountInput.read(*path)
		if err != nil {
			return flagError("account", err)
		}
		latest, err := s.latestAsMember(account)
		if err != nil {
			return err
		}
		return run(s, latest)
	})
}

// latestAsMember returns the latest version of the command's --account, which must list the session's key.
func (s *session) latestAsMember(account *client.Account) (*client.Account, error) {
	latest, err := s.Latest(s.cmd.Context(), s.key, account)
	if err == nil && !latest.Admits(s.key.Address()) {
		err = flagError("key", fmt.Errorf("%s does not list %v: use the key of one of its desks or auditors", s.cmd.Flag("account").Value, s.key.Address()))
	}
	return latest, err
}

// offline lets cmd accept and ignore the client flags, so that a script can pass them to every command.
func offline(cmd *cobra.Command) *cobra.Command {
	var unused cobra.Command
	addClientFlags(&unused)
	unused.Flags().VisitAll(func(flag *pflag.Flag) {
		flag.Hidden = true
		cmd.Flags().AddFlag(flag)
	})
	return cmd
}

// addNetworkFlag is for a command that reads the network file, and dials nothing.
func addNetworkFlag(cmd *cobra.Command) func() (*client.Network, error) {
	flag := offline(cmd).Flag("network")
	flag.Hidden = false
	return func() (*client.Network, error) {
		return loadFrom(networkInput, flag.Value.String(), "network", networkVariable)
	}
}
