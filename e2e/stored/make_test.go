package stored

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/store"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

var makeIn = flag.String("make", "", "store a network in this new folder")

const (
	waypointAfter = 70               // transitions
	unloadedAfter = 10 * time.Second // followers unload an idle chain, and write its spent ids to pages
	smallQuota    = 1000             // bytes, which a few notes fill
)

func TestMakeAStoredNetwork(t *testing.T) {
	if *makeIn == "" {
		t.Skip("needs -make FOLDER")
	}
	w := &world{t: t, dir: *makeIn, record: record{Balances: map[string]uint64{}}}
	w.found()
	w.tradeForLong()
	w.Close()
	w.reopen(smallQuota) // a start moves the log into table files
	w.leaveWorkUnderWay()
	check(os.WriteFile(w.path("record.json"), append(try.Value(json.MarshalIndent(w.record, "", " ")), '\n'), 0o644))
	for _, ballast := range try.Value(filepath.Glob(w.path("nodes/*/store/" + store.BallastFile))) {
		check(os.Remove(ballast))
	}
	checkTables(copyOf(t, w.dir), tablesOf[format3])
}

func (w *world) found() {
	check(os.Mkdir(w.dir, 0o755))
	check(os.Mkdir(w.path("keys"), 0o755))
	w.Cluster = testnet.Start(operators, w.place)
	for i, key := range w.Keys {
		check(client.SaveKey(w.path(fmt.Sprintf("keys/operator-%d.key", i)), key))
	}
	for _, name := range []string{"bank", "fx", "rates", "auditor", "wallet", "late"} {
		check(client.SaveKey(w.path("keys/"+name+".key"), client.GenerateKey()))
	}
	check(files.WriteNetwork(w.path("network.toml"), w.Network))
	check(files.WriteToken(w.path("token"), w.Token))
	check(files.WriteAccount(w.path("treasury.toml"), &client.Account{
		Name: "treasury", Partitions: []client.Address{w.key("fx").Address(), w.key("rates").Address()}, Auditors: []client.Address{w.key("auditor").Address()},
	}))
	w.client = w.connect()
}

func (w *world) tradeForLong() {
	fx := w.writer("fx", w.account())
	keeping := client.WriterOptions{State: w.path("state"), Account: w.account(), Recovery: client.GenerateKey().Address(), Accept: client.AcceptAll, KeepUnhandled: true}
	rates := try.Value(w.client.OpenWriter(w.t.Context(), w.key("rates"), keeping))
	for i := range uint64(4) {
		w.deposit(fmt.Sprint("gift-", i), "wallet", 100+i)
	}
	w.deposit("deposit", "fx", 10_000)
	w.receive(fx, "fx")
	for i := range uint64(waypointAfter) {
		w.pay(fx, note{ID: fmt.Sprint("trade-", i), From: "fx", To: "rates", Amount: 1 + i})
	}
	w.receive(rates, "rates")
	check(fx.Close())
	check(rates.Close())
	time.Sleep(unloadedAfter)
}

func (w *world) leaveWorkUnderWay() {
	fx, rates := w.writer("fx", nil), w.writer("rates", nil)
	w.pay(rates, note{ID: "to-a-full-mailbox", From: "rates", To: "wallet", Amount: 7})
	root := w.audit(nil)
	w.Height = root.Height()
	check(client.SaveProof(w.path("root.pem"), root))
	w.deposit("top-up", "fx", 500)
	w.deposit("just-arrived", "late", 9)
	w.receive(fx, "fx")
	w.deposit("still-fresh", "fx", 11) // its block is in no segment yet
	w.Close()                          // before the last notes are filed or swept
	check(fx.Close())
	check(rates.Close())
}
