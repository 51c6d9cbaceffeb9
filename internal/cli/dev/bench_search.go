package dev

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/bench"
	"noterelay.example/noterelay/internal/bench/workload"
	"noterelay.example/noterelay/internal/cli/command"
)

// searchRate runs the workload on a new network for each rate, from the guess on.
func (f *benchFlags) searchRate(cmd *cobra.Command, text []byte, guess float64, options bench.Options) error {
	if guess < 2 {
		return command.FlagError("rate", errors.New("give a first guess of at least 2 notes a second"))
	}
	if !(f.resolution >= 1 && f.resolution <= 100) {
		return command.FlagError("resolution", errors.New("give a percentage from 1 to 100"))
	}
	search := bench.NewSearch(options.Limit, f.resolution/100)
	err := search.Run(guess, func(rate float64) (*bench.Result, error) {
		w, err := workload.Parse(text, f.overrule(cmd, nil), func(w *workload.Workload) { w.Hold(rate) })
		if err != nil {
			return nil, err
		}
		if f.dir != "" {
			options.Dir = filepath.Join(f.dir, fmt.Sprint("run-", len(search.Runs)+1))
		}
		options.Log("Trying %.0f notes a second", rate)
		result, _, err := bench.Run(cmd.Context(), w, options)
		if err == nil {
			options.Log("%s", result.Summary())
		}
		return result, err
	})
	err = errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(search))
	options.Log("%s", search.Summary())
	return err
}
