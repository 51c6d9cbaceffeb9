package wire

import "noterelay.example/noterelay/internal/format/codec"

// These messages are about the epochs that every Message carries.

// Outranked tells a replica that the sender knows of a later life of its operator.
type Outranked struct{}

// Code implements codec.Value.
func (*Outranked) Code(*codec.Coder) {}

// AskRecord asks the receiver to save the sender's epoch, and to say so.
type AskRecord struct{}

// Code implements codec.Value.
func (*AskRecord) Code(*codec.Coder) {}

// Record says that the epochs in its message are on the sender's disk, and how far that disk can be trusted.
type Record struct {
	Kind Kind
}

// Code implements codec.Value.
func (m *Record) Code(c *codec.Coder) { codec.Uint(c, &m.Kind) }
