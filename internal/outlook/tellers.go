package outlook

import (
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
)

// slowTellerMillis is a wait that no healthy teller has, even while its standby takes over.
const slowTellerMillis = 10_000

// A Teller is how one of the network file's tellers is doing.
type Teller struct {
	Address  format.Address `json:"address"`
	Treasury format.Hash    `json:"treasury"`
	Number   int            `json:"number"`          // in its treasury
	Waited   *uint64        `json:"oldest_order_ms"` // 0 if none waits, and null if no operator tells
	Slow     bool           `json:"slow"`
}

// Tellers takes the middle one of the operators' answers. One that lags still holds notes that are consumed,
// and one that has restarted counts from then.
func Tellers(net *format.Network, answers []wire.TellerWaits) []Teller {
	named := map[format.Address]Teller{}
	for treasury, listed := range net.Tellers {
		for number, address := range listed {
			named[address] = Teller{Address: address, Treasury: treasury, Number: number}
		}
	}
	tellers := []Teller{}
	for _, address := range wire.ListedTellers(net) {
		var waits []uint64
		for _, answer := range answers {
			if millis, known := answer.Of(address); known {
				waits = append(waits, millis)
			}
		}
		teller := named[address]
		if len(waits) > 0 {
			slices.Sort(waits)
			teller.Waited = &waits[(len(waits)-1)/2]
			teller.Slow = *teller.Waited >= slowTellerMillis
		}
		tellers = append(tellers, teller)
	}
	return tellers
}
