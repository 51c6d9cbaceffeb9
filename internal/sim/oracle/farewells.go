package oracle

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// checkFarewell holds an amendment that has just committed to it that the desk has moved no money since the head that it names.
func (o *Oracle) checkFarewell(m *format.Amendment) {
	if m.Farewell == nil {
		return
	}
	named := &m.Farewell.Stretch.Headers[0]
	if t := o.Committed(named.Partition, named.Number); t == nil || t.Hash(o.net) != named.Hash(o.net) || !slices.Contains(m.Leavers(), named.Partition) {
		Fail("wrong farewell", "amendment %d names transition %d of %s", m.Roster.Version, named.Number, Short(named.Partition))
	}
	o.chains[named.Partition].saidFarewell = true
	for number := named.Number + 1; number <= o.Head(named.Partition); number++ {
		o.checkStill(o.Committed(named.Partition, number))
	}
}

// checkStill fails if a desk that was removed with a farewell has committed a later transition that moves money.
func (o *Oracle) checkStill(t *format.Transition) {
	if o.chains[t.Partition].saidFarewell && !t.Still(o.net) {
		Fail("removed with money", "transition %d of %s consumes or pays after its farewell", t.Number, Short(t.Partition))
	}
}
