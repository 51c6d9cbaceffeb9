package wire

import (
	"math/bits"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// These messages are about the epochs that every Message carries.

// Outranked tells a replica that the sender knows of a later life of its operator.
type Outranked struct{}

// Code implements codec.Value.
func (*Outranked) Code(*codec.Coder) {}

// AskRecord asks the receiver to save the sender's epoch, and to say so.
type AskRecord struct {
	Spends format.Epoch // unless 0, the epoch of the stop whose mark the sender is spending
}

// Code implements codec.Value.
func (m *AskRecord) Code(c *codec.Coder) { codec.Uint(c, &m.Spends) }

// Record says that the epochs in its message are on the sender's disk, and how far that disk can be trusted.
type Record struct {
	Kind Kind
	Mark MarkState

	SpentByRival bool // another machine has begun to spend the asker's mark here
	Counted      bool // the sender is unproven, but its durable counter matched

	AskerVoted uint64  // the latest mark of a recovery that the asker's operator has voted under, on any disk
	Lineage    Lineage // the sender's
}

// A MarkState is how far a replica is with the mark of its clean stop. It is zero if there is no mark.
type MarkState struct {
	Referees  OperatorSet // that the mark names
	Recorders OperatorSet // that have recorded the replica's present epoch
}

// Code implements codec.Value.
func (m *Record) Code(c *codec.Coder) {
	codec.Uint(c, &m.Kind)
	codec.Uint(c, &m.Mark.Referees)
	codec.Uint(c, &m.Mark.Recorders)
	c.Bool(&m.SpentByRival)
	c.Bool(&m.Counted)
	codec.Uint(c, &m.AskerVoted)
	m.Lineage.Code(c)
}

// An OperatorSet has a bit for each operator.
type OperatorSet uint32

// AllOperators returns a network's whole set.
func AllOperators(net *format.Network) OperatorSet { return 1<<len(net.Operators) - 1 }

// With returns the set and one more.
func (s OperatorSet) With(operator uint8) OperatorSet { return s | 1<<operator }

// Without returns the set less one.
func (s OperatorSet) Without(operator uint8) OperatorSet { return s &^ (1 << operator) }

// Has reports whether an operator is in the set.
func (s OperatorSet) Has(operator uint8) bool { return s == s.With(operator) }

// Len counts the set.
func (s OperatorSet) Len() int { return bits.OnesCount32(uint32(s)) }

// All visits the set in order.
func (s OperatorSet) All(visit func(operator uint8) bool) {
	for operator := range uint8(format.MaxOperators) {
		if s.Has(operator) && !visit(operator) {
			return
		}
	}
}
