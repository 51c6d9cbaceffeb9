package catchup

import "noterelay.example/noterelay/internal/protocol/host"

// A recovery from too many old disks can keep a teller's advice and lose the transition that made it. So wallets must
// learn when the last one was, however much later they ask. Each node keeps the latest time that any feed has told it.

// Recovered returns that time in Unix milliseconds, or 0.
func (u *CatchUp) Recovered() uint64 { return uint64(u.recovered) }

func (u *CatchUp) noteRecovery(at uint64) {
	if at > u.Recovered() {
		u.recovered = host.Count(at)
		u.h.Disk.Save(host.RecoveredKey(), &u.recovered)
	}
}
