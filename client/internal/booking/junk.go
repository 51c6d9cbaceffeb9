package booking

import (
	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/kept"
	"noterelay.example/noterelay/client/internal/layout"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
)

// IsJunk is for a note that has been booked. A readable direct note is a message, even if it is not credited.
func IsJunk(n *api.Incoming) bool {
	return n.Discarded != "" && !n.Settles() && !n.DeclinesDeposit() && (!n.Direct() || n.From == format.Address{})
}

// KeptLoad returns what operators keep for the event.
func KeptLoad(e *api.Event) kept.Load {
	if api.ExtrasOf(e).Load != nil {
		return *api.ExtrasOf(e).Load
	}
	sizes := make([]int, len(e.Received)) // an event that did not record it has only its memos to go by
	for i := range e.Received {
		sizes[i] = len(e.Received[i].Memo)
	}
	return WeighWhole(e, sizes)
}

// WeighWhole is WeighKept for an event that holds only notes that are kept.
func WeighWhole(e *api.Event, sizes []int) kept.Load {
	return WeighKept(e, []format.Source{{Count: uint16(len(sizes))}}, sizes, &format.Junk{})
}

// WeighKept is given the bytes that each consumed note takes at an operator.
// Operators keep a whole run or none of it, so they hold junk too if it shares one with another note.
func WeighKept(e *api.Event, sources []format.Source, sizes []int, junk *format.Junk) (load kept.Load) {
	i := 0
	for _, source := range sources {
		var notes, bytes, shared uint64
		for end := i + int(source.Count); i < end; i++ {
			if junk.Has(i) {
				shared += uint64(sizes[i])
			} else {
				notes, bytes = notes+1, bytes+uint64(sizes[i])
			}
		}
		if notes > 0 {
			load.Notes, load.Shared = load.Notes+notes, load.Shared+shared
			load.Weight += bytes + notes*NoteWeight
		}
	}
	if load.Notes > 0 {
		load.Weight += kept.TransitionWeight + uint64(len(e.Balances))*kept.BalanceWeight
	}
	return load
}

// RecoverShared reads how much junk a change says that operators hold with its notes.
func RecoverShared(l *kept.Load, change ledger.Change) error {
	value := api.EditsOf(change)[ledger.SharedJunkKey]
	if value == nil {
		return nil
	}
	if codec.Decode(value, layout.Fields(l.CodeShared)) != nil || l.Shared > format.MaxKeptBytes {
		return ledger.ErrUnreadable
	}
	return nil
}
