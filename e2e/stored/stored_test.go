package stored

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/store"
	"noterelay.example/noterelay/internal/testnet/try"
)

// tablesOf lists the stored networks, with the tables of each one's format.
var tablesOf = map[string]string{format1: "ABCDabcdefghijklmn", format2: "ABCDEabcdefghijklmnopq", format3: "ABCEFGHIJKabcdefghijklmnopq"}

func TestEachStoredNetworkHasEveryTable(t *testing.T) {
	for folder, tables := range tablesOf {
		t.Run(filepath.Base(folder), func(t *testing.T) { checkTables(copyOf(t, folder), tables) })
	}
}

func checkTables(w *world, want string) {
	found := map[byte]bool{}
	for i := range operators {
		dir := w.path(fmt.Sprintf("nodes/%d/store", i))
		for _, pattern := range []string{"*.log", "tables/*.sst"} {
			if len(try.Value(filepath.Glob(filepath.Join(dir, pattern)))) == 0 {
				w.t.Errorf("operator %d has no %s", i, pattern)
			}
		}
		s := try.Value(store.Open(dir))
		s.Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
			found[key[0]] = true
			return true
		})
		check(s.Close())
	}
	if got := string(slices.Sorted(maps.Keys(found))); got != want {
		w.t.Errorf("the nodes have the tables %s, want %s", got, want)
	}
}

func TestEachStoredNetworkKeepsEverythingAndGoesOnTrading(t *testing.T) {
	try.Long(t)
	for folder := range tablesOf {
		t.Run(filepath.Base(folder), func(t *testing.T) { keepsEverything(t, copyOf(t, folder)) })
	}
}

func keepsEverything(t *testing.T, w *world) {
	w.reopen(0)
	t.Cleanup(w.Close)
	if stored := try.Value(client.LoadNetwork(w.path("network.toml"))); stored.ID != w.Network.ID {
		t.Fatal("the network file names another network")
	}
	for i := range operators {
		w.checkOperator(w.connect(i))
	}
	root := new(client.Root)
	check(client.LoadProof(w.path("root.pem"), root))
	check(root.Verify(w.Network, w.account()))
	if root.Height() != w.Height {
		t.Errorf("the saved root has height %d, want %d", root.Height(), w.Height)
	}
	w.audit(nil)
	w.addTellers()

	writers := map[string]*client.Writer{}
	for _, name := range []string{"fx", "rates", "wallet", "late"} {
		writers[name] = w.writer(name, nil)
		defer func() { check(writers[name].Close()) }()
		w.checkEvents(writers[name], name)
	}
	w.repeatEveryWrite(writers)
	w.carryOver(writers["rates"])
	for _, name := range []string{"fx", "rates", "wallet", "late"} { // a desk sweeps when it receives
		writer := writers[name]
		w.deposit("again-"+name, name, 50)
		w.receive(writer, name)
		w.pay(writer, note{ID: "fee-" + name, From: name, To: "rates", Amount: 3})
	}
	w.receive(writers["rates"], "rates")
	w.checkOperator(w.client)
	w.audit(root)
	w.checkStandby()
}

// checkOperator finds exactly the waiting notes, and the balances that the keys alone rebuild.
func (w *world) checkOperator(c *client.Client) {
	for _, name := range []string{"fx", "rates", "wallet", "late"} {
		want := w.notesTo(name, false)
		w.eventually(name+"'s waiting notes", func() bool { // one was still on its way from its payer
			return slices.Equal(describe(slices.DeleteFunc(try.All(c.Inbox(w.t.Context(), w.key(name))), isAdvice)), want)
		})
		if got := try.Value(c.Balance(w.t.Context(), w.key(name))).Balances.Of("USD"); !got.Equals64(w.Balances[name]) {
			w.t.Errorf("%s has %v, want %d", name, got, w.Balances[name])
		}
	}
}

// isAdvice reports a teller's word to a wallet, which moves no money.
func isAdvice(n client.Incoming) bool { return n.Kind == client.KindAdvice }

// checkEvents finds every consumed note in its recipient's state folder, and spent at the operators.
func (w *world) checkEvents(writer *client.Writer, name string) {
	var received []client.Incoming
	for _, event := range try.All(writer.Events(0)) {
		received = append(received, event.Received...)
	}
	if got, want := describe(received), w.notesTo(name, true); !slices.Equal(got, want) {
		w.t.Errorf("%s consumed %v, want %v", name, got, want)
	}
	for _, n := range received {
		if !try.Value(w.client.Consumed(w.t.Context(), w.key(name).Address(), n.ID)) {
			w.t.Errorf("%s is not spent", n.Memo)
		}
	}
}

// repeatEveryWrite sends the outbox's notes again and repeats each payment. None may count twice.
func (w *world) repeatEveryWrite(writers map[string]*client.Writer) {
	resender := w.connect(0)
	for _, n := range w.Notes {
		var id client.NoteID
		if n.Direct {
			id = w.send(resender, n)
		} else {
			id = try.Value(writers[n.From].Pay(w.t.Context(), n.ID, w.payment(n))).NoteID
		}
		if id.String() != n.NoteID {
			w.t.Errorf("%s made a second note", n.ID)
		}
	}
}

// checkStandby has a writer with only the key find an old payment in the chain.
func (w *world) checkStandby() {
	standby := try.Value(w.client.OpenWriter(w.t.Context(), w.key("fx"), client.WriterOptions{}))
	defer func() { check(standby.Close()) }()
	n := w.Notes[slices.IndexFunc(w.Notes, func(n note) bool { return n.From == "fx" })]
	if try.Value(standby.Pay(w.t.Context(), n.ID, w.payment(n))).NoteID.String() != n.NoteID {
		w.t.Errorf("a standby paid %s again", n.ID)
	}
}

func (w *world) notesTo(name string, consumed bool) (lines []string) {
	for _, n := range w.Notes {
		if n.To == name && n.Consumed == consumed {
			lines = append(lines, fmt.Sprintln(n.ID, n.NoteID, w.key(n.From).Address(), n.Amount, "USD", n.Direct))
		}
	}
	slices.Sort(lines)
	return lines
}

func describe(notes []client.Incoming) (lines []string) {
	for _, n := range notes {
		lines = append(lines, fmt.Sprintln(string(n.Memo), n.ID, n.From, n.Amount, n.Asset, n.Direct()))
	}
	slices.Sort(lines)
	return lines
}
