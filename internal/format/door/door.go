// Package door is the sealed visit, which carries a wallet's frames in place of TLS. The wallet's knock holds
// its requests already, sealed with HPKE to a key that lives only in one process's memory.
//
// Anyone can record that packet and send it again, so a [Door] lets each visit in at most once. A [Host] is its end
// of one visit, and a [Guest] the wallet's. They know no sockets and read no clocks. docs/internals/visits.md has the bytes.
package door

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"noterelay.example/noterelay/internal/format/seal"
)

const (
	// RotateEvery is how long a door gives out one key.
	RotateEvery = time.Hour
	// KeyLife is how long it keeps a key, and so the longest that a card or a pass lasts.
	KeyLife = 24 * time.Hour
)

// A Time is the milliseconds of one door's clock, which never runs backwards and means nothing elsewhere.
type Time uint64

// TimeAfter returns the time of a door that has stood for this long.
func TimeAfter(d time.Duration) Time { return Time(d.Milliseconds()) }

// A Door is one process's keys, and its memory of the visits that it has let in. Neither may be stored
// or shared, since two doors with one key would both take a visit. Any goroutine may use it.
type Door struct {
	mu       sync.Mutex
	keys     []*key // oldest first
	register register
}

// A key is one hour's.
type key struct {
	private seal.StreamKey
	id      ID
	passes  cipher.AEAD
	made    Time
	card    *Card // nil until it is shown
}

// An ID names a door's key. It is the first bytes of the public half.
type ID [8]byte

func idOf(public [32]byte) ID { return ID(public[:]) }

func newKey(now Time) *key {
	var private [32]byte
	var forPasses [16]byte
	_, _ = rand.Read(private[:]) // documented never to fail
	_, _ = rand.Read(forPasses[:])
	return keyOf(private, forPasses, now)
}

func keyOf(private [32]byte, forPasses [16]byte, now Time) *key {
	block, _ := aes.NewCipher(forPasses[:]) // fails only for another size of key
	k := &key{private: seal.NewStreamKey(private), made: now}
	k.passes, _ = cipher.NewGCMWithRandomNonce(block) // or another cipher
	k.id = idOf(k.private.Public())
	return k
}

// Tend erases the keys that have had their day, and makes the next when that is due.
// It returns a public key that waits for its card, if one does. Call it at least every minute.
func (d *Door) Tend(now Time) (public [32]byte, waits bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.keys) > 0 && now >= d.keys[0].made+TimeAfter(KeyLife) {
		d.keys[0].private = seal.StreamKey{}
		d.keys = slices.Delete(d.keys, 0, 1)
	}
	if len(d.keys) == 0 || now >= d.keys[len(d.keys)-1].made+TimeAfter(RotateEvery) {
		d.keys = append(d.keys, newKey(now))
	}
	newest := d.keys[len(d.keys)-1]
	return newest.private.Public(), newest.card == nil
}

// Show has the door give out a card, if that is for a key which waits for one.
func (d *Door) Show(card Card) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, k := range d.keys {
		if k.card == nil && k.private.Public() == card.Key {
			k.card = &card
		}
	}
}

// shown returns the newest key that has a card, or nil.
func (d *Door) shown() *key {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, k := range slices.Backward(d.keys) {
		if k.card != nil {
			return k
		}
	}
	return nil
}

// find returns a copy of a key, which Tend cannot erase while it is in use.
func (d *Door) find(id ID) (_ key, found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, k := range slices.Backward(d.keys) {
		if k.id == id {
			return *k, true
		}
	}
	return key{}, false
}

func (d *Door) admit(enc [32]byte, date, now Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.register.admit(enc, date, now)
}
