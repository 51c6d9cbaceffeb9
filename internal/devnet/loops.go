package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/nodeconf"
)

// CheckLoops checks the counts for Options.Loops.
func CheckLoops(counts []int) error {
	for _, count := range counts {
		if count < 1 || count > wire.MaxLoops {
			return fmt.Errorf("ask for 1 to %d loops, not %d", wire.MaxLoops, count)
		}
	}
	return nil
}

// coresOf returns the cores that an operator's nodes run on, and how many nodes share those.
func (n *Net) coresOf(operator int) (cores, sharers int) {
	if cpus := n.cpusOf(operator); len(cpus) > 0 {
		return len(cpus), n.Shape.NodesPerOperator
	}
	return runtime.NumCPU(), n.Shape.Operators * n.Shape.NodesPerOperator
}

func (n *Net) cpusOf(operator int) []int {
	if operator == noOperator || operator >= len(n.options.CPUs) {
		return nil
	}
	return n.options.CPUs[operator]
}

// SetLoops writes the counts of Options.Loops into the nodes' settings, for their next start. Without any, a node whose settings
// name no count gets the one for its share of the cores, since by itself it would take the whole machine for its own.
func (n *Net) SetLoops(ctx context.Context) error {
	if len(n.options.Loops) == 0 && !n.programHasLoops(ctx) {
		return nil
	}
	for i, each := range n.Nodes() {
		config, err := nodeconf.Load(each.ConfigFile())
		if err != nil {
			return err
		}
		loops := int(config.Loops)
		if counts := n.options.Loops; len(counts) > 0 {
			loops = counts[i%len(counts)]
		} else if cores, sharers := n.coresOf(each.Operator); loops == 0 {
			loops = node.LoopsFor(max(cores/sharers, 1))
		}
		if loops != int(config.Loops) {
			config.Loops = uint8(loops)
			if err := n.saveConfig(each, config); err != nil {
				return err
			}
		}
	}
	return nil
}

// programHasLoops tells an older release, which would refuse the setting.
// It never asks the running program, which may be a test that would run itself again, without end.
func (n *Net) programHasLoops(ctx context.Context) bool {
	if self, _ := os.Executable(); n.options.Program == self {
		return true
	}
	var version struct {
		MaxLoops int `json:"max_loops"`
	}
	output, err := exec.CommandContext(ctx, n.options.Program, "version", "--json").Output()
	return err == nil && json.Unmarshal(output, &version) == nil && version.MaxLoops > 0
}
