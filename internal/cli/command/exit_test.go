package command

import (
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format/wire"
)

func TestARevokedTokenIsNotBlamedOnTheNetwork(t *testing.T) {
	for detail, advised := range map[string]bool{wire.Revoked: false, "another network's token": true} {
		if err := Explain(&wire.Problem{Reason: wire.Denied, Detail: detail}); strings.Contains(err.Error(), "--network") != advised {
			t.Errorf("got %q", err)
		}
	}
}
