package status

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/node/peer"
	"noterelay.example/noterelay/internal/node/revoke"
	"noterelay.example/noterelay/internal/node/serve"
	"noterelay.example/noterelay/internal/node/web"
)

// ServeView serves the live page's figures to the holder of a token.
func (n *Node) ServeView(w http.ResponseWriter, r *http.Request) {
	token, err := web.TokenOf(r)
	if err == nil {
		err = token.Verify(n.Network)
	}
	switch {
	case err != nil:
		http.Error(w, err.Error(), http.StatusUnauthorized)
	case n.Revoked.Has(revoke.NameOf(token)):
		http.Error(w, serve.RevokedProblem().Error(), http.StatusUnauthorized)
	case !n.Server.Allow(token):
		http.Error(w, "the access token is over its rate", http.StatusTooManyRequests)
	default:
		view := n.view(r)
		view.Redact()
		web.WriteJSON(w, view)
	}
}

// view is all that the operator's administrator may see, and the root if the request has a pass for it.
// It runs under the node's context, since a viewer who leaves must not spoil the shared reports.
func (n *Node) view(r *http.Request) *web.View {
	ctx := n.life
	view := &web.View{Network: n.Network.Name, Operator: int(n.Self.Operator), Needed: n.Network.Majority(), Shards: n.Network.Shards}
	own := n.operatorReport(ctx)
	others := n.foreign.get(0, func() map[wire.NodeID]*report { return n.askOperators(ctx, peer.TopicReport) })
	var total meter.Traffic
	for i, report := range n.byOperator(own, others) {
		operator := web.Operator{Name: n.Network.Operators[i].Name, Answers: report != nil, Voting: n.votes(report)}
		if report != nil {
			operator.Nodes, operator.Shards, operator.Lag, operator.RootAge = report.Nodes, report.Shards, report.Lag, report.RootAge
			operator.Deepest, operator.DiskFull, operator.Saved = report.Deepest, report.DiskFull, report.traffic.Saved()
			total.Add(&report.traffic)
		}
		view.Operators = append(view.Operators, operator)
	}
	view.Saved, view.Committed = total.Saved(), total.Committed()
	view.AckP50, view.AckP99 = total.AckMillis(0.5), total.AckMillis(0.99)
	view.Mailboxes = []web.Mailbox{}
	for _, depth := range own.fullest {
		view.Mailboxes = append(view.Mailboxes, web.Mailbox{Notes: depth.Notes, Address: &depth.Mailbox})
	}
	if err := n.addRoot(r, view); err != nil {
		view.RootError = err.Error()
	}
	return view
}

// addRoot reads the root as the pass's signer, so the protocol's own rules decide whether it may.
func (n *Node) addRoot(r *http.Request, view *web.View) error {
	pass, err := web.PassOf(r, n.Network, time.Now())
	if pass == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), operatorPatience)
	defer cancel()
	chain, err := serve.Call[*wire.History](ctx, n.Server, &pass.Reader, &wire.ReadChain{Partition: pass.Partition})
	if err != nil {
		return err
	} else if chain.Account == nil {
		return errors.New("the pass's partition is in no account")
	}
	root, err := serve.Call[*format.Root](ctx, n.Server, &pass.Reader, &wire.ReadRoot{Account: *chain.Account})
	if err != nil {
		return err
	}
	view.Root = &web.Root{Account: chain.Account.Name, Height: root.Height(), Hash: root.Tree(n.Network).Root()}
	for _, leaf := range root.Leaves {
		view.Root.Numbers = append(view.Root.Numbers, leaf.Number)
	}
	for i, box := range view.Mailboxes {
		// Anyone can list an address in an account. Only a chain that has bound itself is in the root.
		if desk := slices.IndexFunc(root.Leaves, func(l format.Leaf) bool { return l.Partition == *box.Address && l.Number > 0 }); desk >= 0 {
			view.Mailboxes[i].Desk = &desk
		}
	}
	return nil
}
