package dev

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/bench/hops"
	"noterelay.example/noterelay/internal/cli/command"
)

func benchHopsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hops FILE...",
		Short: "Show where the time of a run's payments went",
		Long:  "Time each leg of the payments that 'bench --hops' followed. Give the file of each load process.",
		Example: `  noterelay bench workloads/visits.json --hops run.hops
  noterelay bench hops run.hops --from 10s --until 20s`,
		Args: cobra.MinimumNArgs(1),
	}
	from := cmd.Flags().Duration("from", 0, "leave out the payments that were due before this time of the run")
	until := cmd.Flags().Duration("until", 0, "and those that were due from this time on")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		var trails hops.Trails
		for _, path := range paths {
			file, err := os.Open(path)
			if err != nil {
				return command.BadInput(err)
			}
			if err := errors.Join(trails.Read(file), file.Close()); err != nil {
				return command.BadInput(fmt.Errorf("%s: %w", path, err))
			}
		}
		legs := trails.Legs(*from, cmp.Or(*until, math.MaxInt64))
		if len(legs) == 0 {
			return command.BadInput(errors.New("no payment that was followed was due in that time"))
		}
		return command.Emit(cmd, map[string]any{"legs": legs}, hops.Table(legs))
	}
	return cmd
}
