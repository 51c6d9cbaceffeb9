package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
)

const (
	fortune   = 1 << 40
	termOfUse = time.Minute // of one state folder
	oldIDs    = 200         // that each standby repeats at once
)

// A veteranRecord is what became of a desk whose chain grows long enough for standbys to start from an archive.
type veteranRecord struct {
	Saved     int // different ids
	Balance   uint64
	Takeovers []span
	Wrong     []string
}

// A veteran pays 1 under each id, which is the payment's index.
type veteran struct {
	*firm
	payee client.Address

	lock  sync.Mutex
	notes []tag // 0 until the id is known to be saved
	doubt []int
}

// serveAsVeteran has one desk pay fast, and lose its folder to a standby every minute.
func (r *run) serveAsVeteran(ctx, load context.Context, rate float64) error {
	payee := client.GenerateKey().Address()
	v := &veteran{firm: r.newFirm(ctx, 1, 0, payee), payee: payee}
	defer v.close()
	key := v.founders[0]
	w := v.fund(fortune, key)[0]
	for v.err == nil && load.Err() == nil {
		term, end := context.WithTimeout(load, termOfUse)
		var open sync.WaitGroup
		offer(term, rate, func(due int) {
			for range due {
				v.pay(w, v.newID(), &open)
			}
		})
		end()
		v.discard(w)
		open.Wait()
		start := now()
		w = v.open(key, client.WriterOptions{State: v.newFolder()})
		r.Veteran.Takeovers = append(r.Veteran.Takeovers, span{start, now()})
		v.repeatSome(w)
	}
	v.do("settle the veteran's payments", func() error {
		v.repeatSome(w)
		if len(v.doubt) > 0 {
			return fmt.Errorf("%d are in doubt", len(v.doubt))
		}
		state, err := v.client.Balance(ctx, key)
		r.Veteran.Balance = state.Balances.Of(asset).Lo
		return err
	})
	return v.err
}

func (v *veteran) newID() int {
	v.lock.Lock()
	defer v.lock.Unlock()
	v.notes = append(v.notes, 0)
	return len(v.notes) - 1
}

// repeatSome repeats saved payments of any age, and all that are in doubt. No other payment may be open.
func (v *veteran) repeatSome(w *client.Writer) {
	var ids []int
	for range min(oldIDs, len(v.notes)) {
		if id := rand.IntN(len(v.notes)); v.notes[id] != 0 {
			ids = append(ids, id)
		}
	}
	ids, v.doubt = append(ids, v.doubt...), nil
	var open sync.WaitGroup
	for _, id := range ids {
		v.pay(w, id, &open)
	}
	open.Wait()
}

func (v *veteran) pay(w *client.Writer, id int, open *sync.WaitGroup) {
	open.Add(1)
	w.PayAsync(strconv.Itoa(id), client.Payment{To: v.payee, Asset: asset, Amount: 1}, func(result client.Result) {
		defer open.Done()
		v.lock.Lock()
		defer v.lock.Unlock()
		switch known := v.notes[id]; {
		case result.Outcome == client.InDoubt:
			v.doubt = append(v.doubt, id)
		case known != 0 && (result.Outcome == client.Refused || tagOf(result.NoteID) != known):
			v.Veteran.Wrong = append(v.Veteran.Wrong, fmt.Sprintf("id %d was saved, and at %v gave another answer: %v", id, now(), result))
		case known == 0 && result.Outcome == client.Saved:
			v.notes[id] = tagOf(result.NoteID)
			v.Veteran.Saved++
		}
	})
}
