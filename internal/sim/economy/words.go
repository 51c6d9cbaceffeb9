package economy

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// Some wallets get recovery words, and are recovered again and again. Their earlier keys go on sending, as a thief's
// would. A letter's from and slip say what it means. Its by and mandate say how it is signed.

// guardianship is a wallet's part in that, or the part of one of its later keys.
type guardianship struct {
	words    [2]format.Key // its owner's recovery key, and a thief's
	keys     []*party      // that came from either, the oldest first
	actsFor  *party
	shutOuts map[*treasury]uint64 // the number of the advice that ended this key there
}

func (p *party) wallet() *party {
	if p.actsFor != nil {
		return p.actsFor
	}
	return p
}

func (l *letter) signer() *party {
	if l.by != nil {
		return l.by
	}
	return l.from
}

// signed returns the slip that the letter's note holds.
func (l *letter) signed() slip.Slip {
	if l.mandate != nil {
		return l.mandate
	}
	return l.slip
}

// chooseKey has one of a recovered wallet's keys sign its slip. Once the faults end, that is the one which its home
// heeds.
func (e *economy) chooseKey(l *letter) {
	keys := l.from.keys
	if len(keys) == 0 || l.slip == nil || l.forged || l.by != nil {
		return
	}
	switch {
	case e.calm && l.to.isTeller():
		l.by = e.oracle.account(e.homeOf(l.to.treasury, l.from.address), l.from.address).mailbox()
	case e.chance(0.8):
		l.by = keys[len(keys)-1]
	default:
		l.by = pick(e, append([]*party{l.from}, keys...))
	}
	l.mandate, _ = slip.From(l.by.key, l.slip).(*slip.Mandate)
}

func (e *economy) actInWords() {
	wallet := pick(e, e.wallets[:3])
	home := e.homeOf(pick(e, []*treasury{e.home, e.home, e.abroad}), wallet.address)
	if home == nil {
		return
	}
	whose := map[bool]int{true: 1}[e.chance(0.15)]
	switch drawn := e.rand.IntN(200); {
	case drawn < 3:
		e.protect(wallet, home, whose)
	case drawn < 5:
		e.recoverWallet(wallet, home, whose)
	case drawn < 8:
		e.forgeMandate(wallet, home)
	case drawn < 10:
		e.post(&letter{from: wallet, to: home, slip: &slip.Check{Ref: e.newRef(wallet)}})
	case drawn < 14:
		e.controlAsStaff(wallet, home)
	case drawn < 16 && len(wallet.keys) > 0:
		pick(e, wallet.keys).full = true
	case drawn < 100 && len(wallet.keys) < 3 && holdsFor(home, wallet): // few would meet a held advice by chance
		e.recoverWallet(wallet, home, whose)
	}
}

func holdsFor(teller, mailbox *party) bool {
	return slices.ContainsFunc(teller.keysOf(money.HeldTable), func(key string) bool {
		return strings.HasPrefix(key, money.HeldTable+string(mailbox.address[:]))
	})
}

func (e *economy) wordsOf(wallet *party, whose int) format.RecoveryKey {
	for i := 0; wallet.shutOuts == nil && i < len(wallet.words); i++ {
		var seed [32]byte
		e.fill(seed[:])
		wallet.words[i] = format.KeyFromSeed(seed)
	}
	if wallet.shutOuts == nil {
		wallet.shutOuts = map[*treasury]uint64{}
	}
	return format.RecoveryKey{Desk: wallet.key, Secret: wallet.words[whose]}
}

func (e *economy) protect(wallet, home *party, whose int) {
	check := &slip.Check{Ref: e.newRef(wallet)}
	mandate := slip.From(wallet.key.ProtectedBy(e.wordsOf(wallet, whose).Secret.Address()), check).(*slip.Mandate)
	e.post(&letter{from: wallet, by: wallet, to: home, slip: check, mandate: mandate})
}

// recoverWallet makes the next key, and tells one home. The other learns of it from whatever that key sends it first.
func (e *economy) recoverWallet(wallet, home *party, whose int) {
	key := e.newParty(fmt.Sprintf("%v's key %d", wallet, len(wallet.keys)+1))
	delete(e.byAddress, key.address)
	key.key = e.wordsOf(wallet, whose).WalletKey(e.net, uint16(len(wallet.keys)+1))
	key.address, key.actsFor, key.trusted, key.shutOuts = key.key.Address(), wallet, wallet.trusted, map[*treasury]uint64{}
	e.byAddress[key.address], wallet.keys = key, append(wallet.keys, key)
	inquiry := &slip.Inquiry{Ref: e.newRef(wallet)}
	e.post(&letter{from: wallet, by: key, to: home, slip: inquiry, mandate: slip.From(key.key, inquiry).(*slip.Mandate)})
}

// forgeMandate has a stranger order in a wallet's name, with a custody that is another key's or lacks one signature.
func (e *economy) forgeMandate(wallet, home *party) {
	order := &slip.Order{Ref: e.newRef(wallet), Payee: e.forger.address, Asset: "USD", Amount: 1}
	order.Deadline = e.timeAt(home) + slip.Time(orderLife.Milliseconds())
	var custody format.Custody
	switch {
	case len(wallet.keys) > 0 && e.chance(0.4):
		custody = wallet.keys[len(wallet.keys)-1].key.WalletCustody()
	case e.chance(0.5): // a thief has the first key, and knows the address of the recovery key
		custody = e.forgeCustody(wallet, e.wordsOf(wallet, 0).Secret.Address(), wallet.key, e.forger.key)
	default: // a stranger has words of its own
		custody = e.forgeCustody(wallet, e.forger.address, e.forger.key, e.forger.key)
	}
	mandate := &slip.Mandate{Wallet: wallet.address, Custody: custody, Slip: order}
	e.post(&letter{from: wallet, by: e.forger, to: home, slip: order, mandate: mandate, forged: true})
}

func (e *economy) forgeCustody(wallet *party, recovery format.Address, asFirst, asRecovery format.Key) format.Custody {
	custody := format.Custody{Recovery: recovery, Generation: format.MaxGeneration, Signer: e.forger.address}
	grant := custody.Digest(e.net, wallet.address)
	custody.ByAddress, custody.ByRecovery = e.net.Sign(asFirst, grant), e.net.Sign(asRecovery, grant)
	return custody
}

// controlAsStaff asks about a wallet or sets its controls, with a staff key that may have ended or was changed.
func (e *economy) controlAsStaff(wallet, home *party) {
	c := &slip.StaffControl{Staff: slip.Staff{Name: "anna", Until: e.timeAt(home) + slip.Time(time.Hour.Milliseconds())}}
	if e.chance(0.3) {
		c.Until = e.timeAt(home) - slip.Time(time.Hour.Milliseconds())
	}
	c.Ref, c.Wallet, c.Frozen = e.newRef(home), wallet.address, e.chance(0.3)
	if e.chance(0.7) {
		c.Version = e.oracle.account(home, wallet.address).allowance.Version + 1
	}
	c.Tag = money.ControlTag(money.StaffKey(seal.DeskOutputKey(e.net, home.key), c.Staff), e.agent.address, c.Control)
	l := &letter{from: e.agent, to: home, slip: c, forged: e.chance(0.2)}
	if l.forged {
		c.Until += slip.Time(24 * time.Hour.Milliseconds())
	}
	e.post(l)
}

// stealARecoveredKey has a recovered wallet's first key turn against its account.
func (e *economy) stealARecoveredKey() {
	thief := e.newParty("thief of a recovered wallet")
	home := e.homeOf(e.home, thief.address)
	thief.rests, thief.trusted = true, e.wallets[0].trusted
	e.payACent(e.home, thief)
	e.quiesce()
	e.recoverWallet(thief, home, 0)
	e.quiesce()
	e.turnAgainst(thief, home)
}
