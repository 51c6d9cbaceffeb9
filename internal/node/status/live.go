package status

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/keyed"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/meter"
	"noterelay.example/noterelay/internal/node/serve"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/outlook"
)

// view is all that the operator's administrator may see.
// It runs under the node's context, since a viewer who leaves must not spoil the shared reports.
func (n *Node) view(w wish) (*web.View, outlook.Network) {
	view := &web.View{Network: n.Network.Name, Operator: int(n.Self.Operator), Needed: n.Network.Majority(), Shards: n.Network.Shards}
	w.counts = true
	reports, network := n.networkReport(n.life, w)
	own := reports[n.Self.Operator]
	var total meter.Traffic
	var waits []wire.TellerWaits
	for i, report := range reports {
		operator := web.Operator{Name: n.Network.Seat(i).Name, Answers: report != nil, Voting: n.votes(report)}
		if report != nil {
			operator.Nodes, operator.Shards, operator.Lag, operator.RootAge = report.Nodes, report.Shards, report.Lag, report.RootAge
			operator.Deepest, operator.DiskFull, operator.Saved = report.Deepest, report.DiskFull, report.traffic.Saved()
			operator.Paid, operator.Estimate, operator.WaitsFor = report.traffic.Paid(), report.Estimate, report.waitsFor
			operator.Standing, operator.Storage = network.Operator(i), report.storage.forView()
			operator.Comparing = w.guards && report.checking()
			operator.Advancing = w.guards && report.advancing
			total.Add(&report.traffic)
			waits = append(waits, report.Tellers)
		}
		view.Operators = append(view.Operators, operator)
	}
	view.Refusals, view.Unvouched = network.Refusals(), n.unvouched(n.life)
	view.Tellers = outlook.Tellers(n.Network, waits)
	view.Saved, view.Paid, view.Committed = total.Saved(), total.Paid(), total.Committed()
	view.AckP50, view.AckP99 = total.AckMillis(0.5), total.AckMillis(0.99)
	view.Counted = n.votes(own) && !own.partial && !own.unsure && !view.Operators[view.Operator].Unsteady
	view.Mailboxes = []web.Mailbox{}
	for _, depth := range own.fullest {
		view.Mailboxes = append(view.Mailboxes, web.Mailbox{Notes: depth.Notes, Estimate: depth.Copies, Address: &depth.Mailbox})
	}
	return view, network
}

// addRoot reads the root as the pass's signer, so the protocol's own rules decide whether it may.
func (n *Node) addRoot(r *http.Request, token *format.Token, view *web.View) error {
	pass, err := web.PassOf(r, n.Network, token, time.Now())
	if pass == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), operatorPatience)
	defer cancel()
	chain, err := serve.Call[*wire.History](ctx, n.Server, &pass.Reader, &pass.Custody, &wire.ReadChain{Partition: pass.Partition})
	if err != nil {
		return err
	} else if chain.Account == nil {
		return errors.New("the pass's partition is in no account")
	}
	root, err := serve.Call[*format.Root](ctx, n.Server, &pass.Reader, &pass.Custody, &wire.ReadRoot{Account: *chain.Account})
	if err != nil {
		return err
	}
	roster, err := n.roster(ctx, pass, chain.Account)
	if err != nil {
		return err
	}
	view.Root = &web.Root{Account: chain.Account.Name, Height: root.Height(), Hash: root.Tree(n.Network).Root()}
	view.Root.Version, view.Root.Auditors = roster.Version, append([]format.Address{}, roster.Auditors...)
	leaves := slices.Clone(root.Leaves)
	for i, added := range roster.Joined { // a root leaves out the last of them until they join
		if len(chain.Account.Founded().Partitions)+i >= len(root.Leaves) {
			leaves = append(leaves, format.Leaf{Partition: added})
		}
	}
	for _, leaf := range leaves {
		view.Root.Numbers = append(view.Root.Numbers, leaf.Number)
		view.Root.Desks = append(view.Root.Desks, web.Desk{
			Address: leaf.Partition, Left: slices.Contains(roster.Left, leaf.Partition), Teller: slices.Contains(roster.Tellers.Addresses, leaf.Partition),
		})
	}
	n.addDesks(view, root)
	view.Closes = n.notices(r)
	return nil
}

// notices returns the last value on each of the viewer's chains for closes, or nil if one cannot be read.
func (n *Node) notices(r *http.Request) (notices [][]byte) {
	ctx, cancel := context.WithTimeout(r.Context(), operatorPatience)
	defer cancel()
	for _, chain := range web.NoticeChains(r) {
		var notice books.Notice
		last, err := serve.Call[*wire.History](ctx, n.Server, new(chain.Address()), new(format.Custody), &wire.ReadChain{Partition: chain.Address(), Changes: true})
		if err == nil && len(last.Changes) > 0 {
			err = keyed.Open(n.Network, chain, &last.Stretch.Headers[0], last.Changes[0], &notice)
		}
		if err != nil {
			return nil
		}
		notices = append(notices, notice)
	}
	return notices
}

// plainly says why a root could not be read.
func plainly(err error) string {
	if errors.Is(err, context.DeadlineExceeded) {
		return "the operators did not answer in time"
	}
	if problem, declined := errors.AsType[*wire.Problem](err); declined && problem.Reason == wire.Denied {
		return "the link's key may not read it, since it has left the account, has been replaced or was never a member"
	}
	return err.Error()
}

// roster returns that of an account's last amendment. A desk's own chain may know only an older one.
func (n *Node) roster(ctx context.Context, pass *web.Pass, account *format.Account) (format.Roster, error) {
	read := &wire.ReadChain{Partition: format.Address(account.ID(n.Network)), Changes: true}
	last, err := serve.Call[*wire.History](ctx, n.Server, &pass.Reader, &pass.Custody, read)
	if problem, declined := errors.AsType[*wire.Problem](err); declined && problem.Reason == wire.Denied { // it was never amended
		return account.Roster(), nil
	}
	if err != nil || len(last.Changes) == 0 {
		return account.Roster(), err
	}
	amendment, err := format.DecodeAmendment(last.Changes[0])
	if err != nil {
		return format.Roster{}, err
	}
	return amendment.Roster, nil
}

// addDesks lists every desk of the account that has notes waiting, however many deeper mailboxes there are.
func (n *Node) addDesks(view *web.View, root *format.Root) {
	places := map[format.Address]int{}
	for i, leaf := range root.Leaves {
		// Anyone can list an address in an account. Only a chain that has bound itself is in the root.
		if leaf.Number > 0 {
			places[leaf.Partition] = i
		}
	}
	view.Mailboxes = slices.DeleteFunc(view.Mailboxes, func(box web.Mailbox) bool {
		_, isDesk := places[*box.Address]
		return isDesk
	})
	desks := slices.SortedFunc(maps.Keys(places), format.Address.Compare)
	depths, complete := n.depths(n.life, desks)
	view.Counted = view.Counted && complete
	for _, desk := range desks {
		if depth := depths[desk]; depth.Notes > 0 {
			view.Mailboxes = append(view.Mailboxes, web.Mailbox{Notes: depth.Notes, Estimate: depth.Copies, Address: &desk, Desk: new(places[desk])})
		}
	}
	// Strangers' depths are compared as the viewer sees them, or their order among the desks would tell more.
	seen := func(box web.Mailbox) uint64 {
		if box.Desk == nil {
			return web.Blur(box.Notes)
		}
		return box.Notes
	}
	slices.SortStableFunc(view.Mailboxes, func(a, b web.Mailbox) int { return cmp.Compare(seen(b), seen(a)) })
}
