package money

import (
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

// A recovery can lose the transition that shut a thief out. A state folder of the teller's may still have its records,
// which are then written again before any order is paid.

// SafeguardTables have those records.
var SafeguardTables = []string{AccountTable, CustodyTable, allowancePrefix}

// A Safeguard is a wallet's controls or its custody, or a bank's allowance, as a folder has it.
type Safeguard struct {
	key      string
	controls slip.Controls
	custody  format.Custody
	holder   *format.Address // nil if the wallet's account is not open
}

// SafeguardIn reads a folder's record. It returns nil if that guards nothing.
func SafeguardIn(folder Register, key string) (*Safeguard, error) {
	d, s := NewDraft(new(Facts), folder, nil), &Safeguard{key: key}
	switch w, isWallets := s.wallet(); {
	case strings.HasPrefix(key, allowancePrefix):
		allowed, _ := load[Allowance](d, key)
		s.controls = allowed.Controls
	case isWallets && key == custodyKey(w):
		s.custody, _ = load[format.Custody](d, key)
		s.holder = d.account(w).Holder
	case isWallets && key == AccountKey(w):
		if a := d.account(w); a.Controls.Frozen || len(a.Controls.Limits) > 0 {
			s.controls, s.holder = a.Controls, a.Holder
		}
	}
	if s.controls.Version == 0 && s.custody == (format.Custody{}) {
		return nil, d.Err()
	}
	return s, d.Err()
}

func (s *Safeguard) wallet() (w slip.Wallet, is bool) {
	if len(s.key) != 1+len(w) {
		return w, false
	}
	return slip.Wallet([]byte(s.key[1:])), true
}

// IsCustody tells a wallet's recovery words, or its new key, from controls.
func (s *Safeguard) IsCustody() bool { return s.custody != format.Custody{} }

// IsLost reports whether Restate would change a chain's register.
func (s *Safeguard) IsLost(net *format.Network, chain Register) (bool, error) {
	d := NewDraft(&Facts{Net: net, Recovered: true}, chain, nil)
	return d.restate(s), d.Err()
}

// Restate is Credited if it has written a safeguard that the chain lacked. It thaws nothing, and tells nobody: while a
// chain is being reconciled, a note could get a lost one's stamp.
func (d *Draft) Restate(s *Safeguard) Verdict {
	return d.step(noteRoom, func() Verdict {
		if !d.restate(s) {
			return Verdict{}
		}
		if s.holder != nil && !d.reconciled().Open { // otherwise the recovery ends its offers, which may be a thief's
			d.releaseEnded(*s.holder, slip.NetworkRecovered)
		}
		return Verdict{Outcome: Credited}
	})
}

func (d *Draft) restate(s *Safeguard) (changed bool) {
	switch w, _ := s.wallet(); {
	case s.IsCustody():
		return d.restateCustody(d.account(w), s)
	case s.key == AccountKey(w):
		return d.restateControls(d.account(w), s.controls)
	}
	allowed, _ := load[Allowance](d, s.key)
	if s.controls.Version <= allowed.Version {
		return false
	}
	allowed.Controls = s.controls
	d.put(s.key, &allowed)
	return true
}

func (d *Draft) restateControls(a *account, lost slip.Controls) (changed bool) {
	switch now := a.Controls; {
	case lost.Version > now.Version:
		a.Controls, a.Controls.Frozen = lost, lost.Frozen || now.Frozen
	case lost.Version == now.Version && lost.Frozen && !now.Frozen: // as in setControls
		a.Controls.Frozen = true
		a.Controls.Version++
	default:
		return false
	}
	d.put(AccountKey(a.wallet), &a.Account)
	return true
}

func (d *Draft) restateCustody(a *account, s *Safeguard) (changed bool) {
	held, named := load[format.Custody](d, s.key)
	if named && (s.custody.Recovery != held.Recovery || s.custody.Generation <= held.Generation) {
		return false
	}
	if s.custody.Generation > 0 {
		if s.holder == nil || !s.custody.Grants(d.facts.Net, *s.holder) {
			return false
		}
		a.Holder, a.Replaced = s.holder, true
		d.put(AccountKey(a.wallet), &a.Account)
	}
	d.put(s.key, &s.custody)
	return true
}
