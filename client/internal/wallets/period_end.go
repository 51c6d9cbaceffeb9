package wallets

import (
	"context"
	"sync"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/format"
)

// TellersPassed asks each of a wallet's tellers for an advice, and returns the treasuries whose answer is dated at t or later.
// Their accounts can gain no earlier change. It opens the accounts, so the key must not be a desk's.
func TellersPassed(ctx context.Context, c *remote.Conn, key format.Key, t time.Time) map[format.Hash]bool {
	ctx, cancel := context.WithTimeout(ctx, InquiryPatience)
	defer cancel()
	w := Wallet{Client: c, Key: key, Seals: api.LazyOpener(c.Net, key), Purse: NewPurse()}
	var mu sync.Mutex
	var inquiries sync.WaitGroup
	passed := map[format.Hash]bool{}
	for _, treasury := range c.Treasuries() {
		inquiries.Go(func() {
			answer := w.inquire(ctx, treasury, nil)
			mu.Lock()
			defer mu.Unlock()
			passed[treasury] = answer != nil && !answer.ID.Time().Before(t)
		})
	}
	inquiries.Wait()
	return passed
}
