package session

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

// The TypeScript client passes the same cases. In them a letter stands for an address, and a star for anyone.
func TestAKeyFileChangesAPolicyAsTheSharedCasesSay(t *testing.T) {
	var cases []struct{ Name, Recorded, Removed, File, Credited string }
	try.OK(t, json.Unmarshal(try.Value(os.ReadFile("testdata/key_files.json")), &cases))
	policy := func(letters, label string) *client.Policy {
		letters, anyone := strings.CutPrefix(letters, "*")
		p := &client.Policy{Anyone: anyone, Label: label}
		for _, letter := range []byte(letters) {
			p.Senders = append(p.Senders, client.Address{letter})
		}
		return p
	}
	for _, c := range cases {
		recorded, removed := policy(c.Recorded, ""), policy(c.Removed, "")
		recorded.Removed = &client.Removed{Anyone: removed.Anyone, Senders: removed.Senders}
		stated := StatedPolicy{keyFile: policy(c.File, "new"), report: func(string, ...any) {}}
		if got := stated.Choose(recorded); !got.Equal(policy(c.Credited, "new")) {
			t.Errorf("%s: got %+v", c.Name, got)
		}
	}
}
