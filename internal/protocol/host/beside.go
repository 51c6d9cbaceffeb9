package host

import "noterelay.example/noterelay/internal/format/codec"

// Beside is what the store knows of the files beside it that end tokens. The write counter
// does not cover those, so only this tells one that is missing or old from one that is whole.
type Beside struct {
	Revocations, Handovers uint32 // that they hold at least
	Doubted                bool   // they have lost some, and the peers have not made up for that yet
}

// Code implements codec.Value.
func (b *Beside) Code(c *codec.Coder) {
	codec.Uint(c, &b.Revocations)
	codec.Uint(c, &b.Handovers)
	c.Bool(&b.Doubted)
}

func besideKey() Key { return tableNode.Key(6) }

// Beside returns the record, which is zero in the store of an earlier release.
func (h *Host) Beside() (b Beside) {
	h.Disk.Load(besideKey(), &b)
	return b
}

// EditBeside changes the record, and calls saved once it is durable.
func (h *Host) EditBeside(edit func(*Beside), saved func()) {
	b := h.Beside()
	before := b
	edit(&b)
	if b != before {
		h.Disk.Save(besideKey(), &b)
	}
	h.AfterSync(saved)
}
