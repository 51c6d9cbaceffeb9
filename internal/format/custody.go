package format

import (
	"errors"

	"noterelay.example/noterelay/internal/format/codec"
)

// A claim's counter holds the generation of its key above these bits, so that no older key can outrank it.
// The rest holds Unix microseconds until the year 2255.
const generationShift = 53

// MaxGeneration is how often a desk's key can be replaced.
const MaxGeneration = 1<<(64-generationShift) - 2

// Generation returns the generation of the key that may make this claim, on a chain that has a recovery key.
func (w Claim) Generation() uint16 { return uint16(w.Counter >> generationShift) }

// A Custody says who may act for a desk. The zero Custody is that of a chain with no recovery key.
//
// In generation 0 the address's own key acts. In each later one a signer does, whom the recovery key
// has named. The address's key then only decrypts, and signs what is inside notes.
type Custody struct {
	Recovery   Address
	Generation uint16

	// From generation 1 on.
	Signer     Address
	ByRecovery Signature
	ByAddress  Signature // so that a stranger's recovery key gets nowhere, even where the chain is not at hand
}

// Code implements codec.Value.
func (k *Custody) Code(c *codec.Coder) {
	k.Recovery.Code(c)
	codec.Uint(c, &k.Generation)
	if k.Generation > 0 {
		k.Signer.Code(c)
		k.ByRecovery.Code(c)
		k.ByAddress.Code(c)
	}
}

// Digest is what the recovery key and the address's own key sign.
func (k *Custody) Digest(net *Network, desk Address) Hash {
	return net.Digest("custody", func(c *codec.Coder) {
		desk.Code(c)
		k.Recovery.Code(c)
		codec.Uint(c, &k.Generation)
		k.Signer.Code(c)
	})
}

// Signed reports whether the key that k names for a desk has signed a digest. Only
// the desk's chain can tell whether k has the right recovery key, and is still in force.
func (k *Custody) Signed(net *Network, desk Address, digest Hash, signature Signature) bool {
	if k.Generation == 0 {
		return net.Verify(desk, digest, signature)
	}
	return net.Verify(k.Signer, digest, signature) && k.Grants(net, desk)
}

// Grants reports whether k's own signatures hold for an address. Generation 0 needs none.
func (k *Custody) Grants(net *Network, owner Address) bool {
	if k.Generation == 0 {
		return true
	}
	grant := k.Digest(net, owner)
	return k.Generation <= MaxGeneration &&
		net.Verify(k.Recovery, grant, k.ByRecovery) &&
		net.Verify(owner, grant, k.ByAddress)
}

// Follows reports whether a transition with k may come after one with the previous custody.
// A chain names its recovery key once, and from then on its generations only rise.
func (k *Custody) Follows(previous *Custody) bool {
	if *previous == (Custody{}) {
		return k.Generation == 0
	}
	return *k == *previous || k.Recovery == previous.Recovery && k.Generation > previous.Generation
}

// AtLeast reports whether k comes from a recovery key, in a generation from this one on. The address's own key is generation 0 of any.
func (k *Custody) AtLeast(recovery Address, generation uint16) bool {
	return k.Generation >= generation && (k.Generation == 0 || k.Recovery == recovery)
}

// FirstCounter returns the lowest counter of this generation's claims.
func (k *Custody) FirstCounter() uint64 { return uint64(k.Generation) << generationShift }

// A RecoveryKey replaces a desk's key. It is kept offline. It holds the address's
// own key too, since the desk's notes and state changes are encrypted to that.
type RecoveryKey struct{ Desk, Secret Key }

// Replacement returns the desk's key of a generation from 1 on. Each generation has only one.
func (r RecoveryKey) Replacement(net *Network, generation uint16) Key {
	seed := r.Secret.Seed()
	signer := KeyFromSeed(net.Digest("signer", func(c *codec.Coder) {
		c.Fixed(seed[:])
		codec.Uint(c, &generation)
	}))
	return r.Desk.WithSigner(signer, r.grant(net, generation, signer.Address()))
}

func (r RecoveryKey) grant(net *Network, generation uint16, signer Address) Custody {
	custody := Custody{Recovery: r.Secret.Address(), Generation: generation, Signer: signer}
	grant := custody.Digest(net, r.Desk.Address())
	custody.ByRecovery = net.Sign(r.Secret, grant)
	custody.ByAddress = net.Sign(r.Desk, grant)
	return custody
}

type replacement struct {
	signer  Key
	custody Custody
}

// WithSigner returns a key that has k's address and secret, and acts through the signer that custody names.
func (k Key) WithSigner(signer Key, custody Custody) Key {
	return Key{private: k.private, replaced: &replacement{signer, custody}}
}

// Signer returns the key that signs k's logins and transitions. That is k, unless k came from a recovery.
func (k Key) Signer() Key {
	if k.replaced == nil {
		return k
	}
	return k.replaced.signer
}

// Custody returns what entitles k's Signer. It is zero unless k came from a recovery.
func (k Key) Custody() Custody {
	if k.replaced == nil {
		return Custody{}
	}
	return k.replaced.custody
}

// checkSigner checks a transition's signature, under the custody that it states.
func (t *Transition) checkSigner(net *Network, custody *Custody) error {
	if *custody != (Custody{}) && t.Account == (Hash{}) {
		return errors.New("only a desk's chain can have a recovery key")
	}
	if t.signed && custody.Generation == 0 {
		return nil
	}
	if !custody.Signed(net, t.Partition, t.Hash(net), t.Signature) {
		return errors.New("a transition is not signed by its partition's key")
	}
	return nil
}
