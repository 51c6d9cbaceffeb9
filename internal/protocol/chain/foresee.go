package chain

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
)

// Foresee reads ahead what it takes to extend a chain that is not in memory: its record, and its last transition, unless that is plain.
func Foresee(f *host.Foresight, name format.Address) {
	var s state
	if f.Load(f.Key(host.TableChain, name), &s) && s.committed() > 0 && !s.Plain {
		f.Touch(f.Key(host.TableTransition, name).Uint(s.committed()))
	}
}
