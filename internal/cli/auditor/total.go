package auditor

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/auditor/evidence"
	"noterelay.example/noterelay/internal/cli/command"
)

const leftOutOfTotal = "payments that are on their way between members or not delivered yet, returns that a member has yet to send or that come from outside the treasury, " +
	"and deposits that are not credited yet"

func addTotalsFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("expect", nil, "the total that the books should show, as `ASSET=AMOUNT`; repeat it for each asset")
}

// checkExpected fails unless a total is final and is what was expected, if anything was. Money on its way could hide as much that is forged.
func checkExpected(total *evidence.Total, expected map[string]string) (err error) {
	if len(expected) == 0 {
		return nil
	}
	assets := slices.Concat(slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(total.Assets)))
	slices.Sort(assets)
	for _, asset := range slices.Compact(assets) {
		if got, want := cmp.Or(total.Assets[asset].Total, "0"), cmp.Or(expected[asset], "0"); got != want {
			err = errors.Join(err, fmt.Errorf("the total of %s is %s, and %s was expected", command.Printable(asset), got, want))
		}
	}
	if !total.Final {
		err = errors.Join(err, errors.New("the total is not final, so it confirms no figure: have every desk receive, settle its suspense and disclose, at a new root"))
	}
	return err
}

func emitTotal(cmd *cobra.Command, set *evidence.Set, expected map[string]string) error {
	total, err := set.Total()
	if err != nil {
		return err
	}
	// With nothing on its way, the total is the last column, which is where scripts look for it.
	onItsWay := func(cell string) string {
		if total.OnTheirWay == 0 {
			return ""
		}
		return "\t" + cell
	}
	members := fmt.Sprint(total.Desks, " desks")
	if total.Tellers > 0 {
		members += fmt.Sprint(" and ", total.Tellers, " tellers")
	}
	text := fmt.Sprintf("\nThe total of all %s, at height %d:\n  ASSET\tHELD BY DESKS\tAT TELLERS\tTOTAL%s\n", members, total.Height, onItsWay("ON ITS WAY"))
	for _, asset := range slices.Sorted(maps.Keys(total.Assets)) {
		sum := total.Assets[asset]
		text += fmt.Sprintf("  %s\t%s\t%s\t%s%s\n", command.Printable(asset), sum.Held, sum.Owed, sum.Total, onItsWay(sum.OnItsWay))
	}
	if total.Final {
		text += "No member reports a payment on its way to it. Each figure is its member's own word.\n"
	} else {
		text += fmt.Sprintf("This total is NOT FINAL. Payments on their way between members: %d.\n", total.OnTheirWay)
	}
	for _, asset := range slices.Sorted(maps.Keys(total.Assets)) {
		if amount := total.Assets[asset].InSuspense; amount != "" {
			text += fmt.Sprintf("Besides the total, %s %s are in suspense, for the desks to settle.\n", amount, command.Printable(asset))
		}
	}
	for _, desk := range total.Uncounted {
		text += fmt.Sprintf("More may be on their way to %v, which has not counted them.\n", desk)
	}
	text += "The total leaves out " + leftOutOfTotal + ".\n"
	for _, desk := range total.Left {
		text += fmt.Sprintf("It also leaves out whatever desk %v abandoned when it left.\n", desk)
	}
	unexpected := checkExpected(total, expected)
	return errors.Join(unexpected, command.Emit(cmd, struct {
		OK   bool   `json:"ok"`
		Kind string `json:"kind"`
		*evidence.Total
		LeavesOut string `json:"leaves_out"`
	}{unexpected == nil, "total", total, leftOutOfTotal}, text))
}
