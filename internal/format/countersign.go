package format

import "noterelay.example/noterelay/internal/format/codec"

// A Countersignature names the generation behind something that a desk's address has signed outside its chain. Every generation
// holds the address's key, and so does a thief. So a key that came from a recovery signs again, with its own signer.
// It shows nothing until the operators have said that this signer acts for the desk now: see wire.SignerInUse.
type Countersignature struct {
	Signer    Address
	Signature Signature
}

// Code implements codec.Value.
func (s *Countersignature) Code(c *codec.Coder) {
	s.Signer.Code(c)
	s.Signature.Code(c)
}

// Countersign returns nil for a key that did not come from a recovery.
func Countersign(net *Network, key Key, digest Hash) *Countersignature {
	if key.replaced == nil {
		return nil
	}
	return &Countersignature{key.Signer().Address(), net.Sign(key.Signer(), digest)}
}

// Holds reports whether s is nil, or its signer's signature of the digest.
func (s *Countersignature) Holds(net *Network, digest Hash) bool {
	return s == nil || net.Verify(s.Signer, digest, s.Signature)
}

// By returns the signer, or the zero Address for nil, which stands for the desk's first key.
func (s *Countersignature) By() Address {
	if s == nil {
		return Address{}
	}
	return s.Signer
}
