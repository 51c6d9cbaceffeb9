package remote

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/slip"
)

func (c *Conn) HomeOf(treasury format.Hash, wallet format.Address) format.Address {
	return slip.WalletOf(wallet).Home(c.Net.Tellers[treasury])
}
