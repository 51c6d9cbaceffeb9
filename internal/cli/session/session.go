// Package session connects a command to the network. [AsClient], [AsKeyHolder] and [AsAccountReader] give it
// the client flags, and run it with a [Session]. That opens the key's state folder or finds
// its running desk, and keeps the command from fencing that desk or turning a deposit away by accident.
package session

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/format"
)

// The environment variables that stand in for flags.
const (
	NetworkVariable = "NOTERELAY_NETWORK"
	TokenVariable   = "NOTERELAY_TOKEN"
	stateVariable   = "NOTERELAY_STATE"
)

// Flags are the flags that every client command takes.
type Flags struct {
	Network, Token, state string
	Via                   int
	Timeout               time.Duration
	wallet                func() (client.Key, error) // reads the --key of a command that wallets use, or is nil

	// Holder is the key to show with a bound token, for a command that has no --key.
	Holder *client.Key

	// Once connected.
	TokenExpires format.Expiry
	TokenRate    uint32
}

func AddFlags(cmd *cobra.Command) *Flags {
	f := &Flags{}
	cmd.Flags().StringVar(&f.Network, "network", "", "the network `file` (default $"+NetworkVariable+")")
	cmd.Flags().StringVar(&f.Token, "token", "", "the access token's `file` (default $"+TokenVariable+")")
	cmd.Flags().StringVar(&f.state, "state", "", "this client's own `folder` (default $"+stateVariable+", or ~/.local/state/noterelay)")
	cmd.Flags().IntVar(&f.Via, "via", 0, "talk to this `operator` only, from 0")
	cmd.Flags().DurationVar(&f.Timeout, "timeout", 5*time.Second, "how long to keep trying")
	command.MarkSettings(cmd.Flags(), "network", "token", "state", "via", "timeout")
	return f
}

// StateDir returns the client's own folder. Inside it, each network and key has its own place.
func (f *Flags) StateDir() (string, error) {
	if dir := cmp.Or(f.state, os.Getenv(stateVariable)); dir != "" {
		return dir, nil
	}
	return DefaultStateDir()
}

func DefaultStateDir() (string, error) {
	if dir := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(dir) {
		return filepath.Join(dir, "noterelay"), nil
	}
	home, err := os.UserHomeDir()
	if err != nil {
		return "", command.BadInput(fmt.Errorf("%w: give a folder with --state", err))
	}
	return filepath.Join(home, ".local", "state", "noterelay"), nil
}

// LoadFrom reads the file that a flag names, or else an environment variable.
func LoadFrom[T any](kind command.Input[T], path, flag, variable string) (value T, err error) {
	path = cmp.Or(path, os.Getenv(variable))
	if path == "" {
		return value, command.BadInput(fmt.Errorf("give --%s FILE, or set %s: %s, and 'noterelay dev up' makes one to try", flag, variable, kind.Source))
	}
	value, err = kind.Read(path)
	return value, command.FlagError(flag, err)
}

func (f *Flags) Connect(cmd *cobra.Command) (*client.Client, error) {
	network, networkErr := LoadFrom(command.NetworkInput, f.Network, "network", NetworkVariable)
	token, tokenErr := LoadFrom(command.TokenInput, f.Token, "token", TokenVariable)
	if err := errors.Join(networkErr, tokenErr); err != nil {
		return nil, err
	}
	if f.Timeout <= 0 {
		return nil, command.FlagError("timeout", errors.New("give a positive time, such as 5s"))
	}
	options := client.Options{Timeout: f.Timeout}
	if cmd.Flags().Changed("via") {
		if err := command.CheckIndex("--via", f.Via, len(network.Operators)); err != nil {
			return nil, err
		}
		options.Via = []int{f.Via}
	}
	f.TokenExpires, f.TokenRate = token.Expires, token.Rate
	if token.Bound() && f.Holder != nil {
		options.Holder = f.Holder
		if token.Holder != f.Holder.Address() {
			return nil, command.FlagError("token",
				fmt.Errorf("it is bound to another address: ask for one that is bound to %v", f.Holder.Address()))
		}
	} else if token.Bound() {
		holder, err := holderOf(cmd, token)
		if err != nil {
			return nil, err
		}
		options.Holder = &holder
	} else if f.wallet != nil {
		if key, err := f.wallet(); err == nil && !key.ForDesk() { // the command reports the error
			options.Holder = &key
		}
	}
	options.State, _ = f.StateDir() // with no folder, each visit takes a round trip longer
	c, err := client.New(network, token, options)
	return c, command.BadInput(err)
}

// holderOf reads the command's --key, for a token that is bound to an address.
func holderOf(cmd *cobra.Command, token client.Token) (client.Key, error) {
	flag := cmd.Flag("key")
	if flag == nil || !flag.Changed {
		return client.Key{}, command.FlagError("token", fmt.Errorf("it works only for commands that are given the --key of %v", token.Holder))
	}
	key, err := command.KeyInput.Read(flag.Value.String())
	return key, command.FlagError("key", err)
}

// A Session is what a client command works with.
type Session struct {
	*client.Client
	Cmd   *cobra.Command
	Flags *Flags
	Key   client.Key // if the command takes one

	WritesFor client.Address  // that of the key, or of the desk that is recovered
	writer    *client.Writer  // the last that it opened
	displaced client.Presence // the desk that --take-over lets it fence
	warned    bool            // of a missed claim
}

// AsClient gives cmd the client flags, and makes it run with a session.
func AsClient(cmd *cobra.Command, run func(*Session) error) *cobra.Command {
	return withFlags(cmd, AddFlags(cmd), run)
}

func withFlags(cmd *cobra.Command, flags *Flags, run func(*Session) error) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := flags.Connect(cmd)
		if err != nil {
			return err
		}
		defer c.Close()
		s := &Session{Client: c, Cmd: cmd, Flags: flags}
		defer s.withdrawDisplaced()
		return command.Explain(s.doubtOutage(run(s)))
	}
	return cmd
}

// AsKeyHolder is AsClient for a command that also needs --key.
func AsKeyHolder(cmd *cobra.Command, whose string, run func(*Session) error) *cobra.Command {
	loadKey := command.AddKeyFlag(cmd, whose)
	return withKey(cmd, AddFlags(cmd), loadKey, run)
}

// AsWalletOrDesk is AsKeyHolder for a command that wallets use too. With a key that is not marked as a desk's, it makes sealed visits.
func AsWalletOrDesk(cmd *cobra.Command, whose string, run func(*Session) error) *cobra.Command {
	loadKey := sync.OnceValues(command.AddKeyFlag(cmd, whose))
	flags := AddFlags(cmd)
	flags.wallet = loadKey
	return withKey(cmd, flags, loadKey, run)
}

func withKey(cmd *cobra.Command, flags *Flags, loadKey func() (client.Key, error), run func(*Session) error) *cobra.Command {
	return withFlags(cmd, flags, func(s *Session) (err error) {
		s.Key, err = loadKey()
		if err != nil {
			return err
		}
		s.WritesFor = s.Key.Address()
		if err := run(s); err != nil {
			return err
		}
		s.WarnOfMissedClaim()
		return nil
	})
}

// WarnOfMissedClaim says once that a use of the key has left no sign, so that it does not pass for one that claimed.
func (s *Session) WarnOfMissedClaim() {
	if err := s.MissedClaim(s.Key.Address()); err != nil && !s.warned {
		s.warned = true
		command.Progress(s.Cmd, "The operators could not record this use of the key. If it is a wallet's first, a payer may still recall its money. Run 'noterelay balance' later. (%v)", err)
	}
}

// AsAccountReader is AsKeyHolder for a command that also needs --account. It runs with the account's latest version.
func AsAccountReader(cmd *cobra.Command, run func(*Session, *client.Account) error) *cobra.Command {
	path := cmd.Flags().String("account", "", "the account's `file` (required)")
	command.Require(cmd, "account")
	return AsKeyHolder(cmd, "one of the account's desks or auditors", func(s *Session) error {
		account, err := command.AccountInput.Read(*path)
		if err != nil {
			return command.FlagError("account", err)
		}
		latest, err := s.LatestAsMember(account)
		if err != nil {
			return err
		}
		return run(s, latest)
	})
}

// LatestAsMember returns the latest version of the command's --account, which must list the session's key.
func (s *Session) LatestAsMember(account *client.Account) (*client.Account, error) {
	latest, err := s.Latest(s.Cmd.Context(), s.Key, account)
	if err == nil && !latest.Admits(s.Key.Address()) {
		err = command.FlagError("key", fmt.Errorf("%s does not list %v: use the key of one of its desks or auditors", s.Cmd.Flag("account").Value, s.Key.Address()))
	}
	return latest, err
}

// Offline lets cmd accept and ignore the client flags, so that a script can pass them to every command.
func Offline(cmd *cobra.Command) *cobra.Command {
	var unused cobra.Command
	AddFlags(&unused)
	unused.Flags().VisitAll(func(flag *pflag.Flag) {
		flag.Hidden = true
		cmd.Flags().AddFlag(flag)
	})
	return cmd
}

// AddNetworkFlag is for a command that reads the network file, and dials nothing.
func AddNetworkFlag(cmd *cobra.Command) func() (*client.Network, error) {
	flag := Offline(cmd).Flag("network")
	flag.Hidden = false
	return func() (*client.Network, error) {
		return LoadFrom(command.NetworkInput, flag.Value.String(), "network", NetworkVariable)
	}
}

// OfFirstKey returns the session of a recovered wallet's first key. Direct notes and the own balance stay with that.
func (s *Session) OfFirstKey() *Session {
	return s.OfEarlierKey(s.Key.First())
}

// OfEarlierKey returns the session of a key that a recovered wallet has had.
func (s *Session) OfEarlierKey(key client.Key) *Session {
	return &Session{Client: s.Client, Cmd: s.Cmd, Flags: s.Flags, Key: key, WritesFor: key.Address()}
}
