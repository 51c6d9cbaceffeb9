package account

import (
	"strings"
	"testing"
)

func TestJoiningIsConfirmedOnlyByTheAccountsID(t *testing.T) {
	id := strings.Repeat("0123456789abcdef", 4)
	for typed, joins := range map[string]bool{id: true, "0123456789ABCDEF\r\n": true, "": false, "y\n": false, "0123\n": false, id[1:]: false} {
		if err := expectTyped(t.Context(), strings.NewReader(typed), id); (err == nil) != joins {
			t.Errorf("%q gave %v", typed, err)
		}
	}
}
