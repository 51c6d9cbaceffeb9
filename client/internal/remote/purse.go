package remote

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
)

// Treasuries returns the trusted ones that have tellers, in the order of the network file.
func (c *Conn) Treasuries() []format.Hash {
	return slices.DeleteFunc(slices.Clone(c.Net.Trusted), func(id format.Hash) bool { return len(c.Net.Tellers[id]) == 0 })
}
