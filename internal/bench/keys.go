package bench

import (
	"context"

	"noterelay.example/noterelay/client"
)

const (
	maxDerivedKeys = 4 << 20
	keysPerJob     = 4096
)

// deriveWalletKeys makes the wallets' keys before the clock starts. A real wallet has its key already.
func (r *run) deriveWalletKeys(ctx context.Context) error {
	uses := float64(r.Duration)*r.PollsPerS + r.Offered()
	if r.Money != nil || r.WalletBacklog != nil || r.History != nil {
		uses = float64(r.Wallets)
	}
	keys := make([]client.Key, min(r.Wallets, maxDerivedKeys, int(2*uses)))
	err := each(ctx, (len(keys)+keysPerJob-1)/keysPerJob, func(_ context.Context, job int) error {
		for wallet := job * keysPerJob; wallet < min((job+1)*keysPerJob, len(keys)); wallet++ {
			keys[wallet] = r.walletKey(wallet)
		}
		return nil
	})
	r.walletKeys = keys
	return err
}

func (r *run) walletKey(wallet int) client.Key {
	if wallet < len(r.walletKeys) {
		return r.walletKeys[wallet]
	}
	return r.key("wallet", wallet)
}
