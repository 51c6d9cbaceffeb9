package front

import "noterelay.example/noterelay/internal/format"

const maxKeys = 64 // whose credentials a connection remembers

// A Caller is what the client on one connection has proved. One goroutine at a time may use it.
type Caller struct {
	Token     *format.Token  // whose signature is good; it may have expired, or been revoked
	Issuer    *format.Tenure // that the token lapses with
	Challenge format.Challenge
	Holder    format.Address // whose own key its hello or its pass has shown, or zero. Its credential needs no signature.
	Sealed    bool           // it came through this process's door

	keys map[format.Credential]bool
}

// Showed reports whether a credential is known to answer the challenge.
func (c *Caller) Showed(k *format.Credential) bool {
	return c.Holder != format.Address{} && *k == format.Credential{Address: c.Holder} || c.keys[*k]
}

// HoldsToken reports whether its token is a bearer's, or its hello has shown the key.
func (c *Caller) HoldsToken() bool { return !c.Token.Bound() || c.Holder == c.Token.Holder }

// Holds reports whether a credential answers the challenge.
func (c *Caller) Holds(net *format.Network, k *format.Credential) bool {
	if !c.Showed(k) && c.Challenge.Accepts(net, k) {
		c.Remember(k)
	}
	return c.Showed(k)
}

// Remember takes a credential that has been checked elsewhere.
func (c *Caller) Remember(k *format.Credential) {
	if c.keys == nil || len(c.keys) >= maxKeys && !c.Showed(k) {
		c.keys = map[format.Credential]bool{}
	}
	c.keys[*k] = true
}
