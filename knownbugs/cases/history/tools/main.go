//go:build ignore

// History runs a noterelay network under load and faults, records what its clients send and get back, and checks that record.
package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Settings are the flags of `history run`.
type Settings struct {
	Program, Dir, Episodes, Faults                    string
	Nodes, Shards, Desks, Wallets, Rate, Grace, Hoard int
	For, Hold                                         time.Duration
	Seed                                              uint64
}

func main() {
	held := false
	switch {
	case len(os.Args) > 1 && os.Args[1] == "run":
		held = check(run(parse(os.Args[2:]))).print()
	case len(os.Args) == 3 && os.Args[1] == "check":
		held = check(value(read(os.Args[2]))).print()
	case len(os.Args) == 3 && os.Args[1] == "doctor":
		held = doctor(value(read(os.Args[2])))
	default:
		fmt.Fprintln(os.Stderr, "usage: history run -dir FOLDER [flags] | check RECORD | doctor RECORD")
		os.Exit(2)
	}
	if !held {
		os.Exit(1)
	}
}

func parse(args []string) *Settings {
	s, flags := new(Settings), flag.NewFlagSet("run", flag.ExitOnError)
	flags.StringVar(&s.Program, "program", os.Getenv("NOTERELAY"), "the noterelay program")
	flags.StringVar(&s.Dir, "dir", "run", "a new folder for the network, the clients' state and record.gz")
	flags.StringVar(&s.Episodes, "episodes", strings.Join(slices.Sorted(maps.Keys(episodes)), ","), "the episodes to draw from")
	flags.StringVar(&s.Faults, "faults", strings.Join(slices.Sorted(maps.Keys(faults)), ","), "the faults that strike a minority")
	flags.IntVar(&s.Nodes, "nodes", 1, "nodes to an operator")
	flags.IntVar(&s.Shards, "shards", 1024, "shards")
	flags.IntVar(&s.Desks, "desks", 8, "desks")
	flags.IntVar(&s.Wallets, "wallets", 12, "wallets, at least 2")
	flags.IntVar(&s.Rate, "rate", 1000, "direct notes a second, at least 250")
	flags.IntVar(&s.Hoard, "hoard", 0, "notes to leave waiting in one mailbox before the faults begin")
	flags.IntVar(&s.Grace, "grace", 0, "the nodes' grace_seconds")
	flags.DurationVar(&s.For, "for", 2*time.Minute, "how long to cause faults")
	flags.DurationVar(&s.Hold, "hold", 8*time.Second, "how long a fault lasts, at least")
	flags.Uint64Var(&s.Seed, "seed", 1, "draws the faults")
	_ = flags.Parse(args)
	s.Dir = value(filepath.Abs(s.Dir))
	return s
}

func run(s *Settings) []Entry {
	record := &Record{began: time.Now()}
	fmt.Println("began at", record.began.UTC().Format("15:04:05.000"))
	cluster := found(s, record)
	defer each(cluster.nodes(), (*Node).kill)
	load := newLoad(s, record, cluster)
	load.fund()
	hoard := load.hoard()

	ctx, stop := context.WithCancel(background)
	load.start(ctx)
	plan := &Plan{Cluster: cluster, random: rand.New(rand.NewPCG(s.Seed, 0)), faults: strings.Split(s.Faults, ","), holds: s.Hold}
	plan.run(strings.Split(s.Episodes, ","), record.now()+s.For)
	plan.sleep(3, 3)
	stop()
	load.running.Wait()
	load.drain()
	load.countHoard(hoard)

	entries := record.snapshot()
	must(save(s.Dir+"/record.gz", entries))
	return entries
}
