package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/web"
	"noterelay.example/noterelay/internal/testnet/try"
	"noterelay.example/noterelay/internal/transport"
)

// withWeb has a node serve browsers, on the port that a node with no siblings leaves free.
func withWeb(c *node.Config) {
	listen := netip.MustParseAddrPort(c.Listen)
	c.Web = netip.AddrPortFrom(listen.Addr(), listen.Port()+1).String()
}

// A device runs the TypeScript client under Node.js, for any keys. See testdata/device.mjs.
type device struct {
	t        *testing.T
	requests *json.Encoder
	answers  *json.Decoder
}

// A deviceAnswer has the fields of all its answers.
type deviceAnswer struct {
	Outcome, Reason string
	Rejected        string
	Entries         []string
	ID, Obstacle    string
	Link, TradeID   string
	Got             uint64
	NoteID          client.NoteID
	Number, USD     uint64
	MayBeOld        bool
	Unlisted        bool
	Unclaimed       bool
	BeforeRecovery  bool
	Treasuries      []client.Hash
	Parts           []client.Part
	Credited        []uint64
	Fates           []client.Fate
}

// newDevice needs nodes that were started withWeb. It skips the test if there is no Node.js.
func (w *world) newDevice() *device {
	program, err := exec.LookPath("node")
	if err != nil {
		w.t.Skip("node is not on the PATH")
	}
	var cards []format.Operator
	for seat, card := range w.Network.Operators {
		card.Web = []string{"ws://" + w.Nodes[seat][0].Web + transport.RelayPath}
		cards = append(cards, card)
	}
	network := try.Value(format.NewNetwork(w.Network.Name, int(w.Network.Shards), cards))
	network.Trusted, network.Tellers = w.Network.Trusted, w.Network.Tellers
	site := httptest.NewServer(web.Handler(network, http.NotFoundHandler()))
	w.t.Cleanup(site.Close)
	token := string(try.Value(w.Token.MarshalText()))
	cmd := exec.Command(program, "--no-warnings", "testdata/device.mjs", site.URL+"/network.json", token)
	in, out := try.Value(cmd.StdinPipe()), try.Value(cmd.StdoutPipe())
	cmd.Stderr = os.Stderr
	try.OK(w.t, cmd.Start())
	w.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return &device{w.t, json.NewEncoder(in), json.NewDecoder(out)}
}

func (d *device) ask(name string, key client.Key, id string, p client.Payment) deviceAnswer {
	d.t.Helper()
	request := map[string]any{"call": name, "id": id, "to": p.To, "amount": fmt.Sprint(p.Amount)}
	if p.From == client.OwnBalance {
		request["from"] = "own"
	} else if p.From != (client.Funds{}) {
		request["from"] = p.From.Treasury()
	}
	return d.exchange(key, request)
}

func (d *device) exchange(key client.Key, request map[string]any) (answer deviceAnswer) {
	d.t.Helper()
	request["seed"] = fmt.Sprintf("%x", key.Seed())
	try.OK(d.t, d.requests.Encode(request))
	try.OK(d.t, d.answers.Decode(&answer))
	return answer
}

// call is ask for what must succeed.
func (d *device) call(name string, key client.Key, id string, p client.Payment) deviceAnswer {
	d.t.Helper()
	answer := d.ask(name, key, id, p)
	if answer.Rejected != "" || answer.Outcome != "" && answer.Outcome != "saved" {
		d.t.Fatalf("TypeScript's %s is %s: %s%s", name, answer.Outcome, answer.Reason, answer.Rejected)
	}
	return answer
}
