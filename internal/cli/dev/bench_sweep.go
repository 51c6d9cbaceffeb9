package dev

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/cli/command"
)

func benchDrawCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "draw",
		Short:   "Print a random workload",
		Long:    "Print a workload whose mix, skew, sizes, connections, polls, bursts, distances and faults are drawn from a seed.",
		Example: "  noterelay bench draw --seed 7 > drawn.json && noterelay bench drawn.json",
		Args:    cobra.NoArgs,
	}
	seed := cmd.Flags().Uint64("seed", 1, "the same seed gives the same workload")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(workload.Draw(*seed))
	}
	return cmd
}

func benchPlotCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "plot RESULTS...",
		Short: "Draw notes saved against notes offered, as SVG",
		Long:  "Draw notes saved against notes offered. Each file holds the JSON lines of runs at several rates, and gives one curve.",
		Example: `  for rate in 20000 40000 80000; do noterelay bench workloads/peak.json --rate $rate; done > peak.jsonl
  noterelay bench plot peak.jsonl > overload.svg`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			var curves []figures.Curve
			for _, path := range paths {
				curve, err := readCurve(path)
				if err != nil {
					return command.BadInput(fmt.Errorf("%s: %w", path, err))
				}
				curves = append(curves, curve)
			}
			return figures.PlotCurves(cmd.OutOrStdout(), curves)
		},
	}
}

func readCurve(path string) (figures.Curve, error) {
	curve := figures.Curve{Name: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))}
	file, err := os.Open(path)
	if err != nil {
		return curve, err
	}
	defer func() { _ = file.Close() }()
	for lines := json.NewDecoder(file); ; {
		var run struct {
			Seconds   float64 `json:"duration_s"`
			Offered   float64 `json:"offered"`
			SavedPerS float64 `json:"acked_per_s"`
		}
		err := lines.Decode(&run)
		switch {
		case errors.Is(err, io.EOF) && len(curve.Loads) > 0:
			return curve, nil
		case err != nil || run.Seconds <= 0 || run.Offered <= 0:
			return curve, fmt.Errorf("line %d is not the result of a run of bench", len(curve.Loads)+1)
		}
		curve.Loads = append(curve.Loads, figures.Load{Offered: run.Offered / run.Seconds, Saved: run.SavedPerS})
	}
}
