package transport

import (
	"encoding/binary"
	"errors"
)

const (
	// pieceCost is what a WebSocket frame or a TLS record costs to read, besides its bytes. Either can be empty.
	pieceCost = 256
	// StrangerCost is the most that a server reads for one small frame, from a dialer whom it can charge nothing.
	StrangerCost = 64 << 10
)

var errCostly = errors.New("too much has come that is no frame")

// A Meter charges a connection for all that is read from it, whether or not that adds up to frames.
// A cost is in bytes. Its methods run on the worker's goroutine.
type Meter interface {
	// Allows returns how much may be read now, given that the worker would read this much.
	Allows(cost int) int
	// Charge follows the reading. That may have left answers Unsent which no Handler wrote, such as pongs.
	Charge(cost int)
}

// SetMeter must come before a Worker serves the connection.
func (c *Conn) SetMeter(m Meter) { c.meter = m }

// recordEnds follows the TLS records of a stream. Package tls hides those that carry no data, such as updates of the key.
type recordEnds struct {
	head       [5]byte
	have, left int // of the head, and of the body
}

// count returns how many records begin in the stream's next bytes.
func (r *recordEnds) count(p []byte) (records int) {
	for {
		body := min(r.left, len(p))
		head := copy(r.head[r.have:], p[body:])
		r.left, r.have, p = r.left-body, r.have+head, p[body+head:]
		if r.have < len(r.head) {
			return records
		}
		r.left, r.have = int(binary.BigEndian.Uint16(r.head[3:])), 0
		records++
	}
}
