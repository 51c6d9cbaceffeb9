package money

import (
	"slices"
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

// Restate is Credited if it has written a safeguard that the chain lacked. It loosens nothing, and tells nobody: while
// a chain is being reconciled, a note could get a lost one's stamp.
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
	changed = tighten(&allowed.Controls, s.controls, commonLimits(allowed.Limits, s.controls.Limits))
	if changed {
		d.put(s.key, &allowed)
	}
	return changed
}

func (d *Draft) restateControls(a *account, lost slip.Controls) (changed bool) {
	limits := commonLimits(a.Controls.Limits, lost.Limits)
	switch { // a wallet with no limits may pay anything
	case len(a.Controls.Limits) == 0:
		limits = lost.Limits
	case len(lost.Limits) == 0:
		limits = a.Controls.Limits
	case len(limits) == 0:
		limits = []slip.Limit{{Asset: lost.Limits[0].Asset}}
	}
	changed = tighten(&a.Controls, lost, limits)
	if changed {
		d.put(AccountKey(a.wallet), &a.Account)
	}
	return changed
}

// tighten adds a lost freeze, and sets limits. The chain uses lost versions again, so one that is no higher may still
// be the later. Nothing is therefore loosened.
func tighten(now *slip.Controls, lost slip.Controls, limits []slip.Limit) (changed bool) {
	if lost.Version < now.Version || (now.Frozen || !lost.Frozen) && slices.Equal(limits, now.Limits) {
		return false
	}
	*now = slip.Controls{Version: max(lost.Version, now.Version+1), Frozen: now.Frozen || lost.Frozen, Limits: limits}
	return true
}

// commonLimits returns what both lists allow.
func commonLimits(ours, theirs []slip.Limit) (common []slip.Limit) {
	for _, l := range ours {
		if i := slices.IndexFunc(theirs, func(other slip.Limit) bool { return other.Asset == l.Asset }); i >= 0 {
			l.Payment, l.Day = min(l.Payment, theirs[i].Payment), min(l.Day, theirs[i].Day)
			common = append(common, l)
		}
	}
	return common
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
