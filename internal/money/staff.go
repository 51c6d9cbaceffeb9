package money

import (
	"crypto/hmac"
	"crypto/sha256"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// StaffKey returns the key under which one member of staff tags controls for a teller with this Facts.SignerKey.
// It does nothing else, and replacing the teller's key voids it.
func StaffKey(signer [32]byte, staff slip.Staff) [32]byte {
	mac := hmac.New(sha256.New, signer[:])
	mac.Write(codec.Append([]byte("noterelay staff"), &staff))
	return [32]byte(mac.Sum(nil))
}

// staffControl is control for a member of staff.
func (d *Draft) staffControl(from format.Address, s *slip.StaffControl) Verdict {
	if !d.isTagged(StaffKey(d.facts.SignerKey, s.Staff), from, &s.Control) {
		return because(Read, slip.Misrouted)
	}
	report := &slip.Report{Ref: s.Ref, Reason: slip.StaffKeyEnded}
	if d.facts.Now < s.Until {
		report.Reason = slip.ControlsSet
		if s.Version > 0 {
			report.Reason = d.setControls(&s.Control)
		}
		custody := d.custodyOf(s.Wallet)
		report.Controls = d.account(slip.WalletOf(s.Wallet)).Controls
		report.Protected, report.Generation = custody != format.Custody{}, custody.Generation
	}
	if !d.facts.Full(from) {
		d.send(from, report)
	}
	return because(Read, report.Reason)
}
