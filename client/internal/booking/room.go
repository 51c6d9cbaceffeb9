package booking

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/seal"
)

// usualOutput is about what an output takes on the wire besides its memo. The rules count the most that it may take.
const usualOutput = 512

// Bytes returns about how large the transition is so far.
func (d *Draft) Bytes() int {
	bytes := d.Change + d.Sealed + len(d.Event.Received)*len(format.NoteID{})
	if !d.Opaque {
		bytes -= len(d.Outputs) * (seal.SlipOverhead - usualOutput)
	}
	return bytes
}

// isFull reports whether further notes must wait for the next transition. The first never does.
func (d *Draft) isFull() bool { return len(d.Event.Received) > 0 && d.Bytes() >= d.Room }

// Portion is for a duty of many steps, which begins now. Its result reports whether that may take another.
// A duty leaves half of the Room to the notes, and gets a little even if they have filled it.
func (d *Draft) Portion() (hasRoom func() bool) {
	end := max(d.Room/2, d.Bytes()+d.Room/8)
	return func() bool { return d.Bytes() <= end }
}
