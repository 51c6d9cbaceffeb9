package wallets

import (
	"context"

	"noterelay.example/noterelay/client/internal/api"
)

// UnseenEarlier returns the tellers' notes that wait for a recovered wallet's earlier keys, and are new to its purse.
// An advice stays in the mailbox of the key of its time.
func (w *Wallet) UnseenEarlier(ctx context.Context) (notes []api.Incoming, _ error) {
	for _, earlier := range w.Key.Earlier() {
		for note, err := range w.Client.TellersNotes(ctx, earlier) {
			if err != nil {
				return nil, err
			}
			w.Mu.Lock()
			if !w.Purse.SeenEarlier[note.ID.Mark()] {
				notes = append(notes, note)
			}
			w.Mu.Unlock()
		}
	}
	return notes, nil
}
