package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAWalletKnowsThatItsMailboxIsFullHoweverSmallTheQuota(t *testing.T) {
	const quota = 8 << 10
	tr := found(newWorld(t, withWeb, func(c *node.Config) { c.MailboxQuota = quota }), 1, 1)
	wallet, tea, phone := tr.paidWallet(100), usd(tr.desks[0], 1), tr.newDevice()
	tr.pay(tr.desks[0], client.Payment{To: wallet.Address(), Asset: "USD", Amount: 1, Memo: make([]byte, quota)})
	tr.inbox(wallet, 2)
	tr.pay(tr.desks[0], usd(wallet, 1))                         // whose advice waits for room
	tr.eventually("a balance that is called old", func() bool { // once every operator has heard that the advices wait
		return try.Value(tr.client.Balance(t.Context(), wallet)).MayBeOld && phone.call("balance", wallet, "", tea).MayBeOld
	})
}
