package traps

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/sim/desk"
	"noterelay.example/noterelay/internal/sim/oracle"
)

func TestAWriterDoesNotCallAnOutageBusy(t *testing.T) {
	s, n := five(t)
	d, answers := s.desk(s.NewKey(), desk.Config{}, 0, 1, 2, 3, 4), 0
	s.paid(d, "first")
	each(crash, n...)
	s.Run(ages)
	const payments = 1000
	for i := range payments {
		d.Pay(&oracle.Order{Name: fmt.Sprint("order ", i)}, true, d.Key.Address(), func(r writer.Result) {
			answers++
			s.want(!errors.Is(r.Cause, pool.ErrBusy), "it is not called busy")
		})
		s.Run(3 * time.Millisecond)
	}
	s.Until("all are answered", func() bool { return answers == payments })
}
