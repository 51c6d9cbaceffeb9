package oracle

import "noterelay.example/noterelay/internal/format"

// NoteSaved takes a client's word that a direct note is saved.
func (o *Oracle) NoteSaved(id format.NoteID) {
	if n := o.notes[id]; n == nil || !n.saved {
		Fail("false saved", "a client reports note %s as saved, and no node has", Short(id))
	}
}

// NoteRefused takes a client's word that a direct note will never take effect, and holds it to that from now on.
func (o *Oracle) NoteRefused(sent *format.Note) {
	n := o.note(sent)
	n.refused = true
	n.checkRefusal()
}

func (n *note) checkRefusal() {
	if n.refused && n.entries > 0 {
		Fail("false refusal", "a client reports note %s as refused, and it is stored", Short(n.ID))
	}
}

// An Order is one payment as an application sees it, however often and of whichever writer it asks.
type Order struct {
	Name     string
	SetAside bool // a writer has put its refusal beside a chain that had not begun

	refused bool
	note    format.NoteID // that pays it
	number  uint64        // of the committed transition that holds that note, or 0
}

// Paid says that an output pays an order, or that the transition refuses it.
type Paid struct {
	Order    *Order
	Note     format.NoteID
	Declined error // why it is refused, if it is
}

// Signed takes what a writer's new transition pays.
func (o *Oracle) Signed(hash format.Hash, paid []Paid) { o.pays[hash] = paid }

// Pays returns what Signed was told.
func (o *Oracle) Pays(hash format.Hash) []Paid { return o.pays[hash] }

func (o *Oracle) checkOrders(t *transition) {
	for _, paid := range o.pays[t.Hash(o.net)] {
		order := paid.Order
		if paid.Declined != nil {
			order.Refused()
			continue
		}
		if order.number != 0 {
			Fail("paid twice", "transitions %d and %d of %s pay %s", order.number, t.Number, Short(t.Partition), order.Name)
		}
		order.note, order.number = paid.Note, t.Number
		order.checkRefusal()
	}
}

// Saved takes a writer's word that this note, of this transition, pays the order.
func (order *Order) Saved(note format.NoteID, number uint64) {
	if number == 0 || order.number != number || order.note != note {
		Fail("false saved", "a writer reports %s as saved in transition %d, and it is in %d", order.Name, number, order.number)
	}
}

// Refused takes a writer's word that the order is not paid. It holds it to that from now on.
func (order *Order) Refused() {
	order.refused = true
	order.checkRefusal()
}

func (order *Order) checkRefusal() {
	if order.refused && order.number != 0 {
		Fail("false refusal", "a writer reports %s as refused, and transition %d pays it", order.Name, order.number)
	}
}
