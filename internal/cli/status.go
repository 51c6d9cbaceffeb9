package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
)

type operatorReport struct {
	Operator  int    `json:"operator"`
	Name      string `json:"name"`
	Voting    bool   `json:"voting"`
	Nodes     uint32 `json:"nodes"`
	Shards    uint32 `json:"current_shards"`
	Lag       uint64 `json:"lag"`
	Deepest   uint64 `json:"deepest_mailbox"`
	RootAgeMS uint64 `json:"root_age_ms"`
	DiskFull  bool   `json:"disk_full"`
	Error     string `json:"error,omitempty"`

	remark string
}

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show whether there is a majority, and how each operator is doing",
		Long: `Show whether there is a majority, who lags, how deep the deepest mailbox is, and how
old the roots are. An operator votes when it is reachable and caught up in every
shard. Without a majority the exit status is 3, so a probe can use it. With --json
it is 0, and the field "majority" tells.

A token does not tell whose mailbox that is. Operators see it with 'node status',
and an account's desks and auditors see their own with 'live'.`,
		Example: "  noterelay status --network net/network.toml --token net/token",
	}
	return asClient(cmd, func(s *session) error {
		status, network := s.Status(cmd.Context()), s.Network()
		var operators []operatorReport
		for _, o := range status.Operators {
			report := operatorReport{o.Operator, network.Seat(o.Operator).Name, o.Voting, o.Health.Nodes, o.Health.Shards,
				o.Health.Lag, o.Health.Deepest, o.Health.RootAge, o.Health.DiskFull, "", o.RoundTrip.Round(100 * time.Microsecond).String()}
			if o.Err != nil {
				report.Error = o.Err.Error()
			}
			operators = append(operators, report)
		}
		answer := map[string]any{"majority": status.Majority, "operators": operators}
		return emitStatus(cmd, answer, describeNetwork(network, operators, "ROUND TRIP OR ERROR"), status.Majority)
	})
}

// emitStatus is emit, and then fails if there is no majority. A program that asks for JSON reads that for itself.
func emitStatus(cmd *cobra.Command, value any, text string, majority bool) error {
	if err := emit(cmd, value, text); err != nil || majority || wantsJSON(cmd) {
		return err
	}
	return exitWith(statusRefused, errors.New("there is no majority, so writes are refused"))
}

// describeNetwork gives the answers first, and then a table. The remarks' column may have no title.
func describeNetwork(network *client.Network, operators []operatorReport, remarks string) string {
	table := "OPERATOR\tNAME\tSTATE\tNODES\tLAG\tDEEPEST MAILBOX\tROOT AGE\t" + remarks + "\n"
	var voting, answering int
	var deepest, age uint64
	var behind, silent []string
	for _, o := range operators {
		name, state := printable(o.Name), o.state(network.Shards)
		if o.Error != "" {
			table += fmt.Sprintf("%d\t%s\t%s\t-\t-\t-\t-\t%s\n", o.Operator, name, state, printable(o.Error))
			silent = append(silent, name)
		} else {
			table += fmt.Sprintf("%d\t%s\t%s\t%d\t%d\t%d\t%v\t%s\n", o.Operator, name, state, o.Nodes, o.Lag, o.Deepest, millis(o.RootAgeMS), o.remark)
			answering, deepest, age = answering+1, max(deepest, o.Deepest), max(age, o.RootAgeMS)
		}
		if !o.Voting {
			behind = append(behind, name+": "+state)
		} else {
			voting++
			if o.Lag > 0 {
				behind = append(behind, fmt.Sprintf("%s: %d entries", name, o.Lag))
			}
		}
	}
	verdict := "There is a majority"
	if voting < network.Majority() {
		verdict = "There is NO majority"
	}
	text := fmt.Sprintf("%s: %d of %d operators vote, and writes need %d.\n", verdict, voting, len(operators), network.Majority())
	if answering > 0 {
		text += fmt.Sprintf("Behind:\t%s\nDeepest mailbox:\t%d waiting\nRoots:\t%v behind the commits\n", cmp.Or(strings.Join(behind, "; "), "nobody"), deepest, millis(age))
	}
	if voting < network.Majority() && slices.ContainsFunc(operators, operatorReport.hasNothing) {
		text += adviceOnWaiting(silent)
	}
	return text + "\n" + table
}

// adviceOnWaiting is for operators that run and do not vote. Only their own nodes know exactly whom they need.
func adviceOnWaiting(silent []string) string {
	text := "\nAn operator with no current shards waits for others."
	if len(silent) > 0 {
		text += " These do not answer, so have them start their nodes: " + strings.Join(silent, ", ") + "."
	}
	return text + `
On a node that waits, 'noterelay node status' says for whom. In docs/runbook.md, see "Reboots" or
"Power cut" after an outage, and "A new network never votes" if 'noterelay node init' was skipped.
`
}

func (o operatorReport) hasNothing() bool { return o.Error == "" && !o.Voting && o.Shards == 0 }

func (o operatorReport) state(shards int) string {
	state := "voting"
	if o.Error != "" {
		return "no answer"
	} else if !o.Voting {
		state = fmt.Sprintf("catching up (%d of %d shards)", o.Shards, shards)
	}
	if o.DiskFull {
		state += ", disk full"
	}
	return state
}

func millis(count uint64) time.Duration { return time.Duration(count) * time.Millisecond }
