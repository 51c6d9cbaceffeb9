package door

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

// A door that has more visitors than time turns some away before the key exchange, which is most of a visit's cost.
// A pass's secret proves that answer, so the wallet's requests are declined, and not left in doubt.

const (
	proofBytes = 16
	busyLabel  = "noterelay/1/visit busy"
)

var (
	// ErrBusy ends a visit that the door has no time for. By itself it proves nothing.
	ErrBusy = errors.New("the node has more visitors than it can serve just now")
	// ErrDeclined is an ErrBusy which proves that no copy of the visit was let in, or ever will be.
	ErrDeclined = fmt.Errorf("%w", ErrBusy)
)

// AppendBusy appends the answer that turns away the visit which begins with data.
func (d *Door) AppendBusy(out, data []byte, now Time) []byte {
	return append(append(out, kindBusy), d.decline(data, now)...)
}

// decline records a knock as if it had been let in, and returns the proof of that. It returns zeros if it cannot.
func (d *Door) decline(data []byte, now Time) (proof []byte) {
	none := make([]byte, proofBytes)
	if len(data) < knockBytes || data[0] != kindVisit {
		return none
	}
	sealed, _, _ := cut(data[knockBytes:], maxPassBytes) // a bad one is empty
	k, found := d.find(ID(data[1:]))
	if !found {
		return none
	}
	pass, date := k.read(sealed, now), Time(binary.BigEndian.Uint64(data[1+len(ID{}):]))
	if pass == nil || !d.admit([32]byte(data[datedBytes:]), date, now) {
		return none
	}
	return busyProof(pass.secret[:], data[:knockBytes])
}

func busyProof(secret, knock []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(busyLabel))
	mac.Write(knock)
	return mac.Sum(nil)[:proofBytes]
}

// readBusy returns what such an answer means, or nil until all of it has come.
func (g *Guest) readBusy(data []byte) error {
	switch {
	case len(data) <= proofBytes:
		return nil
	case len(g.secret) > 0 && hmac.Equal(data[1:1+proofBytes], busyProof(g.secret, g.head[:])):
		return ErrDeclined
	}
	return ErrBusy
}
