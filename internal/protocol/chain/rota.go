package chain

import (
	"time"

	"noterelay.example/noterelay/internal/protocol/host"
)

// rotaStep is how far apart a rota's timers are at least. Turns that are due within it are taken together.
const rotaStep = 5 * time.Millisecond

// A rota gives chains a turn at one fixed interval. They fall due in the order that they
// joined, so one timer serves any number of them, and a chain needs none of its own.
type rota struct {
	h     *host.Host
	every time.Duration
	take  func(*chain) (again bool)
	line  []turn
}

type turn struct {
	*chain
	due time.Duration
}

// join gives a chain turns until it wants no more.
func (r *rota) join(c *chain) {
	r.line = append(r.line, turn{c, r.h.Now + r.every})
	if len(r.line) == 1 {
		r.h.After(r.every, r.serve)
	}
}

func (r *rota) serve() {
	for len(r.line) > 0 && r.line[0].due <= r.h.Now {
		if c := r.line[0].chain; r.take(c) { // it stays in line meanwhile, so that a join sets no second timer
			r.line = append(r.line, turn{c, r.h.Now + r.every})
		}
		r.line[0], r.line = turn{}, r.line[1:]
	}
	if len(r.line) > 0 {
		r.h.After(max(r.line[0].due-r.h.Now, rotaStep), r.serve)
	}
}
