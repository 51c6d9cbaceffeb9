package client_test

import (
	"errors"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A doubtedExit is a treasury whose last desk has applied its own removal without a verdict. Another change has then come first.
type doubtedExit struct {
	*treasury
	leaver client.Key
	first  *client.Proposal
}

func newDoubtedExit(t *testing.T) *doubtedExit {
	tr := newTreasury(newWorld(t), 4)
	e := &doubtedExit{treasury: tr, leaver: tr.desks[3]}
	tr.pay(e.leaver, usd(tr.desks[0], deposit))
	recovery := tr.protect(tr.desks[1])
	tr.amend(func(*client.Roster) {}, tr.desks...)
	try.Value(tr.client.Recover(t.Context(), recovery))
	e.first = e.doubt()
	e.rival()
	return e
}

// apply has a signature by a replaced key, so the removal cannot commit.
func (e *doubtedExit) apply(key client.Key, p *client.Proposal) error {
	_, err := e.client.Amend(e.t.Context(), key, p, e.approve(p, e.desks[:2]...))
	return err
}

func (e *doubtedExit) doubt() *client.Proposal {
	e.t.Helper()
	p := try.Value(e.client.Latest(e.t.Context(), e.leaver, e.account)).Propose()
	p.Roster.Left = []client.Address{e.leaver.Address()}
	if err := e.apply(e.leaver, p); err == nil || !try.Value(e.client.IsLeaving(e.t.Context(), e.leaver.Address())) {
		e.t.Fatalf("got %v, want an error that leaves the desk leaving", err)
	}
	return p
}

func (e *doubtedExit) rival() {
	e.amend(func(r *client.Roster) { r.Joined = append(r.Joined, client.GenerateKey().Address()) }, e.desks[0], e.desks[2])
}

func (e *doubtedExit) repeat(key client.Key, p *client.Proposal, wantLeaving bool) {
	e.t.Helper()
	err := e.apply(key, p)
	leaving := try.Value(e.client.IsLeaving(e.t.Context(), e.leaver.Address()))
	if !errors.Is(err, client.ErrSuperseded) || leaving != wantLeaving || strings.Contains(err.Error(), "still leaving") != leaving {
		e.t.Fatalf("the repeat says %q, and leaving is %v, want %v", err, leaving, wantLeaving)
	}
}

func TestADeskWhoseRemovalWasSupersededConsumesAgain(t *testing.T) {
	e := newDoubtedExit(t)
	e.pay(e.desks[0], usd(e.leaver, 5))
	e.expectPaid(e.leaver, 1)
	e.repeat(e.leaver, e.first, false)
	e.receive(e.leaver, 1)
	e.expectBalance(e.leaver, 5)
}

func TestAnOldChangeDoesNotTakeBackTheWordOfANewerRemoval(t *testing.T) {
	e := newDoubtedExit(t)
	e.repeat(e.desks[0], e.first, true)
	second := e.doubt()
	e.repeat(e.leaver, e.first, true)
	e.rival()
	e.repeat(e.leaver, second, false)
}

func TestAnOldChangeDoesNotTakeBackAnEarlierReleasesWord(t *testing.T) {
	e := newDoubtedExit(t)
	writer := e.open(e.client, e.leaver, client.WriterOptions{})
	try.OK(t, errors.Join(writer.Claim(t.Context()), writer.RestateAsBefore(t.Context()), writer.Close()))
	e.repeat(e.leaver, e.first, true)
}

func TestASupersededRemovalDoesNotUndoAHandOver(t *testing.T) {
	e := newDoubtedExit(t)
	try.OK(t, e.handOver(e.leaver, e.desks[0]))
	e.repeat(e.leaver, e.first, true)
	e.receive(e.desks[0], 2)
	second := e.doubt()
	e.rival()
	e.repeat(e.leaver, second, true)
}
