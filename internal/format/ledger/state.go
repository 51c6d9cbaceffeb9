package ledger

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

const (
	changeSaltBytes = 16
	changeOverhead  = changeSaltBytes + 16 // with the cipher's tag
	// A checkpoint follows at least as many changes as it has assets, divided by
	// this. So checkpoints add a constant to each change, and a rebuild is short.
	assetsPerChange = 4
)

// secret derives a value that only the holder of key can compute.
func secret(net *format.Network, key format.Key, purpose string, input []byte) format.Hash {
	seed := key.Seed()
	return net.Digest(purpose, func(c *codec.Coder) {
		c.Fixed(seed[:])
		c.Fixed(input)
	})
}

// changeCipher has a key of its own for each salt, so its nonce can be zero.
func changeCipher(net *format.Network, key format.Key, salt []byte) (aead cipher.AEAD, nonce []byte) {
	k := secret(net, key, "change key", salt)
	block, _ := aes.NewCipher(k[:]) // fails only for a bad key size
	aead, _ = cipher.NewGCM(block)
	return aead, make([]byte, aead.NonceSize())
}

// Record fills in t's Change, Checkpoint and SubRoot. On entry, t.Checkpoint is that of the
// transition before, t.Change holds the public part if there is one, and change.Balances holds
// all the balances after t. A checkpoint that is due is put off while it would make t.Change longer than room.
func Record(net *format.Network, key format.Key, t *format.Transition, before Balances, change Change, room int) {
	after := change.Balances
	var plain []byte
	if t.Checkpoint == 0 || (t.Number-t.Checkpoint)*assetsPerChange >= uint64(len(after)) {
		plain = codec.Encode(&change)
	}
	if t.Checkpoint == 0 || plain != nil && len(t.Change)+len(plain)+changeOverhead <= room {
		t.Checkpoint = t.Number
	} else {
		change.Balances = slices.DeleteFunc(slices.Clone(after), func(b Balance) bool {
			i, found := before.find(b.Asset)
			return found && before[i] == b
		})
		plain = codec.Encode(&change)
	}
	salt := make([]byte, changeSaltBytes)
	_, _ = rand.Read(salt) // documented never to fail
	aead, nonce := changeCipher(net, key, salt)
	t.Change = aead.Seal(append(t.Change, salt...), nonce, plain, nil)
	t.ChangeHash = format.ChangeHash(net, t.Change)
	t.SubRoot = Disclose(net, key, &t.Header, after).SubRoot(net)
}

// Apply replays the change of the transition with header h, in place.
func (b *Balances) Apply(net *format.Network, key format.Key, h *format.Header, change []byte) error {
	opened, err := OpenChange(net, key, h, change)
	if err != nil {
		return err
	}
	if h.Checkpoint == h.Number {
		*b = nil
	}
	for _, entry := range opened.Balances {
		b.set(entry)
	}
	return nil
}

// A Disclosure opens the sub-root of one transition. It shows the balances
// after that transition, and nothing about any other.
type Disclosure struct {
	Partition format.Address
	Number    uint64
	Salt      format.Hash
	Balances  Balances
}

// Disclose returns the opening of h's sub-root, given the balances after h.
func Disclose(net *format.Network, key format.Key, h *format.Header, balances Balances) *Disclosure {
	return &Disclosure{h.Partition, h.Number, secret(net, key, "sub-root salt", h.ChangeHash[:]), balances}
}

// Code implements codec.Value.
func (d *Disclosure) Code(c *codec.Coder) {
	d.Partition.Code(c)
	codec.Uint(c, &d.Number)
	d.Salt.Code(c)
	d.Balances.Code(c)
}

// SubRoot returns the commitment that d opens. An empty chain's is zero.
func (d *Disclosure) SubRoot(net *format.Network) format.Hash {
	if d.Number == 0 && len(d.Balances) == 0 {
		return format.Hash{}
	}
	return net.Digest("sub-root", d.Code)
}

// Verify checks offline that root is a published root of the account, and that d opens one of its leaves.
func (d *Disclosure) Verify(net *format.Network, account *format.Account, root *format.Root) error {
	if err := root.Verify(net, account); err != nil {
		return err
	}
	switch i := slices.IndexFunc(root.Leaves, func(l format.Leaf) bool { return l.Partition == d.Partition }); {
	case i < 0:
		return errors.New("the disclosed partition is not in the account")
	case root.Leaves[i].Number != d.Number:
		return fmt.Errorf("the disclosure is of transition %d, and the root holds transition %d", d.Number, root.Leaves[i].Number)
	case root.Leaves[i].SubRoot != d.SubRoot(net):
		return errors.New("the disclosed balances do not match the root")
	}
	return nil
}
