package checkup

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/outlook"
)

// Operators checks that all vote, and how each keeps its data.
func (r *Report) Operators(network *client.Network, status client.Status) {
	each := func(check, do, what string, holds func(client.OperatorStatus) bool) {
		var names []string
		for _, o := range status.Operators {
			if holds(o) {
				names = append(names, network.Seat(o.Operator).Name)
			}
		}
		if len(names) > 0 {
			r.add(check, do, "%s: %s.", what, strings.Join(names, ", "))
		}
	}
	if spare := len(network.Operators) - network.Majority(); spare < 2 {
		r.add("operators", "Found the network with five.", "Writes stop if %d of the %d operators fail.", spare+1, len(network.Operators))
	}
	each("operators", "Have each run 'noterelay node status', which says why.", "These operators do not answer, or do not vote",
		func(o client.OperatorStatus) bool { return !o.Voting })
	if !status.Majority {
		r.add("operators", "Run 'noterelay status', which says why. Then check again, since no treasury can be read meanwhile.",
			"There is no majority in %d of %d shards, so writes are refused.", status.Stalled, network.Shards)
	}
	each("disks", `See "Full disk" in docs/runbook.md.`, "These operators' disks are full",
		func(o client.OperatorStatus) bool { return o.Health.DiskFull })
	each("counters", `Have each follow "A durable counter" in docs/runbook.md.`, "These operators have no durable counter, so after a joint power cut they wait for a majority that has them, or for all the others",
		func(o client.OperatorStatus) bool { return o.Health.VolatileCounter })
	each("archives", `Have each move it to a bucket or another volume, by "The archive" in docs/operators.md.`, "These operators' archives grow inside their data folders",
		func(o client.OperatorStatus) bool { return o.Health.ArchiveInData })
	each("archives", "Have each run 'noterelay node status', which says why.", "These operators' archives fail, or lack history",
		func(o client.OperatorStatus) bool { return o.Copy == outlook.Ailing })
	each("operators", "Have each run 'noterelay node status', which says why.", "These operators are cut off from a majority, catching up or stopping",
		func(o client.OperatorStatus) bool {
			return o.Voting && !o.Health.DiskFull && o.Copy != outlook.Unchecked && o.Copy != outlook.Ailing
		})
}

// Pages visits each address for browsers as they would. Their network files must trust what this one does.
func (r *Report) Pages(ctx context.Context, web *http.Client, network *client.Network) {
	for _, seat := range network.Seats() {
		for _, address := range seat.Web {
			file, state, err := get(ctx, web, "http"+strings.TrimPrefix(address, "ws"), "network.json")
			if err != nil {
				r.add("pages", "Have "+seat.Name+" check that port and its certificate.", "Browsers cannot use %s: %v.", address, err)
				continue
			}
			if state != nil {
				r.expiring("certificates", "Have "+seat.Name+" renew it.", "The certificate of "+address, state.PeerCertificates[0].NotAfter)
			}
			if !listsAll(string(file), network) {
				r.add("pages", "Give it this network file, and have it restart.", "The wallet page of %s does not know the treasury and its tellers.", seat.Name)
			}
		}
	}
}

func listsAll(file string, network *client.Network) bool {
	lacks := func(teller client.Address) bool { return !strings.Contains(file, teller.String()) }
	return !slices.ContainsFunc(network.Trusted, func(id client.Hash) bool {
		return !strings.Contains(file, id.String()) || slices.ContainsFunc(network.Tellers[id], lacks)
	})
}

// Token checks that a token ends, and not soon.
func (r *Report) Token(name string, expires format.Expiry) {
	if expires == 0 {
		r.add("tokens", "Ask its operator for a new one, and to revoke this one.", "%s never expires, so a leaked copy would work for ever.", name)
	} else {
		r.expiring("tokens", "Ask an operator for a new one.", name, expires.Time())
	}
}
