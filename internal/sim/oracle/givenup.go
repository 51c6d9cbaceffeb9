package oracle

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// GiveUp takes the administrators' word that a chain's transitions after head are lost, and so are some notes.
func (o *Oracle) GiveUp(name format.Address, head uint64, notes ...format.NoteID) {
	c := o.chain(name)
	c.log = c.log[:head]
	for _, id := range notes {
		o.notes[id].givenUp = true
	}
	o.saved = slices.DeleteFunc(o.saved, func(n *note) bool { return n.givenUp })
}

// ForgetLives is for a network whose disks have all been restored, so that nobody can know of its later epochs.
func (o *Oracle) ForgetLives() {
	for operator := range o.replicas {
		clear(o.voted[operator])
		clear(o.lost[operator])
		for _, r := range o.replicas[operator] {
			r.stops = nil
		}
	}
}
