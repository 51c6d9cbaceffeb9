package bench

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"noterelay.example/noterelay/internal/bench/figures"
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
	if result.Thin {
		parts = slices.Insert(parts, 0, "thin load")
	}
	if at := result.ClientGCAt; len(at) > 0 {
		parts = append(parts, fmt.Sprintf("the load's own garbage collector slowed %d of its seconds, first at %d s", len(at), at[0]))
	}
	if result.TellerCores != nil {
		parts = append(parts, fmt.Sprintf("tellers %s of the load's cores", figure(result.TellerCores)))
	}
	if len(result.PurchaseSeries) > 0 {
		parts = append(parts, fmt.Sprintf("purchases p99 %.0f, window %.0f, verdict %.0f ms", result.Purchase.P99, result.WorstPurchaseP99, result.Verdict.P99))
	}
	if !math.IsNaN(float64(result.Trade.P99)) {
		parts = append(parts, fmt.Sprintf("trades p50 %.0f, p99 %.0f, window %.0f ms", result.Trade.P50, result.Trade.P99, result.WorstTradeP99))
	}
	if c := result.Collections; c.Offered > 0 {
		parts = append(parts, fmt.Sprintf("collections p99 %.0f ms (%.0f queued), %s", c.Took.P99, c.Queued.P99, fates(c)))
	}
	if p := result.Polls; p.Offered > 0 {
		parts = append(parts, fmt.Sprintf("polls p99 %.0f ms, %s", p.Took.P99, fates(p)))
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

func fates(e figures.Errands) string {
	return fmt.Sprintf("%d of %d busy, %d failed, %d left out", e.Busy, e.Offered, e.Offered-e.Done-e.LeftOut, e.LeftOut)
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
