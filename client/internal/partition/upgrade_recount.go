package partition

import (
	"noterelay.example/noterelay/client/internal/booking"
	"noterelay.example/noterelay/client/internal/wallets"
	"noterelay.example/noterelay/internal/money"
)

// draftRecount follows a wallet's conversion. Its notes and payments wait until that is done.
func (w *Writer) draftRecount(d *booking.Draft) {
	m := &w.duties.conversion.moves
	if m.recounted || d.Opaque || !m.recounting && wallets.IsNothing(d.Balances) {
		return
	}
	m.recounting = wallets.MustRecount(d.Draft, w.Book.Register)
	if m.recounting {
		m.recounting = !d.Step(func() money.Verdict { return d.Recount(d.Number - 1) }).Done()
		d.Needed = d.Needed || !m.recounting
	}
	m.recounted, m.shares.due, m.shares.notBefore = !m.recounting, m.recounting, w.Core.Now.Add(errandEvery)
}
