package client

import (
	"testing"

	"noterelay.example/noterelay/client/internal/partition"
)

func TestATellerHeedsAChangeOfBanksFromAnyMember(t *testing.T) {
	desk, auditor, stranger := GenerateKey().Address(), GenerateKey().Address(), GenerateKey().Address()
	account := &Account{Partitions: []Address{desk}, Auditors: []Address{auditor}}
	for from, heeded := range map[Address]bool{desk: true, auditor: true, stranger: false} {
		var note Incoming
		note.From = from
		if partition.Announces(&note, account) != heeded {
			t.Errorf("heeding the note of %v is not %v", from, heeded)
		}
	}
}
