package e2e

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/testnet/try"
	"noterelay.example/noterelay/internal/transport"
)

// greet opens a connection to one node with a token, and returns a function that reads its next reply, or nil at its end.
func (n *network) greet(operator, index int, tokenFile string) func() codec.Value {
	n.Helper()
	relay := n.library().Network()
	token, err := files.ReadToken(filepath.Join(n.home, tokenFile))
	try.OK(n.T, err)
	config, err := nodeconf.Load(n.nodeConfig(operator, index))
	try.OK(n.T, err)
	ctx, cancel := context.WithTimeout(n.Context(), patience)
	n.Cleanup(cancel)
	var conn *transport.Conn
	eventually(n.T, "the node listens", func() bool {
		conn, err = transport.Dial(ctx, config.Listen.Address, relay.Operators[operator].Key[:], nil)
		return err == nil
	})
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	try.OK(n.T, conn.Write(codec.Encode(&wire.Hello{Version: wire.ClientVersion, Network: relay.ID, Token: &token})))
	return func() codec.Value {
		var replies wire.Replies
		frame, err := conn.Read()
		try.OK(n.T, ctx.Err())
		if err != nil {
			return nil
		}
		try.OK(n.T, codec.Decode(frame, &replies))
		return replies[0].Body
	}
}

func isRevoked(reply codec.Value) bool {
	problem, ok := reply.(*wire.Problem)
	return ok && problem.Reason == wire.Denied && strings.Contains(problem.Detail, "revoked")
}

func TestRevocationReachesEveryNodeAndLasts(t *testing.T) {
	u := newUser(t)
	n := &network{user: u, dir: filepath.Join(u.home, "net")}
	n.up("--desks", "1", "--nodes-per-operator", "3", "--shards", "16")
	issuer := n.nodeConfig(1, 2)
	id := object[struct{ ID string }](n.run("token", "issue", "--json", "--config", issuer, "--out", "lost").exits(0)).ID
	n.run("token", "issue", "--config", issuer, "--out", "kept").exits(0)
	n.kill(4)
	var open []func() codec.Value
	for node := range 4 * 3 {
		next := n.greet(node/3, node%3, "lost")
		_, welcome := next().(*wire.Welcome)
		equal(t, "welcome before the revocation", welcome, true)
		open = append(open, next)
	}

	got := object[struct {
		Unconfirmed []int
		Majority    *bool
	}](n.run("token", "revoke", "--json", "--config", issuer, "--id", id).exits(0))
	equal(t, "it says whether that is a majority", got.Majority != nil, true)
	equal(t, "the last unconfirmed operator", got.Unconfirmed[len(got.Unconfirmed)-1], 4)
	for _, next := range open {
		equal(t, "an open connection is told why", isRevoked(next()), true)
		equal(t, "and then closed", next(), nil)
	}

	n.kill(1) // the issuer is gone, and forgets
	for _, node := range n.nodes()[3:6] {
		try.OK(t, os.RemoveAll(node.DataDir))
	}
	n.restart(4, 1)
	for node := range 5 * 3 {
		eventually(t, "node "+strconv.Itoa(node)+" refuses the token", func() bool { return isRevoked(n.greet(node/3, node%3, "lost")()) })
	}

	n.kill(0, 1, 2, 3, 4)
	n.restart(2) // with no other operator to ask
	equal(t, "revoked after a restart", isRevoked(n.greet(2, 0, "lost")()), true)
	_, welcome := n.greet(2, 0, "kept")().(*wire.Welcome)
	equal(t, "welcome for the issuer's other token", welcome, true)
	status, _ := request(t, "GET", "http://"+n.settings(2).Web.Address+"/live.json",
		"Authorization", "Bearer "+strings.TrimSpace(string(readTree(t, filepath.Join(n.home, "lost")))))
	equal(t, "the live page's answer", status, 401)
}
