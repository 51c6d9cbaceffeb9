package format

import (
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
)

// A desk's chain and its account's amendments commit apart. So a desk that has nothing left first makes a final transition,
// after which operators let its chain consume and pay nothing until the account has its next version. The amendment that makes
// that version and removes the desk names the transition. Any other that takes its place sets the desk free.

// A Farewell proves that a desk's final transition is committed.
type Farewell struct {
	Stretch Stretch // begins with that transition
	Change  []byte
}

// Code implements codec.Value.
func (f *Farewell) Code(c *codec.Coder) {
	f.Stretch.Code(c)
	c.Bytes(&f.Change, MaxChange)
}

// Heir returns the heir that the transition names, or nil. The farewell may be nil too.
func (f *Farewell) Heir() *Address {
	if f == nil {
		return nil
	}
	if public, _, _ := SplitChange(f.Change); public.Leaving != nil {
		return public.Leaving.Heir
	}
	return nil
}

// Leavers returns the desks that the proposal removes.
func (p *Proposal) Leavers() []Address {
	return slices.DeleteFunc(slices.Clone(p.Roster.Left), p.Account.HasLeft)
}

// check checks that the one desk which a proposal removes stands still until that version is decided. Nil, which abandons desks, passes.
func (f *Farewell) check(net *Network, p *Proposal) error {
	if f == nil {
		return nil
	}
	leavers := p.Leavers()
	if len(leavers) != 1 {
		return errors.New("an amendment with a farewell removes exactly one desk")
	}
	if err := f.Stretch.Verify(net, leavers[0]); err != nil {
		return fmt.Errorf("the farewell of %v: %w", leavers[0], err)
	}
	head := &f.Stretch.Headers[0]
	public, _, err := SplitChange(f.Change)
	switch {
	case err != nil || ChangeHash(net, f.Change) != head.ChangeHash || head.Account != p.Account.ID(net):
		return errors.New("a farewell does not match its header, or is of another account")
	case !public.Final:
		return errors.New("a farewell names a transition that is not final, so the desk may have taken money since")
	case public.Roster.Version != p.Account.Version():
		return errors.New("a farewell is for another version of the account, so the desk may have taken money since")
	}
	return nil
}

// Still reports whether a transition consumes nothing and pays nothing.
func (h *Header) Still(net *Network) bool {
	return h.SpentHash == SpentHash(net, nil) && h.PaidHash == PaidHash(net, nil)
}
