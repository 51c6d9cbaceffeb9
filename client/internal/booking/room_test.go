package booking

import (
	"testing"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/money"
)

func TestDutiesAndNotesShareADraftsRoom(t *testing.T) {
	const room, step = 64 << 10, 1 << 10
	d := &Draft{Draft: new(money.Draft), Terms: Terms{Room: room}, Event: new(api.Event)}
	duty := func() (steps int) {
		for hasRoom := d.Portion(); hasRoom(); steps++ {
			d.Change += step
		}
		return steps
	}
	first, notes := duty(), 0
	for ; !d.isFull(); notes++ {
		d.Change, d.Event.Received = d.Change+step, append(d.Event.Received, api.Incoming{})
	}
	if last := duty(); first < 30 || notes < 30 || last < 8 || d.Bytes() > room*5/4 {
		t.Errorf("a duty took %d steps, notes %d and a later duty %d, in %d bytes", first, notes, last, d.Bytes())
	}
}
