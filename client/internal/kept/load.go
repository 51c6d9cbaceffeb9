package kept

import "noterelay.example/noterelay/internal/format/codec"

// A Load is what operators keep of one transition's notes.
type Load struct {
	Notes, Weight uint64
	Shared        uint64 // bytes of junk in the same runs
}

// Code implements codec.Value. An event codes shared by itself.
func (l *Load) Code(c *codec.Coder) {
	codec.Uint(c, &l.Notes)
	codec.Uint(c, &l.Weight)
}

func (l *Load) CodeShared(c *codec.Coder) { codec.Uint(c, &l.Shared) }

// Besides its notes, a transition that has some kept weighs what a takeover spends on reading it and on holding its balances.
const (
	TransitionWeight = 2 << 10
	BalanceWeight    = 64
)
