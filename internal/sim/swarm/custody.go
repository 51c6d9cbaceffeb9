package swarm

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
)

// planRecoveries gives a desk a recovery key, and has it replace its key now and then during the storm.
func (r *role) planRecoveries() {
	if !r.plan.Recoveries {
		return
	}
	r.recovery = &format.RecoveryKey{Desk: r.key, Secret: r.NewKey()}
	r.repeat(r.plan.Storm/2, func() {
		if r.storm && r.Oracle.Head(r.key.Address()) > 0 {
			r.replaceKey()
		}
	})
}

func (p *partition) recoveryAddress() format.Address {
	if p.recovery == nil {
		return format.Address{}
	}
	return p.recovery.Secret.Address()
}

// ousted reports whether a key is no longer the partition's.
func (p *partition) ousted(key format.Key) bool { return p.leaving || key.Custody() != p.key.Custody() }

// replaceKey restarts the desk with its next key. Its twins run on with the old one, as a thief would, until they are stopped.
func (r *role) replaceKey() {
	r.Logf("KEY REPLACED")
	r.Counts["key replaced"]++
	stolen := r.key
	r.key = r.recovery.Replacement(r.Net, stolen.Custody().Generation+1)
	r.desks[0].restart()
	r.desks[0].process.Whims++
	r.repeat(4*r.plan.Pace, func() {
		if r.storm {
			r.misuse(stolen)
		}
	})
}

// misuse makes one call with a stolen key. The oracle judges the reply, and the desk must go on working.
func (r *role) misuse(stolen format.Key) {
	own := format.RecoveryKey{Desk: r.recovery.Desk, Secret: r.NewKey()}
	thief := r.NewClient(pick(r.Rand, stolen, stolen, own.Replacement(r.Net, format.MaxGeneration)))
	highest := format.Custody{Generation: format.MaxGeneration}
	thief.Call(r.anyNode(), pick[codec.Value](r.Rand,
		&wire.Claim{Claim: format.Claim{Counter: highest.FirstCounter()}},
		&wire.Fetch{},
		&wire.ReadKept{},
		&wire.ReadChain{Partition: thief.Address, Changes: true},
	))
}
