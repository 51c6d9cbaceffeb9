package chain

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Foresee reads ahead what it takes to extend a chain that is not in memory: its record, and its last transition.
func Foresee(f *host.Foresight, name format.Address) {
	var start recordStart
	if f.Load(f.Key(host.TableChain, name), &start) && start.Committed > 0 {
		f.Touch(f.Key(host.TableTransition, name).Uint(start.Committed))
	}
}
