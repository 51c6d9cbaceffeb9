package chain

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/protocol/host"
)

const (
	restingRoom  = 80 << 20
	restingBytes = 1280 // of memory for a record, most of it its certificate
)

// resting holds the records of the wallets that were here last, just as the disk has them. Reading one from
// the tables takes about as long as all else that the loop does for a write. A chain that is loaded has none here.
// They stay encoded, since decoded ones would double the garbage collector's work.
type resting = simplelru.LRU[format.Address, []byte]

func newResting(h *host.Host, hints atHand) *resting {
	onLeave := func(name format.Address, _ []byte) { hints.remove(name) }
	records, _ := simplelru.NewLRU(h.Scale(restingRoom/restingBytes), onLeave) // fails only for a size below 1
	return records
}

// rest takes a chain out of memory, but for its record, which must be saved.
func (c *chain) rest() {
	c.raiseTop(c.name, &c.state)
	c.forget()
	if c.Plain {
		c.keepRecord(c.name, codec.Encode(&c.state))
	}
}

// keepRecord makes a record the last to leave memory. Its chain must not be loaded.
func (cs *Chains) keepRecord(name format.Address, record []byte) {
	cs.resting.Add(name, record)
	cs.atHand.add(name)
}
