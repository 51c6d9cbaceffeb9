package checkup

import (
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"strings"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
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
	each("disks", `See "Full disk" in docs/runbook.md.`, "These operators' disks are full",
		func(o client.OperatorStatus) bool { return o.Health.DiskFull })
	each("counters", `Have each follow "A durable counter" in docs/runbook.md.`, "These operators have no durable counter, so after a joint power cut they wait for a majority that has them, or for all the others",
		func(o client.OperatorStatus) bool { return o.Health.VolatileCounter })
	each("archives", "Have each set archive in node.toml to a bucket, or to a folder on another volume.", "These operators' archives grow inside their data folders",
		func(o client.OperatorStatus) bool { return o.Health.ArchiveInData })
	each("archives", "Have each run 'noterelay node status', which says why.", "These operators' archives fail, or lack history",
		func(o client.OperatorStatus) bool { return o.Health.ArchiveAiling })
}

// Certificates visits each address for browsers as they would.
func (r *Report) Certificates(ctx context.Context, seats []format.Operator, dialer *tls.Dialer) {
	for _, seat := range seats {
		for _, address := range seat.Web {
			place, err := url.Parse(address)
			if err != nil || place.Scheme != "wss" { // a network file allows plain text only on loopback
				continue
			}
			host := place.Host
			if place.Port() == "" {
				host = net.JoinHostPort(place.Hostname(), "443")
			}
			conn, err := dialer.DialContext(ctx, "tcp", host)
			if err != nil {
				r.add("certificates", "Have "+seat.Name+" check that port and its certificate.", "Browsers cannot use %s: %v.", address, err)
				continue
			}
			r.expiring("certificates", "Have "+seat.Name+" renew it.", "The certificate of "+address, conn.(*tls.Conn).ConnectionState().PeerCertificates[0].NotAfter)
			_ = conn.Close() // nothing was written
		}
	}
}

// Token checks that a token ends, and not soon.
func (r *Report) Token(name string, expires format.Expiry) {
	if expires == 0 {
		r.add("tokens", "Ask its operator for a new one, and to revoke this one.", "%s never expires, so a leaked copy would work for ever.", name)
	} else {
		r.expiring("tokens", "Ask an operator for a new one.", name, expires.Time())
	}
}
