package client

import "testing"

func TestATellerHeedsAChangeOfBanksFromAnyMember(t *testing.T) {
	desk, auditor, stranger := GenerateKey().Address(), GenerateKey().Address(), GenerateKey().Address()
	account := &Account{Partitions: []Address{desk}, Auditors: []Address{auditor}}
	for from, heeded := range map[Address]bool{desk: true, auditor: true, stranger: false} {
		var note Incoming
		note.From = from
		if note.announces(account) != heeded {
			t.Errorf("heeding the note of %v is not %v", from, heeded)
		}
	}
}
