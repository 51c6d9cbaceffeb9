package traps

import (
	"math"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// protect has a desk's chain name a new recovery key.
func protect(s *scene.Scene, desk *sim.Writer) format.RecoveryKey {
	recovery := format.RecoveryKey{Desk: desk.Key, Secret: s.NewKey()}
	desk.Recovery = recovery.Secret.Address()
	s.Commit(s.N[0], desk, desk.Next(nil))
	return recovery
}

// heir returns a writer with a desk's key of a generation, which has claimed nothing yet.
func heir(s *scene.Scene, desk *sim.Writer, recovery format.RecoveryKey, generation uint16) *sim.Writer {
	key := recovery.Replacement(s.Net, generation)
	custody := key.Custody()
	return &sim.Writer{Client: s.NewClient(key), Account: desk.Account, Last: desk.Last, Claim: format.Claim{Counter: custody.FirstCounter()}}
}

func TestARecoveryStopsTheOldKeyForGood(t *testing.T) {
	s := scene.New(t, sim.Config{})
	thief := s.Desks(1)[0]
	recovery := protect(s, thief)
	owner := heir(s, thief, recovery, 1)
	thief.Claim = format.Claim{Counter: owner.Claim.Counter - 2, Nonce: math.MaxUint64}
	s.Claim(s.N[1], thief)

	s.Claim(s.N[2], owner)
	_ = s.Fails(thief.Submit(s.N[2], thief.Next(nil)), wire.Fenced)
	s.Commit(s.N[2], owner, owner.Next(nil))
	s.Save(s.N[0], owner.Address)

	s.N[3].Wipe()
	s.N[3].Start()
	s.Converge()
	for _, n := range s.N {
		_ = s.Fails(thief.Call(n, &wire.Fetch{}), wire.Denied)
		_ = s.Fails(thief.Call(n, &wire.ReadKept{}), wire.Denied)
		_ = s.Fails(thief.Call(n, &wire.ReadChain{Partition: thief.Address, Changes: true}), wire.Denied)
		_ = s.Fails(thief.Call(n, &wire.Claim{Claim: format.Claim{Counter: math.MaxUint64}}), wire.Denied)
	}
	s.Commit(s.N[3], owner, owner.Next(s.Fetch(s.N[3], owner.Client)))
}

func TestAThiefCannotClaimAheadOfTheRecovery(t *testing.T) {
	s := scene.New(t, sim.Config{})
	thief := s.Desks(1)[0]
	s.Commit(s.N[4], thief, thief.Next(nil))
	s.Isolate(s.N[4])
	recovery := protect(s, thief)
	s.Heal()

	highest := &wire.Claim{Claim: format.Claim{Counter: math.MaxUint64 - 1}}
	_ = s.Fails(thief.Call(s.N[4], highest), wire.Denied, wire.NotReady) // it has missed the recovery key, and thinks that its term stands
	_ = s.Fails(thief.Call(s.N[0], highest), wire.Denied)
	s.Claim(s.N[0], heir(s, thief, recovery, 1))
}

func TestAThiefsOwnRecoveryKeyIsWorthless(t *testing.T) {
	s := scene.New(t, sim.Config{})
	thief := s.Desks(1)[0]
	protect(s, thief)
	own := format.RecoveryKey{Desk: thief.Key, Secret: s.NewKey()}
	usurper := heir(s, thief, own, 5)
	_ = s.Fails(usurper.Call(s.N[0], &wire.Claim{Claim: usurper.Claim}), wire.Denied)

	for _, named := range []format.Address{own.Secret.Address(), {}} {
		branch := *thief
		branch.Recovery = named
		_ = s.Fails(branch.Submit(s.N[0], branch.Next(nil)), wire.Invalid)
	}
}

func TestAStrangersRecoveryKeySignsNothing(t *testing.T) {
	s := scene.New(t, sim.Config{})
	desk := s.Desks(1)[0]
	recovery := protect(s, desk)
	genuine := recovery.Replacement(s.Net, 1)
	for _, spoil := range []func(*format.Custody){
		func(k *format.Custody) { k.ByRecovery[0]++ },
		func(k *format.Custody) { k.ByAddress[0]++ },
	} {
		custody := genuine.Custody()
		spoil(&custody)
		forger := heir(s, desk, recovery, 1)
		forger.Key = desk.Key.WithSigner(genuine.Signer(), custody)
		_ = s.Fails(forger.Submit(s.N[0], forger.Next(nil)), wire.Invalid)
	}
}

// The thief's operator has missed the recovery, and still holds the votes that once granted the thief's claim.
func TestAReplacedKeyIsNotGrantedItsOldClaimAgain(t *testing.T) {
	s := scene.New(t, sim.Config{})
	thief := s.Desks(1)[0]
	recovery := protect(s, thief)
	s.Claim(s.N[0], thief)
	unheard := s.Hold(sim.To(s.N[0]))
	owner := heir(s, thief, recovery, 1)
	s.Claim(s.N[2], owner)
	s.Commit(s.N[2], owner, owner.Next(nil))

	repeat := thief.Call(s.N[0], &wire.Claim{Claim: thief.Claim})
	s.Run(moment)
	unheard.Release()
	_ = s.Fails(repeat, wire.Denied, wire.Fenced, wire.NotReady)
}
