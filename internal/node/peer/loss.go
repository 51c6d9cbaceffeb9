package peer

import (
	"time"

	"noterelay.example/noterelay/internal/transport"
)

const (
	countPacketsEvery = 50 * time.Millisecond
	mostLostOneIn     = 200 // on a link that loses more, a new beginning can cost more than the stop that it saves
)

// A tally is what a connection has told of its packets.
type tally struct {
	transport.Packets
	at time.Time
}

// countPackets tells the node how a link to another operator fares.
func (w *writer) countPackets() {
	p, now := w.peers, w.worker.Now
	if w.to.Operator == p.cfg.Self.Operator || now.Sub(w.tally.at) < countPacketsEvery {
		return
	}
	all := w.conn.Packets()
	p.Losses.Add(now, w.to.Operator, int(all.Sent-w.tally.Sent), int(int32(all.Lost-w.tally.Lost)))
	w.tally = tally{all, now}
	if now.Sub(w.repaced.at) >= transport.RepaceEvery {
		if lost := int32(all.Lost - w.repaced.Lost); lost <= int32((all.Sent-w.repaced.Sent)/mostLostOneIn) {
			w.conn.Repace()
		}
		w.repaced = w.tally
	}
}
