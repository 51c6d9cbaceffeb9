package client_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A federation is two treasuries, whose desks join, leave and are recovered while they and some wallets pay each other at random.
// Wallets trust only the first. Notes wait for a random while, so they meet desks at every stage of leaving.
// Each wallet's key is in both the Go and the TypeScript client, and either makes its next call.
type federation struct {
	*world
	random   *rand.Rand
	device   *device
	ids      int
	firms    [2]*firm
	wallets  []*purse
	gone     []client.Key
	clogged  map[[2]client.Address]bool // from a desk to a wallet
	deposits client.Amount
}

// A firm is a treasury with at most one desk that has handed over and not left.
type firm struct {
	*treasury
	leaver, heir *client.Address
	recoveries   map[client.Address]client.RecoveryKey
}

// A purse is a wallet, with the amounts that it has paid, by their ids.
type purse struct {
	key  client.Key
	paid map[string]uint64
}

func newFederation(t *testing.T, seed int) *federation {
	w := newWorld(t, func(c *node.Config) { c.MailboxQuota = 64 << 10 }, withWeb)
	f := &federation{world: w, random: rand.New(rand.NewPCG(uint64(seed), 1)), clogged: map[[2]client.Address]bool{}}
	for _, i := range []int{1, 0} { // wallets trust the last that is made
		firm := &firm{treasury: newTreasury(w, 4), recoveries: map[client.Address]client.RecoveryKey{}}
		for _, desk := range firm.desks {
			w.sendFrom(firm.bank, usd(desk, math.MaxUint64))
			w.receive(desk, 1)
			f.deposits = f.deposits.Add64(deposit).Add64(math.MaxUint64)
		}
		f.firms[i] = firm
	}
	for range 3 {
		f.wallets = append(f.wallets, &purse{key: client.GenerateKey(), paid: map[string]uint64{}})
	}
	f.device = w.newDevice()
	return f
}

func pick[T any](f *federation, from []T) T { return from[f.random.IntN(len(from))] }

func (fi *firm) place(desk client.Address) int {
	return slices.IndexFunc(fi.desks, func(k client.Key) bool { return k.Address() == desk })
}

func (fi *firm) staying() []client.Key {
	return slices.DeleteFunc(slices.Clone(fi.desks), func(k client.Key) bool { return fi.leaver != nil && k.Address() == *fi.leaver })
}

func (f *federation) desks() []client.Key { return slices.Concat(f.firms[0].desks, f.firms[1].desks) }

func (f *federation) balance(key client.Key) client.Amount {
	return try.Value(f.client.Balance(f.t.Context(), key)).Balances.Of("USD")
}

func (f *federation) collect(p *purse) {
	if f.random.IntN(2) == 0 {
		f.receive(p.key, 0)
	} else {
		f.device.call("collect", p.key, "", client.Payment{})
	}
}

// upTo returns a payment of as much of an amount as the payer holds.
func (f *federation) upTo(from, to client.Key, amount uint64) client.Payment {
	if held := f.balance(from); held.Cmp64(amount) < 0 {
		amount = held.Lo
	}
	return usd(to, amount)
}

// spend has a desk pay up to an amount. It refuses to pay a colleague that has left.
func (f *federation) spend(from, to client.Key, amount uint64) {
	payment := f.upTo(from, to, amount)
	if payment.Amount == 0 || f.clogged[[2]client.Address{from.Address(), to.Address()}] {
		return
	}
	writer := f.open(f.client, from, client.WriterOptions{})
	if r, _ := writer.Pay(f.t.Context(), "", payment); r.Outcome == client.InDoubt {
		f.t.Fatal(r.Err)
	}
	try.OK(f.t, writer.Close())
}

// shop has one of a wallet's clients pay up to an amount, and the other repeat the id.
func (f *federation) shop(p *purse, to client.Key, amount uint64) {
	inDevice, payment, id := f.random.IntN(2) == 0, f.upTo(p.key, to, amount), fmt.Sprint("order ", f.ids)
	if payment.Amount == 0 {
		return
	}
	f.ids++
	if len(f.clogged) > 0 { // or its verdict might find no room
		f.collect(p)
		f.unclog(p) // what waited for room can fill the mailbox again
	}
	var theirs deviceAnswer
	if inDevice {
		theirs = f.device.ask("pay", p.key, id, payment)
	}
	writer := f.open(f.client, p.key, client.WriterOptions{})
	ours, err := writer.Pay(f.t.Context(), id, payment)
	try.OK(f.t, writer.Close())
	if !inDevice {
		theirs = f.device.ask("pay", p.key, id, payment)
	}
	switch {
	case ours.Outcome.String() != theirs.Outcome || err == nil && ours.NoteID != theirs.NoteID:
		f.t.Fatalf("the two clients differ on %q: %+v and %+v", id, ours, theirs)
	case err == nil:
		p.paid[id] = payment.Amount
	case !errors.Is(err, slip.PayeeLeft):
		f.t.Fatal(err)
	}
}

func (f *federation) trade() {
	payee := pick(f, slices.Concat(f.desks(), f.gone))
	if f.random.IntN(3) == 0 {
		payee = pick(f, f.wallets).key
	}
	amount := pick(f, []uint64{1 + f.random.Uint64N(100), 1 + f.random.Uint64N(100), math.MaxUint64 / 2, math.MaxUint64})
	if wallet := pick(f, f.wallets); f.random.IntN(2) == 0 {
		f.shop(wallet, payee, amount)
	} else {
		f.spend(pick(f, pick(f, f.firms[:]).staying()), payee, amount)
	}
}

// moveOn has a firm's leaver take its next step, or a new one its first.
func (f *federation) moveOn(fi *firm) {
	if fi.leaver == nil {
		if len(fi.desks) > 2 {
			order := f.random.Perm(len(fi.desks))
			leaver, heir := fi.desks[order[0]], fi.desks[order[1]]
			fi.leaver, fi.heir = new(leaver.Address()), new(heir.Address())
			try.OK(f.t, fi.handOver(leaver, heir))
		}
		return
	}
	leaver, heir := fi.desks[fi.place(*fi.leaver)], fi.desks[fi.place(*fi.heir)]
	f.receive(heir, 0)
	err := fi.leave(leaver, fi.desks...)
	if errors.Is(err, client.ErrStranded) {
		try.OK(f.t, fi.handOver(leaver, heir))
		return
	}
	try.OK(f.t, err)
	fi.desks, fi.leaver, f.gone = fi.staying(), nil, append(f.gone, leaver)
}

// join adds a desk, which is paid before that.
func (f *federation) join(fi *firm) {
	key := client.GenerateKey()
	f.spend(pick(f, fi.staying()), key, 10)
	f.receiveWith(key, client.WriterOptions{Account: fi.add(key), Credit: &client.Policy{}}, 0)
	fi.desks = append(fi.desks, key)
}

func (f *federation) replaceKey(fi *firm) {
	i := f.random.IntN(len(fi.desks))
	recovery, protected := fi.recoveries[fi.desks[i].Address()]
	if !protected {
		recovery = f.protect(fi.desks[i])
		fi.recoveries[fi.desks[i].Address()] = recovery
	}
	fi.desks[i] = try.Value(f.client.Recover(f.t.Context(), recovery))
	f.list(fi.desks[i])
}

func (f *federation) act() {
	ours, either := f.firms[0], pick(f, f.firms[:])
	switch dice := f.random.IntN(100); {
	case dice < 40:
		f.trade()
	case dice < 48:
		wallet := pick(f, f.wallets)
		f.spend(pick(f, ours.staying()), wallet.key, pick(f, []uint64{100, math.MaxUint64}))
		f.collect(wallet)
	case dice < 68:
		f.receive(pick(f, f.desks()), 0)
	case dice < 73:
		f.collect(pick(f, f.wallets))
	case dice < 87:
		f.moveOn(either)
	case dice < 91:
		f.join(either)
	case dice < 95:
		f.replaceKey(either)
	default: // so that its payments to that desk are payouts
		desk, bank := pick(f, ours.staying()), pick(f, f.firms[1].desks)
		f.list(desk, bank)
		f.spend(desk, bank, 50)
	}
}

// fillAMailbox has operators refuse what one desk sends to one wallet, until that collects.
func (f *federation) fillAMailbox() {
	desk, wallet := pick(f, f.firms[0].staying()), pick(f, f.wallets).key
	f.clog(desk, wallet)
	f.clogged[[2]client.Address{desk.Address(), wallet.Address()}] = true
}

// settle has everyone consume, and the leavers leave, until the balances are all that was deposited. It returns the wallets' part.
func (f *federation) settle() (inWallets client.Amount) {
	f.t.Helper()
	f.eventually("the balances add up to the deposits", func() bool {
		for _, fi := range f.firms {
			if fi.leaver != nil {
				f.moveOn(fi)
			}
		}
		var inDesks client.Amount
		for _, desk := range f.desks() {
			f.receive(desk, 0)
			inDesks = inDesks.Add(f.balance(desk))
		}
		inWallets = client.Amount{}
		for _, wallet := range f.wallets {
			f.collect(wallet)
			inWallets = inWallets.Add(f.balance(wallet.key))
		}
		total := inDesks.Add(inWallets).Add(f.atTellers(f.firms[1])) // of which the wallets know nothing
		if total.Cmp(f.deposits) > 0 {
			f.t.Fatalf("the balances add up to %v, and the banks put in %v", total, f.deposits)
		}
		return total == f.deposits && f.firms[0].leaver == nil && f.firms[1].leaver == nil
	})
	return inWallets
}

func (f *federation) atTellers(fi *firm) (sum client.Amount) {
	for _, teller := range fi.tellers {
		sum = sum.Add(f.balance(teller))
	}
	return sum
}

// unclog has a wallet collect until nothing waits for room in its mailbox. Its history is whole only then, and its tellers' answers get through.
func (f *federation) unclog(p *purse) {
	f.eventually("nothing waits for room", func() bool {
		sending := slices.ContainsFunc(slices.Concat(f.desks(), f.gone, f.firms[0].tellers), func(member client.Key) bool {
			return try.Value(f.client.IsSending(f.t.Context(), member, p.key.Address()))
		})
		f.receive(p.key, 0)
		return !sending
	})
}

// expectTrueFates holds a wallet's balance to what it was paid, less the payments that are not said to have come back.
// Both clients must say the same.
func (f *federation) expectTrueFates(p *purse) {
	accounted, credited := f.balance(p.key), client.Amount{}
	for id, amount := range p.paid {
		fate := f.fateElsewhere(p.key, id)
		if theirs := f.device.call("fate", p.key, id, client.Payment{}).Fates[0]; theirs != fate {
			f.t.Errorf("TypeScript calls %q %s, and Go %s", id, theirs, fate)
		}
		if fate != client.Returned {
			accounted = accounted.Add64(amount)
		}
	}
	for _, posting := range try.All(f.client.Postings(f.t.Context(), p.key, 0, 0)) {
		for _, m := range posting.Movements {
			if m.Kind == client.MovementReceived {
				credited = credited.Add64(m.Amount)
			}
		}
	}
	if accounted != credited {
		f.t.Errorf("a wallet was paid %v, and its balance and the fates of its payments account for %v", credited, accounted)
	}
}

func TestTwoTreasuriesKeepTheirBooksWhileTheirDesksChange(t *testing.T) {
	for seed := range *economies {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newFederation(t, seed)
			for step := range 120 {
				if step == 80 {
					f.fillAMailbox()
				}
				f.act()
			}
			if inWallets, kept := f.settle(), f.atTellers(f.firms[0]); kept != inWallets {
				t.Errorf("the tellers keep %v, and the wallets hold %v", kept, inWallets)
			}
			for _, wallet := range f.wallets {
				f.unclog(wallet)
				f.expectTrueFates(wallet)
				for !f.balance(wallet.key).IsZero() {
					f.shop(wallet, f.firms[0].desks[0], math.MaxUint64)
				}
			}
			if left := f.settle(); !left.IsZero() {
				t.Errorf("the wallets could not spend %v", left)
			}
			if len(f.gone) == 0 || f.ids == 0 {
				t.Errorf("%d desks left, and the wallets made %d payments", len(f.gone), f.ids)
			}
		})
	}
}
