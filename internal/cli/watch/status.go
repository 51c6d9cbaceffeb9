// Package watch has the commands that show anyone with a token how the network is doing.
package watch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/outlook"
)

type operatorReport struct {
	Operator  int    `json:"operator"`
	Name      string `json:"name"`
	Voting    bool   `json:"voting"`
	Nodes     uint32 `json:"nodes"`
	Shards    uint32 `json:"current_shards"`
	Lag       uint64 `json:"lag"`
	Deepest   uint64 `json:"deepest_mailbox"`
	Estimate  bool   `json:"deepest_is_estimate"`
	RootAgeMS uint64 `json:"root_age_ms"`
	DiskFull  bool   `json:"disk_full"`
	Durable   bool   `json:"durable_counter"`
	Error     string `json:"error,omitempty"`
	outlook.Standing

	remark   string
	declined bool // it runs, and Error is its own answer
}

func StatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show whether there is a majority, and how each operator is doing",
		Long: `Show whether there is a majority, who lags, how deep the deepest mailbox is, how
old the roots are, and how long each teller's oldest order has waited. An operator votes when it is reachable and caught up in every
shard. There is a majority when, in every shard, most operators are caught up and
reach each other. While writes are refused the exit status is 3, so a probe can use
it. With --json it is 0, and the fields "majority" and "shards_without_room" tell. If the
operators refuse the token, the command says so and fails, since it then knows nothing
of the majority.

A token does not tell whose mailbox that is. Operators see it with 'node status',
and an account's desks and auditors see their own with 'live'.`,
		Example: "  noterelay status --network net/network.toml --token net/token",
	}
	return session.AsClient(cmd, func(s *session.Session) error {
		status := s.Status(cmd.Context())
		if err := session.DeclinedStatus(status); err != nil {
			return err
		}
		report := networkReport{network: s.Network(), Refusals: outlook.Refusals{NoMajority: status.Stalled, NoRoom: status.NoRoom}}
		var waits []wire.TellerWaits
		for _, o := range status.Operators {
			report.operators = append(report.operators, reportOf(report.network, o))
			waits = append(waits, o.Health.Tellers)
		}
		report.tellers = outlook.Tellers(report.network, waits)
		resumes, forecast := report.afterPowerCut()
		answer := map[string]any{
			"majority": status.Majority, "shards_without_majority": status.Stalled, "shards_without_room": status.NoRoom,
			"majority_resumes_after_power_cut": resumes, "operators": report.operators, "tellers": report.tellers,
		}
		return EmitStatus(cmd, answer, report.describe("ROUND TRIP OR ERROR")+"\n"+forecast, report.refusal())
	})
}

func reportOf(network *client.Network, o client.OperatorStatus) operatorReport {
	health := o.Health
	report := operatorReport{
		Operator: o.Operator, Name: network.Seat(o.Operator).Name, Voting: o.Voting,
		Nodes: health.Nodes, Shards: health.Shards,
		Lag: health.Lag, Deepest: health.Deepest, Estimate: health.Estimate, RootAgeMS: health.RootAge, DiskFull: health.DiskFull,
		remark: o.RoundTrip.Round(100 * time.Microsecond).String(),
	}
	if o.Err != nil {
		report.Error = o.Err.Error()
		_, report.declined = errors.AsType[*client.Problem](o.Err)
	} else {
		report.Durable = !health.VolatileCounter
		report.Standing = outlook.Standing{Writable: network.Shards - health.Stalled.Len(), NoRoom: o.NoRoom, DiskHung: o.DiskHung, Unsteady: o.Unsteady}
	}
	report.Copy = o.Copy
	return report
}

// DescribeView is the text of 'status' from what one node sees, and why writes are refused if they are.
func DescribeView(network *client.Network, view web.View) (text string, refusal error) {
	var operators []operatorReport
	for i, o := range view.Operators {
		report := operatorReport{Operator: i, Name: o.Name, Voting: o.Voting, Nodes: o.Nodes, Shards: o.Shards, Standing: o.Standing,
			Lag: o.Lag, Deepest: o.Deepest, Estimate: o.Estimate, RootAgeMS: o.RootAge, DiskFull: o.DiskFull}
		if !o.Answers {
			report.Error = "it did not answer this node"
		}
		operators = append(operators, report)
	}
	report := networkReport{network, operators, view.Tellers, view.Refusals}
	return report.describe(""), report.refusal()
}

// EmitStatus is command.Emit, and then fails if writes are refused. A program that asks for JSON reads that for itself.
func EmitStatus(cmd *cobra.Command, value any, text string, refusal error) error {
	if err := command.Emit(cmd, value, text); err != nil || command.WantsJSON(cmd) {
		return err
	}
	return command.ExitWith(command.StatusRefused, refusal)
}

// A networkReport is all the operators' reports.
type networkReport struct {
	network   *client.Network
	operators []operatorReport
	tellers   []outlook.Teller
	outlook.Refusals
}

func (r networkReport) count(counts func(operatorReport) bool) (count int) {
	for _, o := range r.operators {
		if counts(o) {
			count++
		}
	}
	return count
}

// refusal says why writes are refused, or is nil if they are not.
func (r networkReport) refusal() error {
	switch {
	case r.NoMajority == r.network.Shards:
		return errors.New("there is no majority, so writes are refused")
	case r.NoMajority > 0:
		return fmt.Errorf("there is no majority in %d of %d shards, so writes to their addresses are refused", r.NoMajority, r.network.Shards)
	case r.NoRoom == r.network.Shards:
		return errors.New("too many operators' disks are full, so new notes are refused")
	case r.NoRoom > 0:
		return fmt.Errorf("too many operators' disks are full in %d of %d shards, so new notes to their addresses are refused", r.NoRoom, r.network.Shards)
	}
	return nil
}

func (r networkReport) verdict() string {
	voting := r.count(func(o operatorReport) bool { return o.Voting })
	tally := fmt.Sprintf("%d of %d operators vote", voting, len(r.operators))
	needed, shards := r.network.Majority(), r.network.Shards
	switch {
	case r.NoMajority == 0 && r.NoRoom > 0:
		return fmt.Sprintf("There is a majority, but too many disks are full: new notes are refused in %d of %d shards. %s.", r.NoRoom, shards, tally)
	case r.NoMajority == 0 && voting >= needed:
		return fmt.Sprintf("There is a majority: %s, and writes need %d.", tally, needed)
	case r.NoMajority == 0:
		return fmt.Sprintf("There is a majority in every shard, so writes go on, though only %d of %d operators answer and vote in all of them.", voting, len(r.operators))
	case voting >= needed:
		return fmt.Sprintf("There is NO majority in %d of %d shards: %s, but no %d of them reach each other.", r.NoMajority, shards, tally, needed)
	case r.NoMajority < shards:
		return fmt.Sprintf("There is NO majority in %d of %d shards: %s in all of them, and writes need %d in each.", r.NoMajority, shards, tally, needed)
	}
	return fmt.Sprintf("There is NO majority: %s, and writes need %d.", tally, needed)
}

// afterPowerCut says whether a majority could resume alone, if all lost power at once.
// A counter does nothing for a disk that is still catching up, or for the shards of a node that is down.
func (r networkReport) afterPowerCut() (resumes bool, text string) {
	durable, needed := r.count(func(o operatorReport) bool { return o.Durable && o.Voting }), r.network.Majority()
	if durable >= needed {
		return true, fmt.Sprintf("After a joint power cut, any %d of the %d operators with durable counters would resume.", needed, durable)
	}
	return false, fmt.Sprintf("After a joint power cut, writes could wait for all %d operators: %d vote and have durable counters.", len(r.operators), durable)
}

// describe gives the answers first, and then a table. The remarks' column may have no title.
func (r networkReport) describe(remarks string) string {
	table := "OPERATOR\tNAME\tSTATE\tNODES\tLAG\tDEEPEST MAILBOX\tROOT AGE\t" + remarks + "\n"
	var deepest operatorReport
	var age uint64
	var behind, down, declining []string
	for _, o := range r.operators {
		name, state := command.Printable(o.Name), o.state(r.network.Shards)
		if o.Error != "" {
			table += fmt.Sprintf("%d\t%s\t%s\t-\t-\t-\t-\t%s\n", o.Operator, name, state, command.Printable(o.Error))
			if o.declined {
				declining = append(declining, name)
			} else {
				down = append(down, name)
			}
		} else {
			depth := DepthText(o.Deepest, o.Estimate)
			table += fmt.Sprintf("%d\t%s\t%s\t%d\t%d\t%s\t%v\t%s\n", o.Operator, name, state, o.Nodes, o.Lag, depth, millis(o.RootAgeMS), o.remark)
			age = max(age, o.RootAgeMS)
		}
		if o.Deepest > deepest.Deepest {
			deepest = o
		}
		if !o.Voting {
			behind = append(behind, name+": "+state)
		} else if o.Lag > 0 {
			behind = append(behind, fmt.Sprintf("%s: %d entries", name, o.Lag))
		}
	}
	text := r.verdict() + "\n"
	if len(down)+len(declining) < len(r.operators) {
		text += fmt.Sprintf("Behind:\t%s\n", cmp.Or(strings.Join(behind, "; "), "nobody"))
		text += fmt.Sprintf("Deepest mailbox:\t%s waiting", DepthText(deepest.Deepest, deepest.Estimate))
		if r.count(func(o operatorReport) bool { return o.Voting && o.Deepest < deepest.Deepest }) >= r.network.Majority() {
			text += fmt.Sprintf(" at %s, and fewer at most operators", command.Printable(deepest.Name)) // it may have missed a commit
		}
		text += "\n"
		text += fmt.Sprintf("Roots:\t%v behind the commits\n", millis(age))
		text += summarizeTellers(r.tellers)
	}
	if r.NoMajority > 0 && slices.ContainsFunc(r.operators, operatorReport.hasNothing) {
		text += adviceOnWaiting(down, declining)
	} else if r.NoMajority > 0 && r.count(func(o operatorReport) bool { return o.Voting }) >= r.network.Majority() {
		text += "\nOperators also count as out of reach for a node that waits for their revoked tokens. There, 'noterelay node status' says so.\n"
	}
	return text + "\n" + table + listTellers(r.tellers)
}

// DepthText is how many notes wait in a mailbox.
func DepthText(notes uint64, estimate bool) string {
	if estimate {
		return fmt.Sprint("about ", notes)
	}
	return fmt.Sprint(notes)
}

// adviceOnWaiting is for operators that run and do not vote. Only their own nodes know exactly whom they need.
func adviceOnWaiting(silent, declining []string) string {
	text := "\nAn operator with no current shards waits for others."
	if len(silent) > 0 {
		text += " These do not answer, so have them start their nodes: " + strings.Join(silent, ", ") + "."
	}
	if len(declining) > 0 {
		text += " These run and decline to answer, as nodes of another version do until they are upgraded: " + strings.Join(declining, ", ") + "."
	}
	return text + `
On a node that waits, 'noterelay node status' says for whom. In docs/runbook.md, see "Reboots" or
"Power cut" after an outage, and "A new network never votes" if 'noterelay node init' was skipped.
`
}

func (o operatorReport) hasNothing() bool {
	return o.Error == "" && !o.Voting && o.Shards == 0 && !o.DiskHung
}

func (o operatorReport) state(shards int) string {
	state := "voting"
	if o.declined {
		return "runs, and declines to answer"
	} else if o.Error != "" {
		return "no answer"
	} else if o.DiskHung {
		state = fmt.Sprintf("a disk does not answer (%d of %d shards vote)", o.Shards, shards)
	} else if !o.Voting && o.Shards == 0 {
		state = fmt.Sprintf("catching up (0 of %d shards)", shards)
	} else if !o.Voting {
		state = fmt.Sprintf("a node is down or catching up (%d of %d shards)", o.Shards, shards)
	} else if o.Writable < shards {
		state = fmt.Sprintf("voting, but reaches no majority in %d shards", shards-o.Writable)
	}
	if o.Voting && o.Unsteady && o.Writable == shards {
		state += ", but catching up or stopping"
	}
	if o.Copy == outlook.Ailing {
		state += ", may lack history"
	}
	if o.DiskFull {
		state += ", disk full"
	} else if o.NoRoom > 0 {
		state += fmt.Sprintf(", too few others have room in %d shards", o.NoRoom)
	}
	return state
}

func millis(count uint64) time.Duration { return time.Duration(count) * time.Millisecond }
