// Package economy runs the rules of internal/money at random: treasuries with desks and tellers, banks, wallets
// with two devices, and forgers. Its oracle judges every step that commits, by books of its own.
//
// Alone it has a model of the operators, and runs a seed in some milliseconds. On the protocol, each note is also
// sealed and carried by real replicas, which must agree with the model about where it is.
package economy

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// Config describes a run.
type Config struct {
	Seed  uint64
	Steps int
	// OnProtocol has the real protocol carry the notes, on nodes that crash now and then.
	OnProtocol bool
	// Retail adds payment requests, refunds and controls.
	Retail bool
	// Roles adds keys that become desks or banks, and has the earlier release's keys upgrade one by one.
	Roles bool
	// Trades adds offers, takes, lists and cancels.
	Trades bool
	// Passes adds late outputs, low disks and lists that are owed, and has tellers read whole passes.
	Passes bool
	// Words adds recovery words, recovered wallets and staff keys.
	Words bool
	// Banks adds deposits from a bank's chain, and its answers to payouts.
	Banks bool
	// Trace, if set, gets each transition that the rules make.
	Trace io.Writer
	// OnBook, if set, sees each note just before a draft books it.
	OnBook func(facts *money.Facts, register map[string][]byte, draft *money.Draft, note *money.Note)
}

const (
	claimPeriod = time.Minute
	orderLife   = 20 * time.Second
)

var assets = []string{"EUR", "USD"}

// A treasury is an account, with its latest roster.
type treasury struct {
	*format.Account
	id      format.Hash
	members []*party // that its roster lists
}

// A party is a key, with its chain as that was last committed.
type party struct {
	name     string
	key      format.Key
	address  format.Address
	treasury *treasury       // that its chain is bound to
	roster   *format.Account // as far as it knows
	policy   ledger.Policy
	trusted  map[format.Hash][]format.Address

	number   uint64
	balances ledger.Balances
	register register
	archive  map[string][]byte
	pages    []page
	answers  map[money.Need]money.Answer // that it keeps between drafts

	clock     time.Duration // ahead of the true time
	elder     bool
	used      bool // it has left its signs of use
	rests     bool // it consumes and sweeps nothing for now
	forges    bool
	recovered bool
	full      bool
	heir      *party
	closed    bool

	guardianship

	generation byte // of its key
	inherited  sums // in an earlier release's notes that have bounced to it, which no flow has counted
}

type register map[string][]byte

func (r register) Get(key string) ([]byte, error) { return r[key], nil }

func (p *party) String() string { return p.name }

func (p *party) isTeller() bool { return p.treasury != nil && p.treasury.IsTeller(p.address) }

func (p *party) keeps(wallet format.Address) bool {
	return p.isTeller() && slip.WalletOf(wallet).Home(p.treasury.Tellers.Addresses) == p.address
}

func (p *party) treasuryID() (id format.Hash) {
	if p.treasury != nil {
		id = p.treasury.id
	}
	return id
}

// An economy is one run.
type economy struct {
	Config
	retail
	trading
	passes
	rand       *rand.Rand
	net        *format.Network
	relay      relay
	oracle     *oracle
	closes     closes
	recoveries recoveries
	banking    banking
	now        time.Duration
	calm       bool // the faults have ended
	counts     map[string]int

	parties   []*party
	byAddress map[format.Address]*party
	moving    []*letter // not consumed yet

	home, abroad, sham *treasury
	bank, shadyBank    *party // both are home's
	agent              *party // a lone key that one of home's desks lists
	newcomer           *party // that home lists, and that joins late
	forger             *party
	wallets, drifters  []*party

	last     *transition // that was committed
	orders   []*intent
	payments []paid
}

// Run plays one seed. It returns how often each thing happened, and the first broken rule.
func Run(config Config) (counts map[string]int, err error) {
	e := &economy{Config: config, rand: rand.New(rand.NewPCG(config.Seed, 2)), counts: map[string]int{}, byAddress: map[format.Address]*party{}}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			counts, err = e.counts, fmt.Errorf("seed %d, at %v: %s\n%v", config.Seed, e.now, string(cause), e.last)
		default:
			panic(cause)
		}
	}()
	e.oracle, e.relay, e.net = newOracle(e), model{e}, new(format.Network).Afresh()
	if config.OnProtocol {
		e.startProtocol()
	}
	e.closes = closes{rand: rand.New(rand.NewPCG(config.Seed, 3)), last: map[*party]*books.Cut{}, openings: map[*party]sums{}}
	e.recoveries = recoveries{rand.New(rand.NewPCG(config.Seed, 4)), map[*party]*twin{}}
	e.banking = newBanking()
	if config.Retail {
		e.now, e.sales, e.limited.Limits = retailStart, map[saleName]*sale{}, deskLimits
	}
	e.found()
	e.leaveEarlierMoney()
	if config.Roles {
		e.castRoles()
	}
	for range config.Steps {
		e.act()
		if config.Roles {
			e.actInRoles()
		}
		if config.Retail {
			e.actInRetail()
		}
		if config.Trades {
			e.actInTrades()
		}
		if config.Passes {
			e.actInPasses()
		}
		if config.Words {
			e.actInWords()
		}
		if config.Banks {
			e.actInBanks()
		}
		e.tendClose()
	}
	e.settle()
	e.checkSales()
	e.tendClose() // which ends any close that waits
	e.tendClose()
	e.OnBook = nil
	e.recallOthersPayments()
	if config.Retail {
		e.spendAcrossMidnight()
		e.stealAFrozenKey()
	}
	if config.Words {
		e.stealARecoveredKey()
	}
	e.cashOut()
	e.askAfterRecalls()
	e.tendClose()
	return e.counts, nil
}

type violation string

func fail(rule, detail string, args ...any) {
	panic(violation(rule + ": " + fmt.Sprintf(detail, args...)))
}

func (e *economy) chance(p float64) bool { return e.rand.Float64() < p }

// trouble is chance until the faults end.
func (e *economy) trouble(p float64) bool { return !e.calm && e.chance(p) }

func pick[T any](e *economy, from []T) T { return from[e.rand.IntN(len(from))] }

func (e *economy) fill(b []byte) {
	for i := range b {
		b[i] = byte(e.rand.Uint32())
	}
}

func (e *economy) timeAt(p *party) slip.Time {
	return slip.At(time.UnixMilli(1e12).Add(e.now + p.clock))
}

// where returns the parties, in a fixed order, for which something holds.
func (e *economy) where(holds func(*party) bool) []*party {
	return slices.DeleteFunc(slices.Clone(e.parties), func(p *party) bool { return !holds(p) })
}

func (e *economy) newParty(name string) *party {
	var seed [32]byte
	e.fill(seed[:])
	p := &party{name: name, key: format.KeyFromSeed(seed), register: register{}, inherited: sums{}, archive: map[string][]byte{}, answers: map[money.Need]money.Answer{}}
	p.address = p.key.Address()
	e.parties, e.byAddress[p.address] = append(e.parties, p), p
	return p
}

func (e *economy) newParties(name string, count int) (all []*party) {
	for i := range count {
		all = append(all, e.newParty(fmt.Sprint(name, i)))
	}
	return all
}

func addresses(parties ...*party) (all []format.Address) {
	for _, p := range parties {
		all = append(all, p.address)
	}
	return all
}

func (p *party) list(senders ...*party) {
	p.policy.Senders = slices.SortedFunc(slices.Values(append(p.policy.Senders, addresses(senders...)...)), format.Address.Compare)
}

// found makes the cast. The home treasury is older than tellers, and gets its own in the course of the run.
func (e *economy) found() {
	e.bank, e.shadyBank, e.agent = e.newParty("bank"), e.newParty("shady bank"), e.newParty("agent")
	e.newcomer, e.forger, e.wallets = e.newParty("newcomer"), e.newParty("forger"), e.newParties("wallet ", 6)
	e.shadyBank.forges, e.forger.forges = true, true
	ours, theirs, shams := e.newParties("desk ", 5), e.newParties("foreign desk ", 3), e.newParties("sham desk ", 4)
	e.home = e.newTreasury("home", ours, nil, e.bank, e.shadyBank)
	e.abroad = e.newTreasury("abroad", theirs, e.newParties("foreign teller ", 1+e.rand.IntN(2)), e.bank)
	e.sham = e.newTreasury("sham", shams, nil)
	for _, desk := range ours {
		desk.elder = true
	}
	for _, desk := range shams {
		desk.forges = true
	}
	ours[0].list(e.agent, theirs[1], theirs[2])
	ours[1].list(theirs[1])
	theirs[2].list(ours[0])
	e.wallets[0].list(e.bank)
	e.agent.list(e.wallets[0])
	e.amend(e.home, func(r *format.Roster) { r.Joined = append(r.Joined, e.newcomer.address) })
	e.home.members = append(e.home.members, e.newcomer)
	e.trust()
	if e.chance(0.5) {
		e.addTellers()
	}
}

func (e *economy) newTreasury(name string, desks, tellers []*party, banks ...*party) *treasury {
	t := &treasury{members: slices.Concat(desks, tellers)}
	t.Account = &format.Account{Name: name, Partitions: addresses(t.members...), Banks: addresses(banks...)}
	if len(tellers) > 0 {
		t.Tellers = format.Tellers{Addresses: addresses(tellers...), ClaimSeconds: uint32(claimPeriod.Seconds())}
	}
	t.id = t.ID(e.net)
	for _, p := range t.members {
		e.join(p, t)
	}
	return t
}

func (e *economy) join(p *party, t *treasury) {
	p.treasury, p.roster, p.trusted = t, t.Account, nil
	e.commit(p, &transition{})
}

func (e *economy) amend(t *treasury, change func(*format.Roster)) {
	p := t.Propose()
	p.Roster.Threshold = 1
	change(&p.Roster)
	t.Account = e.relay.amend(t, p)
}

func (e *economy) addTellers() {
	if len(e.home.Tellers.Addresses) > 0 {
		return
	}
	tellers := e.newParties("teller ", 1+e.rand.IntN(3))
	e.amend(e.home, func(r *format.Roster) {
		r.AddTellers(addresses(tellers...)...)
		r.Tellers.ClaimSeconds = uint32(claimPeriod.Seconds())
	})
	e.home.members = append(e.home.members, tellers...)
	for _, teller := range tellers {
		e.join(teller, e.home)
	}
	e.trust()
}

// trust gives the lone keys their network files. The last wallet and the agent trust no foreign money.
func (e *economy) trust() {
	for _, p := range e.where(func(p *party) bool { return p.treasury == nil }) {
		p.trusted = map[format.Hash][]format.Address{e.home.id: e.home.Tellers.Addresses}
		if p != e.agent && p != e.wallets[len(e.wallets)-1] {
			p.trusted[e.abroad.id] = e.abroad.Tellers.Addresses
		}
	}
}

func (e *economy) homeOf(t *treasury, wallet format.Address) *party {
	if len(t.Tellers.Addresses) == 0 {
		return nil
	}
	return e.byAddress[slip.WalletOf(wallet).Home(t.Tellers.Addresses)]
}
