package reconciling

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/history"
	"noterelay.example/noterelay/client/internal/partition"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/movement"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/money"
)

// A return that a member has consumed shows only in that member's chain. So a lone key must hear from the payers of the
// payouts that it could still keep: those that wait, and at a bank those that it has credited, and may yet settle.

// A payer is such a member.
type payer struct {
	address format.Address
	left    bool // its treasury
}

// unheardPayers returns those that have not listed since the mark. Without credited, only waiting payouts count.
func unheardPayers(ctx context.Context, w *partition.Writer, mark slip.Time, credited bool) ([]payer, error) {
	waits, err := waitingPayers(ctx, w, mark)
	if err == nil && credited {
		err = addCreditedPayers(ctx, w, waits)
	}
	if err != nil {
		return nil, err
	}
	var all []payer
	for _, address := range slices.SortedFunc(maps.Keys(waits), format.Address.Compare) {
		if money.HasHeard(w.ReadRecord(money.HeardKey(address)), mark) {
			continue
		}
		standing, err := w.Client.Standing(ctx, address, true)
		if err != nil {
			return nil, err
		}
		if waits[address] || standing.Account != (format.Hash{}) && !standing.Closed {
			all = append(all, payer{address, standing.Closed})
		}
	}
	return all, nil
}

// waitingPayers returns the members whose payouts the rules hold back.
func waitingPayers(ctx context.Context, w *partition.Writer, mark slip.Time) (map[format.Address]bool, error) {
	policy, err := w.Policy()
	if err != nil {
		return nil, err
	}
	listed, waits := cmp.Or(policy, new(ledger.Policy)).Senders, map[format.Address]bool{}
	for note, err := range w.Client.Inbox(ctx, w.Key) {
		if err != nil {
			return nil, err
		}
		if note.Kind != api.KindTransfer || note.Amount == 0 || !api.ByDesk(&note) {
			continue
		}
		believed := slices.Contains(w.Client.Net.Trusted, note.Stamp.Account) || slices.Contains(listed, note.From)
		if believed && money.MayBeLost(slip.At(note.ID.Time()), mark) {
			waits[note.From] = true
		}
	}
	return waits, nil
}

// addCreditedPayers adds, as false, whoever has paid a bank what that has credited.
func addCreditedPayers(ctx context.Context, w *partition.Writer, waits map[format.Address]bool) error {
	now, formerly, err := w.Client.BankOf(ctx, w.Key.Address())
	if len(now)+len(formerly) == 0 {
		return err
	}
	for posting, err := range history.Postings(ctx, w.Client, w.Key, 0, 0) {
		if err != nil {
			return err
		}
		for _, m := range posting.Movements {
			from := cmp.Or(m.Via, m.Party)
			if m.Kind == movement.Received && !m.Direct && m.Treasury == (format.Hash{}) && !waits[from] {
				waits[from] = false
			}
		}
	}
	return nil
}

// hearPayers sorts the payers into the heard and the unheard. Giving up leaves an unheard one's payouts waiting,
// unless no more can be expected of it: it has left, or has listed all that it can.
func (s *evidence) hearPayers(payers []payer, listings []api.Listing, giveUp bool) {
	for _, p := range payers {
		whole, partial := hasListed(listings, p.address, s.returnsFrom)
		if whole || giveUp && (partial || p.left) {
			s.heardPayers = append(s.heardPayers, p.address)
		}
		i := slices.IndexFunc(s.unheard, func(h partition.Holder) bool { return h.Address == p.address })
		switch {
		case whole:
		case i >= 0:
			s.unheard[i].Payer = true
		default:
			s.unheard = append(s.unheard, partition.Holder{Address: p.address, Partial: partial, Payer: true})
		}
	}
}
