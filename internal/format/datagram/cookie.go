package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"time"
)

// cookieTurn is the least time for which a cookie can open a visit, and half of the most.
const cookieTurn = 16 * time.Second

// A Cookie shows that a wallet receives what is sent to its address. So a node keeps nothing until it comes back.
type Cookie [8]byte

// An Address is where a datagram came from.
type Address struct {
	IP   [16]byte
	Port uint16
}

// Cookies makes and checks one node's. Any goroutine may use it.
type Cookies struct{ key cipher.Block }

// NewCookies draws a key.
func NewCookies() Cookies {
	var key [16]byte
	_, _ = rand.Read(key[:])          // documented never to fail
	block, _ := aes.NewCipher(key[:]) // fails only for another size of key
	return Cookies{block}
}

// For returns the cookie of a visit at an address. It is a CBC-MAC, which is sound for messages of one length.
func (c Cookies) For(id ID, at Address, now time.Duration) Cookie {
	var sum [aes.BlockSize]byte
	copy(sum[:], id[:])
	binary.BigEndian.PutUint16(sum[8:], at.Port)
	binary.BigEndian.PutUint32(sum[10:], uint32(now/cookieTurn))
	c.key.Encrypt(sum[:], sum[:])
	subtle.XORBytes(sum[:], sum[:], at.IP[:])
	c.key.Encrypt(sum[:], sum[:])
	return Cookie(sum[:])
}

// Prove reports whether a datagram has a recent cookie for the address that it came from.
func (c Cookies) Prove(p *Packet, from Address, now time.Duration) bool {
	fits := func(made time.Duration) bool {
		want := c.For(p.ID, from, made)
		return subtle.ConstantTimeCompare(want[:], p.Cookie[:]) == 1
	}
	return fits(now) || fits(now-cookieTurn)
}
