package lane

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Nearly all of an old shard's lanes are drained: every run is consumed and deleted. The page of such a lane
// would give only its length. So a feed says which they are, and a replica that catches up asks for none of them.

// Drained returns a bit for each of these lanes, which is set if this replica holds no run of it.
func (l *Lanes) Drained(s *host.Replica, lengths []format.Position) []byte {
	if len(lengths) == 0 {
		return nil
	}
	bits := make([]byte, (len(lengths)+7)/8)
	for i, p := range lengths {
		if l.boxes.Drained(s.ID, p.Lane) {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return bits
}

// SkipDrained takes a peer's lengths for the lanes that it has called Drained, as their empty pages would.
func (l *Lanes) SkipDrained(s *host.Replica, lengths []format.Position, bits []byte) {
	sl := l.of(s)
	sl.repairs++
	var unknown []format.Position
	for i, p := range lengths[:min(len(lengths), 8*len(bits))] {
		if bits[i/8]>>(i%8)&1 == 0 {
			continue
		}
		_, lives := sl.find(p.Lane)
		switch length, isDead := sl.length(p.Lane); {
		case length >= p.Seq:
		case lives || isDead:
			ln := sl.lane(p.Lane)
			l.grow(ln, p.Seq)
			l.addEarly(ln)
		default:
			unknown = append(unknown, p)
		}
	}
	if len(unknown) > 0 {
		l.addDead(sl, unknown)
	}
}
