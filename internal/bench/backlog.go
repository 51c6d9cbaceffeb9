package bench

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/bench/history"
	"noterelay.example/noterelay/internal/bench/workload"
)

const backlogBatch = 256 // notes in one request

func (r *run) backlogOf(desk int) (notes int) {
	for _, b := range r.Backlog {
		if b.Desk == desk {
			notes += b.Notes
		}
	}
	return notes
}

func (r *run) sendBacklogs(ctx context.Context) error {
	defer func() { r.prepared.Store(time.Now().UnixMilli() + 1) }()
	r.stopDesks(ctx, func(d *desk) bool { return r.backlogOf(d.number) > 0 })
	return r.eachDesk(ctx, func(ctx context.Context, d *desk) error {
		total := r.backlogOf(d.number)
		if total == 0 {
			return nil
		}
		r.options.Log("Sending a backlog of %d notes to desk %d", total, d.number)
		return r.sendBacklog(ctx, total, func(m maker, _, bytes int) client.Payment {
			return m.payment(workload.WalletToDesk, workload.Note{To: d.number, Bytes: bytes})
		})
	})
}

// sendWalletBacklog sends this process's wallets their share. The notes carry no money, so they leave the shoppers' as it is.
func (r *run) sendWalletBacklog(ctx context.Context) error {
	if r.WalletBacklog == nil {
		return nil
	}
	wallets := r.ownBelow(r.Wallets)
	total := r.WalletBacklog.Notes/r.Wallets*wallets + r.ownBelow(r.WalletBacklog.Notes%r.Wallets)
	r.options.Log("Sending a backlog of %d notes to %d wallets", total, wallets)
	return r.sendBacklog(ctx, total, func(m maker, i, bytes int) client.Payment {
		p := m.payment(workload.DeskToWallet, workload.Note{To: r.own(i % wallets), Bytes: bytes})
		p.Asset, p.Amount = "", 0
		return p
	})
}

// sendBacklog sends the direct notes with the numbers 0 to total-1, as fast as they are taken.
func (r *run) sendBacklog(ctx context.Context, total int, content func(m maker, number, bytes int) client.Payment) error {
	var taken atomic.Int64
	return each(ctx, 4*runtime.GOMAXPROCS(0), func(ctx context.Context, worker int) error {
		m, source := r.newMaker(), r.Source(uint64(backlogStream+worker))
		for {
			first := int(taken.Add(backlogBatch)) - backlogBatch
			count := min(backlogBatch, total-first)
			if count <= 0 {
				return nil
			}
			from, notes, rows := r.walletKey(source.Wallet()), make([]client.Note, count), make([]history.Note, count)
			for i := range count {
				notes[i], rows[i] = r.programs.direct(from, content(m, first+i, source.Bytes()), time.Now())
			}
			if err := r.sendAll(ctx, worker, notes, rows); err != nil {
				return fmt.Errorf("send a backlog: %w", err)
			}
		}
	})
}
