// Promisecheck tests a noterelay network against its five promises from the outside.
// It uses only the public client library and the noterelay program.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

func main() {
	log.SetFlags(log.Ltime | log.Lmicroseconds | log.LUTC)
	root := &cobra.Command{Use: "promisecheck", Short: "Check a noterelay network against its five promises", SilenceUsage: true}
	root.AddCommand(localCommand(), remoteCommand(), &cobra.Command{
		Use: "judge RECORD", Short: "Check a saved record", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			r, err := loadRecord(args[0])
			if err != nil {
				return err
			}
			return verdict(r)
		},
	})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func verdict(r *record) error {
	failed, err := judge(r, os.Stdout)
	if len(failed) > 0 {
		return fmt.Errorf("broken: %s", strings.Join(failed, "; "))
	}
	return err
}

// loadCommand makes a command that produces a record in a new folder, and judges it.
func loadCommand(use, short string, o *loadOptions, produce func(ctx context.Context, dir string) (*record, error)) *cobra.Command {
	var dir string
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		if o.rate < 100 {
			return errors.New("--rate must be at least 100, or an idle desk looks like a stall")
		}
		if dir == "" {
			return errors.New("--dir is required")
		}
		if err := os.Mkdir(dir, 0o700); err != nil {
			return err
		}
		r, err := produce(cmd.Context(), dir)
		if r == nil {
			return err
		}
		return errors.Join(err, r.save(filepath.Join(dir, "record.json.gz")), verdict(r))
	}}
	cmd.Flags().StringVar(&dir, "dir", "", "a new `folder` for the record and the run's other files (required)")
	cmd.Flags().StringVar(&o.noterelay, "noterelay", "noterelay", "the `program` under test")
	cmd.Flags().Float64Var(&o.rate, "rate", 1000, "notes a second")
	cmd.Flags().Float64Var(&o.hoard, "hoard", 0, "further notes a second, most of which stay in their mailboxes (default --rate)")
	cmd.Flags().IntVar(&o.burst, "burst", 1_000_000, "notes to offer at once after the faults, which stay in their mailboxes; 0 for none")
	return cmd
}

func localCommand() *cobra.Command {
	var o localOptions
	cmd := loadCommand("local --dir FOLDER", "Start a network on this machine, and break it under load", &o.loadOptions,
		func(ctx context.Context, dir string) (*record, error) { return local(ctx, dir, o) })
	flags := cmd.Flags()
	flags.IntVar(&o.nodes, "nodes-per-operator", 1, "processes of each of the five operators")
	flags.IntVar(&o.gateways, "gateways-per-operator", 0, "gateways in front of each operator's nodes")
	flags.StringVar(&o.loops, "loops", "", "`counts` of loops that the nodes take in turn, such as 3,1,2; it adds the faults of single loops")
	flags.IntVar(&o.rounds, "rounds", 1, "how many times each of the shuffled faults is injected")
	flags.Uint64Var(&o.seed, "seed", 1, "chooses the faults' order and victims")
	flags.DurationVar(&o.hold, "hold", 3*time.Second, "how long a fault of a minority lasts, and the calm after any fault")
	flags.DurationVar(&o.outage, "outage", 10*time.Second, "how long a fault of a majority lasts")
	return cmd
}

func remoteCommand() *cobra.Command {
	var (
		network, token, outages string
		o                       loadOptions
		duration                time.Duration
	)
	cmd := loadCommand("remote --dir FOLDER --network FILE --token FILE", "Load a running network, whose faults come from outside", &o,
		func(ctx context.Context, dir string) (*record, error) {
			r, err := newRun(o.noterelay, network, token, filepath.Join(dir, "state"))
			if err != nil {
				return nil, err
			}
			return r.record, r.execute(ctx, o, func() (err error) {
				log.Print("the load has begun")
				rest(ctx, duration)
				if outages != "" {
					r.Outages, err = readOutages(outages)
				}
				return err
			})
		})
	flags := cmd.Flags()
	flags.StringVar(&network, "network", os.Getenv("NOTERELAY_NETWORK"), "the network `file`")
	flags.StringVar(&token, "token", os.Getenv("NOTERELAY_TOKEN"), "an access token `file`, with a rate well above --rate")
	flags.DurationVar(&duration, "for", time.Minute, "how long the load lasts; end all faults by then")
	flags.StringVar(&outages, "outages", "", "a `file`, read when the load ends, of the Unix times at which the majority went and came back")
	return cmd
}

func readOutages(path string) (outages []span, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var times []moment
	for field := range strings.FieldsSeq(string(text)) {
		seconds, err := strconv.ParseFloat(field, 64)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		times = append(times, moment(seconds*float64(second)))
	}
	if len(times)%2 != 0 {
		return nil, fmt.Errorf("%s: the last outage has no end", path)
	}
	for i := 0; i < len(times); i += 2 {
		outages = append(outages, span{times[i], times[i+1]})
	}
	return outages, nil
}
