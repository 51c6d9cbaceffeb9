package workload

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// Limits of a workload, which keep a slip of the finger from exhausting the machine.
const (
	maxSeconds = 7 * 24 * 3600
	maxRate    = 1e8
	maxPayload = 256 << 10
	maxWallets = 100_000_000
	maxAmount  = 1 << 32
	maxAge     = 100 * 365 * 24 * 3600
)

// problems collects all that is wrong with a workload.
type problems []error

func (p *problems) unless(ok bool, message string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(message, args...))
	}
}

func within[T ~int | ~uint64 | ~float64](p *problems, key string, value, low, high T) {
	plain := func(v T) string { return strconv.FormatFloat(float64(v), 'f', -1, 64) }
	p.unless(value >= low && value <= high, "%s is %s, but must be from %s to %s", key, plain(value), plain(low), plain(high))
}

func (w *Workload) check() error {
	p := new(problems)
	p.unless(w.Name != "", "name is missing")
	within(p, "duration_s", w.Duration, 0.001, maxSeconds)
	within(p, "operators", w.Operators, 1, format.MaxOperators)
	within(p, "nodes_per_operator", w.NodesPerOperator, 1, 200)
	within(p, "tellers", w.Tellers, 1, format.MaxTellers)
	within(p, "desks", w.Desks, 1, format.MaxPartitions)
	within(p, "wallets", w.Wallets, 1, maxWallets)
	if len(*p) > 0 {
		return errors.Join(*p...)
	}
	w.checkRate(p)
	w.checkNotes(p)
	w.checkWallets(p)
	w.checkMoney(p)
	w.checkPast(p)
	w.checkRTT(p)
	for i, e := range w.Events {
		w.checkEvent(p, fmt.Sprintf("events[%d].", i), e)
	}
	if w.Soak != nil {
		within(p, "soak.mean_gap_s", w.Soak.MeanGap, 0.1, maxSeconds)
	}
	return errors.Join(*p...)
}

func (w *Workload) checkRate(p *problems) {
	within(p, "in_flight", w.InFlight, 0, 1<<24)
	p.unless(w.InFlight == 0 || len(w.Rate) == 0, "rate and in_flight exclude each other")
	p.unless(w.InFlight != 0 || len(w.Rate) != 0, "rate needs a step")
	p.unless(w.InFlight <= 0 || w.InFlight >= max(w.NotesPerRequest, w.DeskNotesPerRequest), "in_flight is less than one request")
	for i, s := range w.Rate {
		key := fmt.Sprintf("rate[%d].", i)
		within(p, key+"at_s", s.At, 0, maxSeconds)
		within(p, key+"notes_per_s", s.NotesPerS, 0, maxRate)
		within(p, key+"hot_desk", s.HotDesk, 0, w.Desks-1)
		p.unless(i == 0 || s.At > w.Rate[i-1].At, "%sat_s must be later than the step before", key)
	}
}

func (w *Workload) checkNotes(p *problems) {
	m := w.Mix
	p.unless(min(m.WalletToDesk, m.DeskToWallet, m.DeskToDesk, m.WalletPays, m.WalletTakes) >= 0 && m.WalletToDesk+m.DeskToWallet+m.DeskToDesk+m.Spending() > 0,
		"mix needs a share above 0, and none below")
	p.unless(m.DeskToDesk == 0 || w.Desks > 1, "mix.desk_to_desk needs two desks")
	p.unless(m.WalletPays == 0 || w.Shoppers > 0 && !w.Opaque, "mix.wallet_pays needs shoppers, and sealed notes")
	p.unless(m.WalletPays == 0 || w.ReconnectsPerS == 0 || w.Visits != nil, "mix.wallet_pays excludes reconnects_per_s, since shoppers keep their connections")
	p.unless(m.WalletTakes == 0 || w.Shoppers > w.Unbacked() && !w.Opaque, "mix.wallet_takes needs backed shoppers, and sealed notes")
	p.unless(m.WalletTakes == 0 || w.ReconnectsPerS == 0 || w.Visits != nil, "mix.wallet_takes excludes reconnects_per_s, since shoppers keep their connections")
	p.unless(m.WalletTakes == 0 || w.History == nil, "mix.wallet_takes excludes history, in which the offers would expire")
	p.unless(m.WalletTakes == 0 || w.Money == nil || w.Money.Price >= LeastTake, "mix.wallet_takes needs a money.price of %d or more", LeastTake)
	within(p, "shoppers", w.Shoppers, 0, maxWallets)
	within(p, "unbacked_share", w.UnbackedShare, 0, 1)
	within(p, "desk_zipf", w.DeskZipf, 0, 10)
	within(p, "wallet_zipf", w.WalletZipf, 0, 10)
	least := 0
	if w.Opaque {
		least = 8 // fewer random bytes would make two notes one
	}
	for i, size := range w.Payloads {
		within(p, fmt.Sprintf("payload_bytes[%d].bytes", i), size.Bytes, least, maxPayload)
		within(p, fmt.Sprintf("payload_bytes[%d].weight", i), size.Weight, 0, 1e12)
	}
	p.unless(slices.ContainsFunc(w.Payloads, func(s Payload) bool { return s.Weight > 0 }), "payload_bytes needs a weight above 0")
	within(p, "notes_per_request", w.NotesPerRequest, 1, wire.MaxSendNotes)
	within(p, "desk_notes_per_request", w.DeskNotesPerRequest, 1, format.MaxOutputs)
	within(p, "max_notes_per_transition", w.MaxNotesPerTransition, 0, 1<<30)
}

func (w *Workload) checkWallets(p *problems) {
	within(p, "connections", w.Connections, 1, 1_000_000)
	within(p, "stalled_readers", w.StalledReaders, 0, 100_000)
	within(p, "reconnects_per_s", w.ReconnectsPerS, 0, maxRate)
	within(p, "polls_per_s", w.PollsPerS, 0, maxRate)
	within(p, "wallet_collect_share", w.WalletCollectShare, 0, 1)
	within(p, "wallet_collect_at_s", w.WalletCollectAt, 0, maxSeconds)
	within(p, "wallets_online", w.WalletsOnline, 1, 1_000_000)
	within(p, "duplicate_share", w.DuplicateShare, 0, 1)
	within(p, "late_duplicates.share", w.LateDuplicates.Share, 0, 1)
	within(p, "late_duplicates.after_s", w.LateDuplicates.After, 0, maxSeconds)
	if w.Visits != nil {
		within(p, "visits.key_only_share", w.Visits.KeyOnlyShare, 0, 1)
		within(p, "visits.drop_share", w.Visits.DropShare, 0, 1)
	}
	if w.Retry != nil {
		within(p, "retry.after_ms", w.Retry.AfterMS, 0.1, 1000*maxSeconds)
		within(p, "retry.attempts", w.Retry.Attempts, 1, 1000)
	}
}

func (w *Workload) checkMoney(p *problems) {
	m := w.Money
	if m == nil {
		return
	}
	p.unless(!w.Opaque, "money needs sealed notes")
	p.unless(w.Shoppers-w.Unbacked() <= w.Wallets, "money needs as many wallets as backed shoppers")
	within(p, "money.desks", m.Desks, 0, w.Desks)
	within(p, "money.payout", m.Payout, 1, maxAmount)
	within(p, "money.price", m.Price, 1, maxAmount)
	within(p, "money.twice_share", m.TwiceShare, 0, 1)
	p.unless(m.TwiceShare == 0 || w.Desks > 1, "money.twice_share needs two desks")
}

// checkPast checks what comes before the clock, and how the nodes keep it.
func (w *Workload) checkPast(p *problems) {
	for i, b := range w.Backlog {
		within(p, fmt.Sprintf("backlog[%d].desk", i), b.Desk, 0, w.Desks-1)
		within(p, fmt.Sprintf("backlog[%d].notes", i), b.Notes, 0, 1<<30)
	}
	within(p, "hot_window_s", w.HotWindowS, 0, maxAge)
	if w.WalletBacklog != nil {
		within(p, "wallet_backlog.notes", w.WalletBacklog.Notes, 0, 1<<30)
	}
	if h := w.History; h != nil {
		within(p, "history.payments", h.Payments, 0, 1<<30)
		within(p, "history.age_s", h.Age, 0, maxAge)
		within(p, "history.repeat_share", h.RepeatShare, 0, 1)
	}
}

func (w *Workload) checkRTT(p *problems) {
	p.unless(w.OperatorRTT == nil || len(w.OperatorRTT) == w.Operators, "operator_rtt_ms needs %d rows", w.Operators)
	for i, row := range w.OperatorRTT {
		p.unless(len(row) == w.Operators, "operator_rtt_ms[%d] needs %d numbers", i, w.Operators)
		for j, ms := range row {
			within(p, fmt.Sprintf("operator_rtt_ms[%d][%d]", i, j), ms, 0, 10000)
		}
	}
}

func (w *Workload) checkEvent(p *problems, key string, e Event) {
	p.unless(e.Do != "", "%sdo is missing", key)
	within(p, key+"at_s", e.At, 0, maxSeconds)
	if e.For != nil {
		within(p, key+"for_s", *e.For, 0, maxSeconds)
	}
	index := func(name string, value *int, count int) {
		if !slices.Contains(eventKeys[e.Do], name) {
			return
		}
		p.unless(value != nil || name == "node", "%s%s is missing", key, name)
		if value != nil {
			within(p, key+name, *value, 0, count-1)
		}
	}
	index("operator", e.Operator, w.Operators)
	index("node", e.Node, w.NodesPerOperator)
	index("desk", e.Desk, w.Desks)
	index("teller", e.Teller, w.Tellers)
	switch e.Do {
	case Rollback:
		within(p, key+"disk_age_s", e.DiskAge, 0.001, maxSeconds)
	case Churn:
		within(p, key+"nodes_per_s", e.NodesPerS, 0.001, 1000)
	case Slow:
		within(p, key+"disk_mib_s", e.DiskMiBPerS, 0, 1e6)
		within(p, key+"loss_percent", e.LossPercent, 0, 100)
		p.unless(e.DiskMiBPerS != 0 || e.LossPercent != 0, "%sdo is slow, which needs disk_mib_s or loss_percent", key)
	}
}
