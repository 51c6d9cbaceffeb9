package front

import (
	"sync"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/door"
)

// mostVerified is how many digests make one generation.
const mostVerified = 1 << 17

// verified is the digests of what has lately had a good signature. It holds no pointers, so the collector skips it.
type verified struct {
	mu         sync.Mutex
	young, old map[format.Hash]struct{}
}

// once calls check, unless that has lately passed for this digest.
func (v *verified) once(digest format.Hash, check func() error) error {
	v.mu.Lock()
	_, young := v.young[digest]
	_, old := v.old[digest]
	v.mu.Unlock()
	if young {
		return nil
	}
	if !old {
		if err := check(); err != nil {
			return err
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.young == nil || len(v.young) >= mostVerified {
		v.young, v.old = map[format.Hash]struct{}{}, v.young
	}
	v.young[digest] = struct{}{}
	return nil
}

// Verify checks a token's signature once, however often its clients connect, and a delegation's once for all its
// tokens. It returns the tenure that the token lapses with.
func (f *Front) Verify(token *format.Token) (*format.Tenure, error) {
	net, seat := f.network, int(token.Operator)
	if seat >= len(net.Operators) {
		return nil, token.Verify(net)
	}
	for {
		// Each digest names the tenure. If the seat changes hands meanwhile, either key may have signed,
		// but no later look asks for that digest.
		issuer := net.Tenure(seat)
		err := f.verified.once(door.TokenDigest(net, token, issuer), func() error {
			return token.VerifyWith(net, func(d *format.Delegation) error {
				return f.verified.once(delegationDigest(net, d, issuer), func() error { return d.Verify(net) })
			})
		})
		if err != nil {
			return nil, err
		}
		if net.Tenure(seat) == issuer {
			return issuer, nil
		}
	}
}

func delegationDigest(net *format.Network, d *format.Delegation, issuer *format.Tenure) format.Hash {
	return net.Digest("verified delegation", func(c *codec.Coder) {
		d.Code(c)
		codec.Uint(c, &issuer.Since)
	})
}
