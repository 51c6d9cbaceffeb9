package traps

import (
	"testing"
	"time"

	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/sim"
)

// One operator's "full" is not the word of all.

func TestAMailboxIsNotFullOfNotesThatOneReplicaCannotJudge(t *testing.T) {
	s, n := fiveWith(t, sim.Config{Quota: quota, HotWindow: time.Hour})
	s.Run(3 * time.Second)
	p, payer := past{stage: s, owner: s.Writer()}, s.Writer()
	s.brim(n[0], p.owner.Address)
	s.Converge()
	s.Isolate(n[4])
	s.Commit(n[0], p.owner, p.owner.Next(s.Fetch(n[0], p.owner.Client)))
	s.Run(time.Minute)
	p.consumeSome()
	p.extend(n[0], 200)
	s.Hold(sim.Is[*wire.AskPast])
	p.commitWith(n[0], n[1], n[4])
	s.Run(time.Second)
	s.want(owes(n[4]), "the replica owes the transition that emptied the mailbox")

	s.want(s.post(s.process(p.owner.Key, 5*time.Second, 4, 0, 1)).Err == nil, "a direct note is saved")
	paying := payer.Next(nil, p.owner.Address)
	s.Commit(n[4], payer, paying)
	s.Run(time.Second)
	s.want(n[0].Durable.Holds(paying.Outputs[0].ID), "a payment is delivered")
}
