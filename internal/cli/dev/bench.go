package dev

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench"
	"noterelay.example/noterelay/internal/bench/check"
	"noterelay.example/noterelay/internal/bench/cluster"
	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/operator"
	"noterelay.example/noterelay/internal/devnet"
	"noterelay.example/noterelay/internal/devnet/faults"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/node"
)

func BenchCommands() []*cobra.Command {
	return []*cobra.Command{benchCommand(), checkCommand(), benchNodeCommand()}
}

type benchFlags struct {
	serverCPUs, clientCPUs        string
	gateways                      int
	loops                         []int
	history, plot, profiles, dir  string
	hops, listen                  string
	duration                      time.Duration
	seed                          uint64
	rate                          float64
	opaque, thin, search          bool
	limit                         time.Duration
	resolution                    float64
	program                       string
	network, token, account, keys string
	issuer, delegation            string
	run                           string
	part, parts, tellerParts      int
}

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench WORKLOAD.json",
		Short: "Run a workload on real processes, and check every promise",
		Long: `Start a network of real processes, run a workload through the client library,
check the clients' record against every promise, and print one line of JSON.
It exits 1 on a violation. With --network it drives a running network instead.

With --search it makes several runs, to find the highest rate held: every note
acknowledged, no violation, and an ack p99 within --p99 in every 5 s.`,
		Example: "  noterelay bench workloads/peak.json --server-cpus 0-9 --client-cpus 10-31\n" +
			"  noterelay bench workloads/peak-two-lost.json --search --rate 20000",
		Args: cobra.ExactArgs(1),
	}
	f, set := &benchFlags{}, cmd.Flags()
	set.StringVar(&f.serverCPUs, "server-cpus", "", "the nodes' and gateways' `CPUs`, such as 0-9, split evenly between operators")
	set.IntVar(&f.gateways, "gateways", 0, "run this many gateways for each operator; their CPU counts as the nodes'")
	set.IntSliceVar(&f.loops, "loops", nil, "`loops` of each node, or a list that the nodes take in turn (default by its share of the CPUs)")
	set.StringVar(&f.clientCPUs, "client-cpus", "", "this process's `CPUs`, such as 10-31")
	set.StringVar(&f.history, "history", "", "save the clients' record in this `file`, for 'noterelay check'")
	set.StringVar(&f.plot, "plot", "", "draw the ack times in this SVG `file`")
	set.StringVar(&f.profiles, "profile", "", "write CPU and heap profiles of the nodes and of this process in this `folder`")
	set.StringVar(&f.hops, "hops", "", "follow one payment in 32, and write when it reached each hop in this `file`, for 'bench hops'")
	set.StringVar(&f.dir, "dir", "", "work in this new `folder`, and keep it with the nodes' logs (default a temporary one)")
	set.DurationVar(&f.duration, "duration", 0, "run for this long instead of the workload's duration_s")
	set.Uint64Var(&f.seed, "seed", 0, "use this seed instead of the workload's")
	set.Float64Var(&f.rate, "rate", 0, "offer this many notes a second throughout, with polls and reconnects in proportion")
	set.BoolVar(&f.opaque, "opaque", false, "send random bytes, which clients neither seal nor open")
	set.BoolVar(&f.thin, "thin", false, "make the same calls, but seal nothing, to load the nodes from few cores")
	set.BoolVar(&f.search, "search", false, "find the highest rate held, starting from --rate or the workload's highest")
	set.DurationVar(&f.limit, "p99", 0, "stop a run at the first 5 s whose ack p99 is over this (default 50ms with --search)")
	set.Float64Var(&f.resolution, "resolution", 10, "search until the rates held and missed are this `percent` apart")
	set.StringVar(&f.program, "program", "", "start the nodes from this noterelay `file`, such as an older release's")
	set.StringVar(&f.network, "network", "", "drive the running network that this `file` describes")
	set.StringVar(&f.token, "token", "", "its access token's `file`")
	set.StringVar(&f.account, "account", "", "the `file` of an account kept for benchmarks, whose desks will be given play money")
	set.StringVar(&f.keys, "keys", "", "the `folder` with those desks' keys: 0.key and so on. The tellers' are in 'tellers' beside it")
	set.StringVar(&f.issuer, "issuer", "", "the key `file` of an issuer, to give each visiting wallet a token of its own")
	set.StringVar(&f.delegation, "delegation", "", "that issuer's delegation `file`")
	set.IntVar(&f.parts, "parts", 1, "how many load processes drive the running network together")
	set.IntVar(&f.part, "part", 0, "which of them this is, from 0")
	set.IntVar(&f.tellerParts, "teller-parts", 0, "how many of them, the last, run all the tellers and nothing else")
	set.StringVar(&f.run, "run", "", "a `name` that they share, new for each run")
	set.StringVar(&f.listen, "listen", "", "the `host:port` at which the others reach this one (default a free port)")
	cmd.MarkFlagsRequiredTogether("network", "token", "account", "keys")
	cmd.MarkFlagsRequiredTogether("issuer", "delegation")
	cmd.MarkFlagsRequiredTogether("parts", "part", "run")
	cmd.MarkFlagsMutuallyExclusive("network", "server-cpus")
	cmd.MarkFlagsMutuallyExclusive("network", "gateways")
	cmd.MarkFlagsMutuallyExclusive("network", "loops")
	cmd.MarkFlagsMutuallyExclusive("network", "thin")
	cmd.MarkFlagsMutuallyExclusive("hops", "thin")
	for _, ofOneWholeRun := range []string{"network", "history", "plot", "profile", "hops"} {
		cmd.MarkFlagsMutuallyExclusive("search", ofOneWholeRun)
	}
	cmd.MarkFlagsMutuallyExclusive("p99", "history")
	cmd.MarkFlagsMutuallyExclusive("p99", "parts")
	cmd.RunE = func(cmd *cobra.Command, args []string) error { return f.bench(cmd, args[0]) }
	cmd.AddCommand(benchDrawCommand(), benchHopsCommand(), benchPlotCommand())
	return cmd
}

func (f *benchFlags) bench(cmd *cobra.Command, path string) error {
	options, err := f.options(cmd)
	if err != nil {
		return err
	}
	text, err := files.ReadText(path)
	if err != nil {
		return command.BadInput(fmt.Errorf("%s: %w", path, err))
	}
	w, err := workload.Parse(text, f.overrule(cmd, options.Target))
	if err == nil && f.thin {
		err = bench.CheckThin(w)
	}
	if err != nil {
		return command.BadInput(fmt.Errorf("%s: %w", path, err))
	}
	if err := f.prepareOutputs(); err != nil {
		return err
	}
	if f.search {
		return f.searchRate(cmd, text, w.HighestRate(), options)
	}
	result, record, err := bench.Run(cmd.Context(), w, options)
	if err != nil {
		return err
	}
	failures := []error{json.NewEncoder(cmd.OutOrStdout()).Encode(result), result.Err()}
	command.Progress(cmd, "%s", command.PrintableLines(result.Summary()))
	if f.history != "" {
		failures = append(failures, record.Save(f.history))
	}
	if f.plot != "" {
		var svg bytes.Buffer
		failures = append(failures, result.Plot(&svg, w), files.Replace(f.plot, svg.Bytes(), 0o644))
	}
	if f.limit > 0 && !result.Holds(figures.MillisOf(f.limit)) {
		failures = append(failures, fmt.Errorf("the rate was not held within %v", f.limit))
	}
	return errors.Join(failures...)
}

func (f *benchFlags) options(cmd *cobra.Command) (bench.Options, error) {
	if f.search && !cmd.Flags().Changed("p99") {
		f.limit = 50 * time.Millisecond
	}
	if f.limit <= 0 && cmd.Flags().Changed("p99") {
		return bench.Options{}, command.FlagError("p99", errors.New("give a time above 0, such as 50ms"))
	}
	options := bench.Options{Program: f.program, Limit: f.limit, Dir: f.dir, Profiles: f.profiles, Hops: f.hops, Log: func(text string, args ...any) {
		command.Progress(cmd, "%s", command.PrintableLines(fmt.Sprintf(text, args...)))
	}}
	var serverErr, clientErr, targetErr error
	options.Gateways, options.Loops, options.Thin = f.gateways, f.loops, f.thin
	options.ServerCPUs, serverErr = bench.ParseCPUs(f.serverCPUs)
	options.ClientCPUs, clientErr = bench.ParseCPUs(f.clientCPUs)
	if f.network != "" {
		options.Target, targetErr = f.target()
	} else if f.parts != 1 || f.tellerParts != 0 {
		targetErr = command.FlagError("parts", errors.New("several load processes need a running network: give --network"))
	} else if f.issuer != "" {
		targetErr = command.FlagError("issuer", errors.New("bench's own network has one already: give --network"))
	}
	return options, command.BadInput(errors.Join(command.FlagError("server-cpus", serverErr), command.FlagError("client-cpus", clientErr),
		command.FlagError("loops", devnet.CheckLoops(f.loops)), targetErr))
}

func (f *benchFlags) target() (*bench.Target, error) {
	t := &bench.Target{Run: f.run, Part: f.part, Parts: f.parts - f.tellerParts, TellerParts: f.tellerParts, Listen: f.listen}
	if f.parts == 1 {
		t.Run = rand.Text()
	}
	var networkErr, tokenErr, accountErr error
	t.Network, networkErr = client.LoadNetwork(f.network)
	t.Token, tokenErr = client.LoadToken(f.token)
	t.Account, accountErr = client.LoadAccount(f.account)
	switch err := errors.Join(command.FlagError("network", networkErr), command.FlagError("token", tokenErr), command.FlagError("account", accountErr)); {
	case err != nil:
		return nil, err
	case f.parts < 1 || t.Parts > len(t.Account.Desks()) && f.tellerParts >= 0:
		most := len(t.Account.Desks()) + f.tellerParts
		return nil, command.FlagError("parts", fmt.Errorf("give 1 to %d, since each part needs a desk", most))
	case f.tellerParts < 0 || t.Parts < 1 || f.tellerParts > len(t.Account.Tellers.Addresses):
		most := min(f.parts-1, len(t.Account.Tellers.Addresses))
		return nil, command.FlagError("teller-parts", fmt.Errorf("give 0 to %d", most))
	case f.parts > 1 && f.history == "":
		return nil, command.FlagError("parts", errors.New("give --history too: only 'noterelay check' on all the parts' records can judge the run"))
	}
	if err := command.CheckIndex("--part", f.part, f.parts); err != nil {
		return nil, err
	}
	return t, errors.Join(command.FlagError("keys", t.LoadKeys(f.keys)), f.loadIssuer(t))
}

func (f *benchFlags) loadIssuer(t *bench.Target) error {
	if f.issuer == "" {
		return nil
	}
	key, keyErr := client.LoadKey(f.issuer)
	delegation, err := files.ReadDelegation(f.delegation)
	if keyErr != nil || err != nil {
		return errors.Join(command.FlagError("issuer", keyErr), command.FlagError("delegation", err))
	}
	t.Issuer = &bench.Issuer{Key: key, Delegation: delegation}
	return command.FlagError("delegation", t.Issuer.Check(t.Network))
}

// overrule returns the changes that the flags make to a workload.
func (f *benchFlags) overrule(cmd *cobra.Command, target *bench.Target) func(*workload.Workload) {
	return func(w *workload.Workload) {
		if cmd.Flags().Changed("duration") {
			w.Duration = workload.Seconds(f.duration.Seconds())
		}
		if cmd.Flags().Changed("seed") {
			w.Seed = f.seed
		}
		if cmd.Flags().Changed("rate") {
			w.Hold(f.rate)
		}
		if cmd.Flags().Changed("opaque") {
			w.Opaque = f.opaque
		}
		if target != nil {
			target.Fit(w)
		}
	}
}

// prepareOutputs finds a bad path before a long run, not after it.
func (f *benchFlags) prepareOutputs() error {
	for flag, path := range map[string]string{"history": f.history, "plot": f.plot} {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return command.FlagError(flag, err)
		}
	}
	if entries, _ := os.ReadDir(f.dir); len(entries) > 0 {
		return command.FlagError("dir", fmt.Errorf("%s is not empty", f.dir))
	}
	if f.profiles == "" {
		return nil
	}
	return command.FlagError("profile", os.MkdirAll(f.profiles, 0o755))
}

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check a saved record against every promise",
		Long: `Check a record that 'bench --history' saved. The records of a run's several
load processes are checked as one. It exits 1 on a violation.`,
		Example: "  noterelay check run.history",
		Args:    cobra.MinimumNArgs(1),
	}
	skew := cmd.Flags().Duration("skew", 50*time.Millisecond, "how far the clocks of the load processes' machines may disagree")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		var whole *history.Record
		for _, path := range paths {
			record, err := history.Load(path)
			if err == nil && whole != nil {
				err = whole.Merge(record, *skew)
			} else {
				whole = record
			}
			if err != nil {
				return command.BadInput(err)
			}
		}
		report := check.Run(whole)
		text := fmt.Sprintf("%d violations in %d notes, %d commits, %d roots and %d fetches",
			report.Violations, report.Checked.Notes, report.Checked.Commits, report.Checked.Roots, report.Checked.Fetches)
		return errors.Join(command.Emit(cmd, report, text), report.Err())
	}
	return cmd
}

// benchNodeCommand is the only way to put a faulty machine, or a wrong clock, under a node.
func benchNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     cluster.NodeCommand + " --config FILE",
		Short:   "Run a node for bench; never use it for real data",
		Example: "  noterelay " + cluster.NodeCommand + " --config node.toml --conditions conditions",
		Hidden:  true,
	}
	config := cmd.Flags().String("config", "", "the node's configuration `file`")
	conditions := cmd.Flags().String("conditions", "", "the `file` through which bench breaks the node's network and disk")
	trips := cmd.Flags().Float64Slice("round-trip-ms", nil, "the distance to each operator")
	shift := cmd.Flags().Duration("clock-shift", 0, "how far ahead the node's wall clock is")
	command.Require(cmd, "config")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var under node.Machine
		if *conditions != "" {
			machine, err := faults.Open(*conditions)
			if err != nil {
				return err
			}
			machine.RoundTripMS = *trips
			under = node.Machine{FS: machine.Disk(), Dial: machine.Dial, Listener: machine.Listener}
		}
		under.ClockShift = *shift
		return operator.RunNode(cmd, *config, func(c *node.Config) { c.Machine = under })
	}
	return cmd
}
