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

func TestAWriterWithASlowDiskStillRefusesInAnOutage(t *testing.T) {
	s, n := five(t)
	d := s.desk(s.NewKey(), desk.Config{}, 0)
	s.paid(d, "first")
	each(crash, n[2:]...)
	s.Run(ages)
	var result *writer.Result
	usual := s.Weather.Fsync
	s.Weather.Fsync.Least = d.Timeout + pool.Grace
	d.Pay(&oracle.Order{Name: "rent"}, false, d.Key.Address(), func(r writer.Result) { result = &r })
	s.Until("it is signed", func() bool { return len(d.Core.Pipeline()) > 0 })
	s.Weather.Fsync = usual
	s.Until("an answer", func() bool { return result != nil })
	s.want(result.Outcome == writer.Refused, "it is refused")
}
