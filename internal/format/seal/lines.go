package seal

import (
	"sync"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A line is one HPKE context from a sender to a recipient, which lasts for ever. The sender derives it from a secret, and
// each message carries its enc. So either side finds it again from its key alone, and remembering it only saves work.
// It keeps no count: each message has a key of its own, exported for its salt. It proves nothing, so all that it carries is signed.
type line struct {
	enc  [encBytes]byte
	keys exporter
}

const saltBytes = 16

// deriveLine makes the exchange.
func deriveLine(net *format.Network, from secret, to format.Address) (line, error) {
	recipient, err := exchangeKey(to)
	if err != nil {
		return line{}, err
	}
	info := lineInfo(net, to)
	enc, x, ok := send(net.Digest("line secret", func(c *codec.Coder) {
		c.Fixed(from[:])
		to.Code(c)
	}), recipient, info[:])
	if !ok {
		return line{}, ErrBadAddress
	}
	return line{enc, x.exporter()}, nil
}

func lineInfo(net *format.Network, to format.Address) format.Hash { return net.Digest("line", to.Code) }

// A Sealer seals one key's slips and enclosures, and remembers its lines. It is safe for concurrent use.
type Sealer struct {
	net   *format.Network
	key   format.Key
	lines recent[lineName, line]
	first *Sealer // of a recovered wallet's first key, which has its enclosures
}

// A key has two lines to each recipient. An heir can read that of its outputs, and operators see whose it is.
type lineName struct {
	to      format.Address
	outputs bool
}

// NewSealer returns key's sealer.
func NewSealer(net *format.Network, key format.Key) *Sealer {
	s := &Sealer{net: net, key: key}
	if key.IsRecoveredWallet() {
		s.first = NewSealer(net, key.First())
	}
	return s
}

func (s *Sealer) line(name lineName) (line, error) {
	if l, known := s.lines.get(name); known {
		return l, nil
	}
	from := s.key.Seed()
	if name.outputs {
		from = DeskOutputKey(s.net, s.key)
	}
	l, err := deriveLine(s.net, from, name.to)
	if err == nil {
		s.lines.put(name, l)
	}
	return l, err
}

// line is the recipient's side of the exchange.
func (o *Opener) line(enc [encBytes]byte) (_ exporter, ok bool) {
	if keys, known := o.lines.get(enc); known {
		return keys, true
	}
	info := lineInfo(o.net, o.self)
	x, ok := receive(o.key(), enc, info[:])
	keys := x.exporter()
	if ok {
		o.lines.put(enc, keys)
	}
	return keys, ok
}

// maxRecent is a teller's share of two million wallets. Twice as many lines take about 100 MB.
const maxRecent = 1 << 18

// A recent remembers at least the last maxRecent keys that were used, and at most twice as many. The zero value is empty.
// Unlike a linked list it has no pointers, which the collector would have to follow. A wallet has only a few, and so makes no map.
type recent[K comparable, V any] struct {
	mu         sync.Mutex
	latest     []entry[K, V] // at most maxSaved, from the last one used
	young, old map[K]V       // those that have left latest
	added      bool
}

type entry[K comparable, V any] struct {
	key   K
	value V
}

func (r *recent[K, V]) get(key K) (value V, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := r.place(key); i >= 0 {
		value = r.latest[i].value
		r.bringForward(i, key, value)
		return value, true
	}
	value, found = r.young[key]
	if !found {
		value, found = r.old[key]
	}
	if found {
		r.bringForward(-1, key, value)
	}
	return value, found
}

func (r *recent[K, V]) put(key K, value V) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.added = true
	r.bringForward(r.place(key), key, value)
}

func (r *recent[K, V]) place(key K) int {
	for i := range r.latest {
		if r.latest[i].key == key {
			return i
		}
	}
	return -1
}

// bringForward makes an entry the first of the latest. It comes from a place among those, or from -1.
func (r *recent[K, V]) bringForward(from int, key K, value V) {
	switch {
	case from >= 0:
	case len(r.latest) < maxSaved:
		from, r.latest = len(r.latest), append(r.latest, entry[K, V]{})
	default:
		from = maxSaved - 1
		r.renew(r.latest[from].key, r.latest[from].value)
	}
	copy(r.latest[1:], r.latest[:from])
	r.latest[0] = entry[K, V]{key, value}
}

func (r *recent[K, V]) renew(key K, value V) {
	if len(r.young) >= maxRecent {
		r.young, r.old = nil, r.young
	}
	if r.young == nil {
		r.young = map[K]V{}
	}
	r.young[key] = value
}
