package bench

import (
	"fmt"
	"math"
	"strings"
)

// Summary describes the run in a line, for people.
func (result *Result) Summary() string {
	return fmt.Sprintf("%s: %.0f/s; %s", result.Name, result.AckedPerS, result.brief())
}

func (result *Result) brief() string {
	parts := []string{
		fmt.Sprintf("%v%% acked", percent(result.Acked, result.Offered)),
		fmt.Sprintf("p50 %.1f, p99 %.1f, window %.1f, stall %.0f, settle %.0f ms",
			result.Ack.P50, result.Ack.P99, result.WorstWindowP99, result.LongestStall, result.Settle.P99),
		fmt.Sprintf("nodes %s cores (busiest %s), %s MiB, %s µs a note",
			figure(result.ServerCores), figure(result.NodeCores), figure(result.NodeRSSMiB), figure(result.ServerCPU)),
		fmt.Sprintf("load %s cores, lag %.1f ms", figure(result.ClientCores), result.SendLag.P99),
	}
	if result.StoppedAt > 0 {
		parts = append(parts, fmt.Sprintf("stopped at %v s, unchecked", result.StoppedAt))
	}
	if result.Violations != nil {
		parts = append(parts, fmt.Sprintf("%d violations", *result.Violations))
	}
	if len(result.Failures) > 0 {
		parts = append(parts, fmt.Sprintf("%d failures", len(result.Failures)))
	}
	if len(result.Unsupported) > 0 {
		parts = append(parts, "without "+strings.Join(result.Unsupported, ", "))
	}
	return strings.Join(parts, "; ")
}

// percent rounds down, so that 100 means all.
func percent(part, whole int) float64 {
	return math.Floor(1e5*float64(part)/float64(max(1, whole))) / 1e3
}

func figure(value *float64) string {
	if value == nil {
		return "unknown"
	}
	return fmt.Sprint(*value)
}
