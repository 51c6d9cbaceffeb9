package link

import (
	"context"
	"time"

	"noterelay.example/noterelay/internal/clientcore/clock"
	"noterelay.example/noterelay/internal/format/wire"
)

var errNoTime = wire.Problemf(wire.NoMajority, "this operator has not heard a majority of the operators since it started")

func (p *Pool) hearTime(replies wire.Replies) {
	for _, reply := range replies {
		if told := wire.TimeIn(reply.Body); told != 0 {
			p.clock.Hear(told, clock.Present())
		}
	}
}

// Time returns the network's time, and whether that is sure. It is once any call has been served, unless the machine has slept since.
func (p *Pool) Time() (now time.Time, sure bool) { return p.clock.Now(clock.Present()) }

// AskTime has a node tell the time, and again if the machine sleeps meanwhile.
func (p *Pool) AskTime(ctx context.Context) error {
	for {
		asked := clock.Present()
		pong, _, err := Do(ctx, p, Call{Body: &wire.Ping{}}, func(pong *wire.Pong) error {
			if pong.Time == 0 {
				return errNoTime
			}
			return nil
		})
		if err != nil {
			return err
		}
		p.clock.HearAnswer(pong.Time, asked, clock.Present())
		if _, sure := p.Time(); sure {
			return nil
		}
	}
}
