package format

import (
	"bytes"
	"crypto/sha512"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// A table takes 40 KiB, and as long to make as a few checks.
const (
	knownSigners = 512
	tableAfter   = 16 // good signatures
)

// zip215 is Ed25519 under ZIP 215's rule, so that all verifiers agree on crafted signatures.
type zip215 struct {
	signers *lateCache[signerCache]
}

type signerCache = lru.TwoQueueCache[Address, *signer]

// A signer is a key that was seen lately. Nearly all signatures are by a few operators
// and desks, and a table of the key's multiples halves the cost of checking them.
type signer struct {
	good  atomic.Int32
	table atomic.Pointer[curve.EdwardsBasepointTable]
}

var zip215Rule = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

func newZIP215() zip215 { return zip215{new(lateCache[signerCache])} }

func newSignerCache() *signerCache {
	signers, _ := lru.New2Q[Address, *signer](knownSigners) // fails only for a size below 1
	return signers
}

func (zip215) Sign(k Key, digest Hash) Signature {
	return Signature(ed25519.Sign(k.private, digest[:]))
}

func (z zip215) Verify(a Address, digest Hash, s Signature) bool {
	signers := z.signers.use(newSignerCache)
	if signers == nil {
		return ed25519.VerifyWithOptions(a[:], digest[:], s[:], zip215Rule)
	}
	known, found := signers.Get(a)
	if found && known.plainlySigned(a, digest, s) {
		return true
	}
	if !ed25519.VerifyWithOptions(a[:], digest[:], s[:], zip215Rule) {
		return false
	}
	if !found {
		signers.Add(a, new(signer))
	} else if known.good.Add(1) == tableAfter {
		var key curve.EdwardsPoint
		if key.UnmarshalBinary(a[:]) == nil {
			known.table.Store(curve.NewEdwardsBasepointTable(&key))
		}
	}
	return true
}

var batchVerifiers = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}

// VerifyAll checks a random sum of the signatures' equations. Under ZIP 215 that accepts just what Verify does.
func (zip215) VerifyAll(all []Signed) bool {
	batch := batchVerifiers.Get().(*ed25519.BatchVerifier)
	defer batchVerifiers.Put(batch)
	batch.Reset().ForceNoPublicKeyExpansion() // each key is used once
	for i := range all {
		batch.AddWithOptions(all[i].By[:], all[i].Digest[:], all[i].Signature[:], zip215Rule)
	}
	return batch.VerifyBatchOnly(nil)
}

// plainlySigned reports whether R = [S]B - [k]A, as in every honest signature. ZIP 215
// accepts all of those, and the library judges the rest.
func (k *signer) plainlySigned(a Address, digest Hash, s Signature) bool {
	table := k.table.Load()
	if table == nil {
		return false
	}
	var input [96]byte
	copy(input[:], s[:32])
	copy(input[32:], a[:])
	copy(input[64:], digest[:])
	hash := sha512.Sum512(input[:])
	var challenge, response scalar.Scalar
	if _, err := response.SetCanonicalBytes(s[32:]); err != nil {
		return false
	}
	_, _ = challenge.SetBytesModOrderWide(hash[:]) // fails only for another length
	var left, right curve.EdwardsPoint
	left.Sub(left.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &response), right.MulBasepoint(table, &challenge))
	var r curve.CompressedEdwardsY
	return bytes.Equal(r.SetEdwardsPoint(&left)[:], s[:32])
}
