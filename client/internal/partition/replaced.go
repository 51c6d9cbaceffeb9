package partition

import (
	"context"
	"slices"
	"sync"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
)

// shunReplacedKeys runs outside the loop, and after Accept, which may list a sender too.
func (w *Writer) shunReplacedKeys(ctx context.Context, notes []api.Incoming, silent *remote.Silences) error {
	account, listed := w.Account(), sync.OnceValue(w.listedSenders)
	takesAny := sync.OnceValue(func() (anyone bool) {
		w.InLoop(func() { anyone = w.duties.policy != nil && w.duties.policy.Anyone })
		return anyone || w.options.Accept != nil
	})
	return remote.ShunReplacedKeys(ctx, w.Client.Net, notes, silent, w.Client.KeyReplaced, func(note *api.Incoming, sender format.Address) bool {
		if _, found := slices.BinarySearchFunc(listed(), sender, format.Address.Compare); found || api.BookingOf(note).Listed {
			return true
		}
		if account == nil && note.Amount > 0 && len(note.Memo) == 0 && takesAny() { // it would take the same from the thief's own address
			return false
		}
		return remote.AsksAbout(account, w.Key.Address(), note)
	})
}
