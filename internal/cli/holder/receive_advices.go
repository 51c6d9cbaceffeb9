package holder

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
	"noterelay.example/noterelay/internal/cli/session"
)

// Scripts count what inbox and receive print as payments. So an advice that brings no new money is only mentioned.

var adviceTexts = map[client.MovementKind]string{
	client.MovementPaid:      "Paid %d %s to %v",
	client.MovementRefused:   "Did not pay %d %s to %v",
	client.MovementTakenBack: "%d %s went back to %v",
	client.MovementSettled:   "The payout of %d %s was settled by the bank %v",
	client.MovementSwept:     "%d %s that %v paid before there were tellers have moved to the wallet's account",
}

// mentionOf returns the words for such an advice, and otherwise "".
func mentionOf(note deskd.Received) string {
	m := note.Advised
	if m == nil {
		return ""
	}
	if words := mentionOfTrade(m); words != "" || adviceTexts[m.Kind] == "" {
		return words
	}
	return strings.TrimSuffix(fmt.Sprintf(adviceTexts[m.Kind]+": %v", m.Amount, command.Printable(m.Asset), m.Party, m.Reason), ": ")
}

// recoveryFlagger returns a function that flags the advices from before the operators' last recovery, or all if they do not say.
// It asks them at the first advice.
func recoveryFlagger(s *session.Session) func(deskd.Received) deskd.Received {
	last := sync.OnceValues(func() (time.Time, error) { return s.LastRecovery(s.Cmd.Context(), s.Key.Address()) })
	return func(note deskd.Received) deskd.Received {
		if m := note.Advised; m != nil {
			recovered, err := last()
			m.BeforeRecovery = err != nil || m.Time.Before(recovered)
		}
		return note
	}
}

// withoutRecalled leaves out the credits that another of these notes takes back.
func withoutRecalled(notes []deskd.Received) (standing []deskd.Received) {
	type payment struct {
		payer client.Address
		ref   client.Ref
	}
	recalled := map[payment]bool{}
	for _, note := range notes {
		if m := note.Advised; m != nil && m.Kind == client.MovementTakenBack {
			recalled[payment{m.Party, m.Ref}] = true
		}
	}
	for _, note := range notes {
		if m := note.Advised; m == nil || m.Kind != client.MovementReceived || !recalled[payment{m.Party, m.Ref}] {
			standing = append(standing, note)
		}
	}
	return standing
}
