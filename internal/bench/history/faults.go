package history

import "noterelay.example/noterelay/internal/format/codec"

// Never ends a Span that outlasted the run.
const Never = Time(1 << 62)

// A Span is a stretch of time. The zero Span is empty.
type Span struct{ From, To Time }

// Code implements codec.Value.
func (s *Span) Code(c *codec.Coder) {
	codec.Uint(c, &s.From)
	codec.Uint(c, &s.To)
}

// A Fault is something done to one operator. The checker works out from the
// faults when a majority was surely up, and when surely none was.
type Fault struct {
	Operator uint8
	// Impaired runs from before the fault was caused until the operator was seen voting again.
	Impaired Span
	// Down is when surely none of its nodes ran, or none could reach a peer or a
	// client. It is empty for a slow operator, or one that lost only some nodes.
	Down Span
}

// Code implements codec.Value.
func (f *Fault) Code(c *codec.Coder) {
	codec.Uint(c, &f.Operator)
	f.Impaired.Code(c)
	f.Down.Code(c)
}
