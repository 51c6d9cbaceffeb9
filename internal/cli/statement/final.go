package statement

import (
	"errors"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
)

// A row is dated when its transition is signed, and that may commit much later. So a period is final only once
// each chain that it rests on has a later transition. Until then its closing rows are provisional.

const provisionalRemark = "provisional: the period can still gain rows"

var errProvisional = errors.New("this statement is provisional, since nothing is saved yet that is later than its end. " +
	"Repeat it once that end has passed, while the desk or the wallet's teller runs. " +
	"A wallet with money that no advice told of must first run 'noterelay receive'")

// An ending is what shows that a period with an end can gain no row.
type ending struct {
	past    bool                 // by the network's time
	chain   bool                 // the key's own has passed it
	tellers map[client.Hash]bool // a wallet's have, by treasury
}

// readEnding returns the chain's head, and what that and the tellers show. It must come before any row is read.
func (l *ledger) readEnding(to time.Time) (head client.Header, e ending, err error) {
	head, err = l.Head(l.ctx, l.key, l.key.Address())
	if err != nil || to.IsZero() {
		return head, e, err
	}
	now, err := l.Now(l.ctx)
	if err != nil || to.After(now) {
		return head, e, err
	}
	e.past = true
	if head.Account == (client.Hash{}) && (head.Number > 0 || !l.key.ForDesk()) {
		e.tellers = l.TellersPassed(l.ctx, l.key, to)
	}
	e.chain, err = l.HasPassed(l.ctx, l.key, to, head.Number)
	if err != nil || e.chain || l.endPeriod == nil || l.endPeriod(to) != nil { // a writer that fails leaves it provisional
		return head, e, err
	}
	head, err = l.Head(l.ctx, l.key, l.key.Address())
	if err == nil {
		e.chain, err = l.HasPassed(l.ctx, l.key, to, head.Number)
	}
	return head, e, err
}

// holdsFor reports whether the period is final for a lone key with these entries, whose dates are in order.
// Its own chain counts only if it holds money there, and not just advices.
func (e ending) holdsFor(entries []entry, dates []time.Time, to time.Time) bool {
	advisedLater, usesChain := map[client.Hash]bool{}, len(e.tellers) == 0 && len(entries) > 0
	for i, row := range entries {
		switch later := !dates[i].Before(to); {
		case row.advice > 0:
			advisedLater[row.Treasury] = advisedLater[row.Treasury] || later
		case row.Waiting && later: // the balance has changed, and the advice that dates this is on its way
			return false
		case row.undated: // from before there were tellers, when every wallet used its chain
		case row.Kind == kindPaid, row.Kind == kindReceived && row.Direct:
			usesChain = usesChain || row.Amount > 0
		}
	}
	for treasury, passed := range e.tellers {
		if !passed && !advisedLater[treasury] {
			return false
		}
	}
	return e.past && (e.chain || !usesChain)
}

// endAtDesk has the key's running desk end a period, if there is one.
func endAtDesk(s *session.Session) func(time.Time) error {
	return func(end time.Time) error {
		desk, err := s.FindDesk()
		if desk == nil || err != nil {
			return errors.Join(err, errProvisional)
		}
		return desk.EndPeriod(s.Cmd.Context(), end)
	}
}

// outcome is the command's error for a statement that has been printed.
func (l *ledger) outcome(err error) error {
	if err != nil || !l.provisional {
		return err
	}
	return command.ExitWith(command.StatusInDoubt, errProvisional)
}
