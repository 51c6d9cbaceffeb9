package tracing

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/clientcore/writer"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
	"noterelay.example/noterelay/internal/format/till"
)

// A LostEnd is what a state folder has of transitions that its chain lacks.
type LostEnd struct {
	// It knows all the notes of the transitions after From, up to To.
	From, To  uint64
	Survivors []api.Survivor
}

// FindLostEnd asks the operators which notes are left of a folder's lost transitions.
func FindLostEnd(ctx context.Context, r *folder.Records) (end LostEnd, _ error) {
	events, err := lostEvents(ctx, r)
	if err != nil {
		return end, err
	}
	consignments := map[Consignment][]api.Survivor{}
	for _, e := range events {
		if e.Rebuilt || e.PaidElsewhere || slices.ContainsFunc(e.Relayed, movesBooks) {
			end.From = e.Number
		} else if end.To == 0 {
			end.From = e.Number - 1
		}
		end.To = e.Number
		for _, row := range survivorsIn(e) {
			sent := Consignment{Number: row.Number, Mailbox: row.To}
			consignments[sent] = append(consignments[sent], row)
		}
	}
	var all [][]api.Survivor
	for _, rows := range consignments {
		all = append(all, rows)
	}
	var mu sync.Mutex
	err = api.ForEach(ctx, all, func(ctx context.Context, _ int, rows []api.Survivor) error {
		held, err := heldOf(ctx, r.Client, rows)
		mu.Lock()
		defer mu.Unlock()
		end.Survivors = append(end.Survivors, held...)
		return err
	})
	return end, err
}

// lostEvents returns those that the chain lacks, in order. A transition that a crash left open may be one of them.
func lostEvents(ctx context.Context, r *folder.Records) (lost []*api.Event, err error) {
	if err := r.Refresh(ctx); err != nil && !errors.Is(err, writer.ErrAstray) {
		return nil, err
	}
	first := min(r.Trimmed(), r.Number())
	kept := sort.Search(int(r.Number()-first), func(i int) (lacks bool) {
		var e *api.Event
		if err == nil {
			e, err = r.Book.EventAfter(first + uint64(i))
		}
		if err == nil {
			lacks, err = folder.Lacks(ctx, r.Client, r.Key, format.Leaf{Number: e.Number, Hash: e.Hash})
		}
		return lacks || err != nil
	})
	if err != nil {
		return nil, err
	}
	for e, err := range r.Events(first + uint64(kept)) {
		if err != nil {
			return nil, err
		}
		lost = append(lost, e)
	}
	return append(lost, r.AllUnconfirmed()...), nil
}

// movesBooks reports a note whose records a folder does not keep, so that only its payee can list it.
func movesBooks(out api.Outgoing) bool {
	kinds := []api.Kind{api.KindSweep, api.KindEstate, api.KindFill, api.KindRelease}
	return slices.Contains(kinds, out.Kind) || returnsRequest(out)
}

// returnsRequest reports what may be the return of a request's payment. Only its teller can say what its row is named.
func returnsRequest(out api.Outgoing) bool {
	return out.Kind == api.KindReturn && out.Route.For != nil && till.IsRequest(out.Ref)
}

func survivorsIn(e *api.Event) (rows []api.Survivor) {
	for _, out := range slices.Concat(e.Paid, e.Relayed) {
		row := api.Survivor{Number: e.Number, Ref: out.Ref, Asset: out.Asset, Amount: out.Amount, To: out.Via, NoteID: out.NoteID}
		switch {
		case out.Amount == 0 || out.Ref == slip.Ref{} || returnsRequest(out):
		case out.Kind == api.KindReturn:
			row.Return = true
			rows = append(rows, row)
		case out.Kind == api.KindOffer, out.Kind == api.KindTake:
			row.Payer, row.Payee, row.Trade = e.Partition, out.To, &slip.Trade{Taker: out.Kind == api.KindTake}
			rows = append(rows, row)
		case out.Kind == api.KindTransfer && out.Route.For == nil:
			row.Payer, row.Payee, row.Paid = e.Partition, out.To, &out
			rows = append(rows, row)
		}
	}
	return rows
}

// heldOf returns those of one consignment's notes that the operators have, or have seen consumed.
// Old disks lack the end of a mailbox, so two notes that share a fate vouch for those between them.
func heldOf(ctx context.Context, c *remote.Conn, rows []api.Survivor) ([]api.Survivor, error) {
	var held [2]bool
	for i, row := range []api.Survivor{rows[0], rows[len(rows)-1]} {
		fate, err := c.Search(ctx, row.To, row.NoteID, api.Payer{})
		if err != nil {
			return nil, err
		}
		held[i] = fate != api.Unknown
		if len(rows) == 1 {
			held[1] = held[0]
			break
		}
	}
	switch held {
	case [2]bool{true, true}:
		return rows, nil
	case [2]bool{}:
		return nil, nil
	}
	early, earlyErr := heldOf(ctx, c, rows[:len(rows)/2])
	late, lateErr := heldOf(ctx, c, rows[len(rows)/2:])
	return slices.Concat(early, late), errors.Join(earlyErr, lateErr)
}
