package e2e

import (
	"errors"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestFateTracesAPaymentWhoseEventIsDeleted(t *testing.T) {
	n := newNetwork(t)
	desk, state := n.desk(0), t.TempDir()
	n.receive(n.wallet, n.payWallet(0, 1))
	n.transfer("send", n.wallet, desk, 100)
	n.client("receive", "--key", desk).exits(0)

	// The library pays as the desk's API does, with no record of the id beside the chain.
	c := try.Value(client.Load(n.networkFile(), filepath.Join(n.dir, "token"), client.Options{}))
	defer c.Close()
	writer := try.Value(c.OpenWriter(t.Context(), try.Value(client.LoadKey(desk)), client.WriterOptions{State: state}))
	payment := client.Payment{To: try.Value(client.LoadKey(n.bankKey())).Address(), Asset: "USD", Amount: 40}
	paid := try.Value(writer.Pay(t.Context(), "wages", payment))
	try.OK(t, errors.Join(writer.Trim(paid.Number), writer.Close()))

	fate := func() string {
		return object[whereabouts](n.client("fate", "--key", desk, "--id", "wages", "--state", state).exits(0)).Fate
	}
	equal(t, "fate", fate(), "waiting")
	n.bankTurnsDown()
	n.collects(desk, 100)
	equal(t, "fate, once another folder has collected the return", fate(), "returned")
}

func TestFateFindsADeclineThatAnotherFolderCollected(t *testing.T) {
	n := newNetwork(t)
	desk, bank := n.desk(0), n.newWallet("bank.key")
	n.transfer("send", bank, desk, 50, "--id", "deposit")
	n.client("receive", "--key", desk, "--credit-from", "none").exits(0)
	n.awaitFate(bank, "deposit", "returned")
	n.client("receive", "--key", bank, "--state", t.TempDir()).exits(0)
	n.client("receive", "--key", bank).exits(0)
	equal(t, "fate", n.fate(bank, "deposit"), "returned")
	elsewhere := object[whereabouts](n.client("fate", "--key", bank, "--id", "deposit", "--state", t.TempDir()).exits(0))
	equal(t, "fate, in a folder that knows nothing", elsewhere.Fate, "returned")
}
