package partition

import (
	"sync"
)

// departures is what a writer has found out about desks that have left.
type departures struct {
	closed  sync.Map // their standings
	keyless sync.Map // the closed desks that named this one, and left it no key. Any goroutine may use it.
}
