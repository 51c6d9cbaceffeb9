package money

import (
	"cmp"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// A wallet's home records its recovery key once. A key which that names then takes the account over: the address stays,
// advices go to the new key's mailbox, and no earlier key is heeded. An account's record is written with each payment,
// so the custody has one of its own, which only a recovered account's steps read.

// CustodyTable is a teller's: the format.Custody of each wallet that has recovery words.
const CustodyTable = "K"

func custodyKey(w slip.Wallet) string { return CustodyTable + string(w[:]) }

// custodyOf returns a wallet's, or zero. A teller's thief may have written one that names its own key.
func (d *Draft) custodyOf(wallet format.Address) format.Custody {
	held, _ := load[format.Custody](d, custodyKey(slip.WalletOf(wallet)))
	if d.facts.Recovered && !held.Grants(d.facts.Net, wallet) {
		return format.Custody{}
	}
	return held
}

// mailbox returns where an account's advices go, which is also the key that is heeded. Until it is open that is the
// wallet's address.
func (a *account) mailbox(wallet format.Address) format.Address {
	return *cmp.Or(a.signer, a.Holder, &wallet)
}

// signer returns the key that has signed a direct note, and awaits its answer.
func (n *Note) signer() format.Address {
	if n.mandate != nil {
		return n.mandate.Signer()
	}
	return n.From
}

// mandated books the slip in a mandate as the wallet's. Its rule then asks whether the signer is heeded.
func (d *Draft) mandated(note *Note, m *slip.Mandate) Verdict {
	_, asks := m.Slip.(*slip.Question) // which goes to the payee's home, and changes nothing
	switch {
	case note.From != m.Signer():
		return because(Read, slip.Unreadable)
	case !asks && !d.facts.keeps(slip.WalletOf(m.Wallet)):
		return because(Read, slip.Misrouted)
	case asks && !m.Custody.Grants(d.facts.Net, m.Wallet):
		return because(Read, slip.Unreadable)
	}
	return d.book(&Note{ID: note.ID, From: m.Wallet, Slip: m.Slip, Refusal: note.Refusal, mandate: m})
}

// heed takes in a note's custody, and returns its account. If the signer does not act for that, it is told why, and
// there is none. Such a note uses up no id.
func (d *Draft) heed(a *account, note *Note, ref slip.Ref) (*account, slip.Reason) {
	if note.mandate != nil && d.takeCustody(a, note.mandate) {
		a = d.account(a.wallet)
	}
	if a.mailbox(note.From) == note.signer() {
		return a, slip.None
	}
	if a.Funded && !d.paceStranger() { // any key can name a wallet. For one that was never credited it is paced already.
		return nil, slip.Paced
	}
	reason := slip.ReplacedKey
	if standing := d.wordsOf(note); note.mandate != nil && standing != slip.WordsSet {
		reason = standing
	}
	d.deny(note, ref, reason)
	return nil, reason
}

func (d *Draft) deny(note *Note, ref slip.Ref, reason slip.Reason) {
	d.send(note.signer(), &slip.Denial{Recall: slip.Recall{Payer: note.From, Ref: ref}, Reason: reason})
}

// takeCustody records a mandate's custody if that is news, and reports whether the account has a new key.
func (d *Draft) takeCustody(a *account, m *slip.Mandate) (replaced bool) {
	held, named := d.custodyOf(m.Wallet), &m.Custody
	switch isFirst := held == (format.Custody{}); {
	case d.facts.inRoster(m.Wallet): // a member's chain names its recovery key
		return false
	case isFirst && a.Controls.Frozen: // or its thief could add words of its own
		return false
	case !isFirst && (named.Recovery != held.Recovery || named.Generation <= held.Generation):
		return false
	case !named.Grants(d.facts.Net, m.Wallet):
		return false
	}
	d.put(custodyKey(a.wallet), named)
	if named.Generation > 0 {
		d.replaceKey(a, m)
	}
	return named.Generation > 0
}

// replaceKey hands an account to a mandate's signer. Its offers may be a thief's, so they end. Its controls and
// verdicts stay.
func (d *Draft) replaceKey(a *account, m *slip.Mandate) {
	if earlier := a.mailbox(m.Wallet); !d.facts.Full(earlier) { // or the earlier key would show its last balance for ever
		d.send(earlier, &slip.Advice{Event: slip.Stated, Number: a.Number + 1, Open: true})
	}
	a.Holder, a.Replaced, a.signer = &m.Wallet, true, &m.Custody.Signer
	d.enter(a, nil, slip.Advice{Event: slip.Stated})
	d.releaseEnded(m.Wallet, slip.ReplacedKey)
}

// wordsOf compares the recovery key that a wallet has with the one that a note names, if any.
func (d *Draft) wordsOf(note *Note) slip.Reason {
	switch held := d.custodyOf(note.From).Recovery; {
	case held == format.Address{}:
		return slip.NoWords
	case note.mandate != nil && note.mandate.Custody.Recovery == held:
		return slip.WordsSet
	}
	return slip.OtherWords
}

// check answers with that.
func (d *Draft) check(note *Note, q *slip.Check) Verdict {
	a, reason := d.admit(note, q.Ref)
	if a != nil {
		reason = d.wordsOf(note)
		d.deny(note, q.Ref, reason)
	}
	return because(Read, reason)
}

// isShutOut reports a note from the chain of a wallet's first key, or a bounce off that, once the key is replaced.
// It could join a treasury, and then turn credits down, give the account up, or have it paid to itself.
func (d *Draft) isShutOut(note *Note) bool {
	w := slip.WalletOf(note.From)
	return note.Stamp != nil && d.facts.keeps(w) && d.account(w).signer != nil
}
