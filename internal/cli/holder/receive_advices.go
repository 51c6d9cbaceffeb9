package holder

import (
	"fmt"
	"strings"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/deskd"
)

// Scripts count what inbox and receive print as payments. So an advice that brings no new money is only mentioned.

var adviceTexts = map[client.MovementKind]string{
	client.MovementPaid:      "Paid %d %s to %v",
	client.MovementRefused:   "Did not pay %d %s to %v",
	client.MovementTakenBack: "%d %s went back to %v",
	client.MovementSwept:     "%d %s that %v paid before there were tellers have moved to the wallet's account",
}

// mentionOf returns the words for such an advice, and otherwise "".
func mentionOf(note deskd.Received) string {
	m := note.Advised
	if m == nil || adviceTexts[m.Kind] == "" {
		return ""
	}
	return strings.TrimSuffix(fmt.Sprintf(adviceTexts[m.Kind]+": %v", m.Amount, command.Printable(m.Asset), m.Party, m.Reason), ": ")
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
