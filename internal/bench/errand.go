package bench

import (
	"errors"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/figures"
	"noterelay.example/noterelay/internal/bench/history"
)

// toldBusy notes that a request of this key was turned away. The library tries again, so its caller rarely hears of it.
func (r *run) toldBusy(key client.Address) { r.lastBusy.Store(key, history.Now()) }

// errand begins to time what a wallet does, from when it was due. Pass the errand's error through end.
func (r *run) errand(into *history.Table[figures.Errand], wallet client.Address, due time.Time) (end func(error) error) {
	e := figures.Errand{Due: history.At(due), Began: history.Now(), End: history.Never}
	return func(err error) error {
		if err == nil {
			e.End = history.Now()
		}
		last, told := r.lastBusy.Load(wallet)
		e.Busy = told && last.(history.Time) >= e.Began || errors.Is(err, client.ErrBusy)
		into.Add(e)
		return err
	}
}
