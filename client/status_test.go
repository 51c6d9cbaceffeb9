package client_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// statusPastSilentSeeds asks operators that each list a machine that is off and a frozen node, beside one that gives this answer.
func statusPastSilentSeeds(t *testing.T, answer codec.Value, check func(client.OperatorStatus)) {
	synctest.Test(t, func(t *testing.T) {
		s := newPipedStage(t)
		s.play(func(_ int, body codec.Value) codec.Value {
			if _, ping := body.(*wire.Ping); ping {
				return &wire.Pong{}
			}
			return answer
		})
		for i := range s.network.Operators {
			s.network.Operators[i].Seeds = []string{"off:1", "running:1", "frozen:1"}
		}
		c := s.stage.connect(client.Options{Dial: func(ctx context.Context, operator int, address string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			switch address {
			case "off:1":
				<-ctx.Done()
				return nil, ctx.Err()
			case "running:1":
				s.pipes[operator].conns <- theirs
			}
			return ours, nil
		}})
		for range 10 {
			for _, operator := range c.Status(t.Context()).Operators {
				check(operator)
			}
		}
	})
}

func TestASilentSeedDoesNotHideItsOperator(t *testing.T) {
	statusPastSilentSeeds(t, &wire.Health{Shards: 1}, func(o client.OperatorStatus) {
		if !o.Voting {
			t.Errorf("operator %d does not vote: %v", o.Operator, o.Err)
		}
	})
}

func TestASilentSeedDoesNotHideItsOperatorsRefusal(t *testing.T) {
	statusPastSilentSeeds(t, wire.Problemf(wire.Denied, "the token has ended"), func(o client.OperatorStatus) {
		if _, declined := errors.AsType[*client.Problem](o.Err); !declined {
			t.Errorf("operator %d: %v", o.Operator, o.Err)
		}
	})
}
