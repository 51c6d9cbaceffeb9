package format

import (
	"crypto/sha256"
	"slices"

	"noterelay.example/noterelay/internal/format/codec"
)

// Operators know nothing of a wallet's recovery. Its new key is an ordinary one, with a mailbox and a chain at its own
// Address, and only tellers tie it to the wallet. So the address that others pay is Wallet, and not Address.

// A walletTie is what a wallet's key knows of its recovery key.
type walletTie struct {
	custody Custody
	first   *Key // nil in generation 0
}

// ProtectedBy returns a wallet's first key as one that names its recovery key to the tellers.
func (k Key) ProtectedBy(recovery Address) Key {
	k.tie = &walletTie{custody: Custody{Recovery: recovery}}
	return k
}

// ActingFor returns k as the key that custody names for the wallet whose first key is given.
func (k Key) ActingFor(first Key, custody Custody) Key {
	return Key{private: k.private, tie: &walletTie{custody, &Key{private: first.private}}}
}

// WalletCustody returns what a wallet's key shows its tellers. It is zero if the key knows of no recovery key.
func (k Key) WalletCustody() Custody {
	if k.tie == nil {
		return Custody{}
	}
	return k.tie.custody
}

// IsRecoveredWallet reports whether k has replaced a wallet's first key.
func (k Key) IsRecoveredWallet() bool { return k.tie != nil && k.tie.first != nil }

// First returns the key that has the Wallet's address. That is k, unless k is a recovered wallet's.
func (k Key) First() Key {
	if k.IsRecoveredWallet() {
		return *k.tie.first
	}
	return k
}

// Wallet returns the address that others pay. It differs from Address only if k is a recovered wallet's.
func (k Key) Wallet() Address { return k.First().Address() }

// Earlier returns the keys that a recovered wallet has had before k, from the first on.
func (k Key) Earlier() []Key {
	if !k.IsRecoveredWallet() {
		return nil
	}
	var keys []Key
	for seed, generation := k.Seed(), k.tie.custody.Generation; generation > 1; generation-- {
		seed = seedBefore(seed)
		keys = append(keys, KeyFromSeed(seed).ActingFor(k.First(), Custody{Generation: generation - 1}))
	}
	keys = append(keys, k.First())
	slices.Reverse(keys)
	return keys
}

// seedBefore lets each generation read the history of those before it, and tells nothing of a later one.
func seedBefore(seed [32]byte) [32]byte {
	return sha256.Sum256(append([]byte("noterelay earlier key"), seed[:]...))
}

// WalletKey returns a wallet's key of a generation from 1 on. The wallet's first key is r.Desk.
func (r RecoveryKey) WalletKey(net *Network, generation uint16) Key {
	secret := r.Secret.Seed()
	seed := [32]byte(net.Digest("last wallet key", func(c *codec.Coder) { c.Fixed(secret[:]) }))
	for range MaxGeneration - generation {
		seed = seedBefore(seed)
	}
	key := KeyFromSeed(seed)
	return key.ActingFor(r.Desk, r.grant(net, generation, key.Address()))
}
