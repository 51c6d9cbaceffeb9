package files

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnEditedJSONFileIsReadAsMeantOrItsErrorNamesTheCause(t *testing.T) {
	type sums struct {
		Paid []struct {
			Amount uint64 `json:"amount,string"`
		} `json:"paid"`
		Note string `json:"note,omitzero"`
	}
	for text, cause := range map[string]string{
		"\ufeff{\r\n\"paid\": [{\"amount\": \"7\"}]}\r\n": "",
		`{"paid": [{"amount": "7"}], "notes": ""}`:        "/notes: unknown",
		`{"paid": [{"Amount": "7"}]}`:                     "/paid/0/Amount: unknown",
		`{"paid": [{"amount": "7"}], "paid": []}`:         "/paid: duplicate",
		`{"paid": [{}]}`:                                  `"amount" of entry 1 of "paid" is missing`,
		`{"paid": [{"amount": 7}]}`:                       "double quotes",
		"{\n\"paid\": [{\"amount\": \"7\"},\n]}":          "line 2: this comma",
		"{\n\"paid\": [{\"amount\": \"7\"}],\n}":          "line 2: this comma",
		"{\n// checked\n\"paid\": []}":                    "line 2: JSON has no comments",
		"# A secret key.\nabc\n":                          "one JSON object",
		"null":                                            "one JSON object",
	} {
		path := filepath.Join(t.TempDir(), "sums.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		var got sums
		err := ReadJSON(path, &got)
		if cause == "" && (err != nil || got.Paid[0].Amount != 7) || cause != "" && (err == nil || !strings.Contains(err.Error(), cause)) {
			t.Errorf("%q gave %+v and %v, want %q", text, got, err, cause)
		}
	}
}
