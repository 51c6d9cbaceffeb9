package traps

import (
	"slices"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
	"noterelay.example/noterelay/internal/sim/scene"
)

// stamped counts the notes in a mailbox whose stamps pass a test.
func (s stage) stamped(desk *sim.Writer, test func(*format.Stamp) bool) int {
	s.Run(ages)
	return len(ids(slices.DeleteFunc(notesOf(s.Fetch(s.N[0], desk.Client)), func(n format.Note) bool { return n.Stamp == nil || !test(n.Stamp) })))
}

func TestAFullMailboxTakesItsOwnAccountsBouncesAndNoStrangers(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota})
	ours, theirs := boundDesks(s.Scene, 3), boundDesks(s.Scene, 4)
	heir, leaver, stranger, shop := ours[0], ours[1], theirs[0], theirs[1]
	for _, payer := range []*sim.Writer{heir, leaver, stranger} {
		pay(s.Scene, n[0], payer, shop.Address)
	}
	s.brim(n[0], heir.Address)
	succeed(s.Scene, leaver.Account, leaver, heir, ours...)
	account := succeed(s.Scene, stranger.Account, stranger, heir, theirs...)
	succeed(s.Scene, account, shop, theirs[2], theirs[1:]...)

	s.want(s.stamped(heir, func(at *format.Stamp) bool { return at.IsBounce() && !at.Inherited() }) == 1, "its own payment comes back")
	s.want(s.stamped(heir, (*format.Stamp).Inherited) == 1, "it inherits its colleague's, and the stranger's waits for room")
}

func TestAFullMailboxTakesALeavingColleaguesNotesAndNoOthers(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota})
	ours, theirs := boundDesks(s.Scene, 3), boundDesks(s.Scene, 2)
	heir, leaver, stayer, stranger := ours[0], ours[1], ours[2], theirs[0]
	s.brim(n[0], heir.Address)
	leaver.Heir, stranger.Heir = &heir.Address, &heir.Address
	for _, payer := range []*sim.Writer{leaver, stayer, stranger} {
		pay(s.Scene, n[0], payer, heir.Address)
	}
	s.want(s.stamped(heir, func(at *format.Stamp) bool { return at.Partition == leaver.Address }) == 1, "the hand-over arrives")
	s.want(s.stamped(heir, func(at *format.Stamp) bool { return at.Partition != leaver.Address }) == 0, "the others wait for room")
}

func TestABounceFollowsALongLineOfHeirs(t *testing.T) {
	const leavers = 66
	s, n := fiveWith(t, sim.Config{})
	ours, theirs := boundDesks(s.Scene, leavers+2), boundDesks(s.Scene, 3)
	pay(s.Scene, n[0], ours[0], theirs[0].Address)
	for i, desk := range ours[:leavers] {
		desk.Heir = &ours[i+1].Address
		s.Commit(n[0], desk, desk.Next(nil))
	}
	account := amend(s.Scene, ours[0].Account, func(r *format.Roster) { r.Left = ours[0].Account.Partitions[:leavers] }, ours...)
	for _, desk := range ours[:leavers] {
		scene.Reply[*wire.Claimed](s.Scene, desk.Call(n[0], &wire.Close{Account: *account, Desk: desk.Address}))
	}
	succeed(s.Scene, theirs[0].Account, theirs[0], theirs[1], theirs...)
	s.want(s.stamped(ours[leavers], (*format.Stamp).Inherited) == 1, "the last heir has the bounce")
}
