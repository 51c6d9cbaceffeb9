package command

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestJSONHasNoRawControlsAndTheSameText(t *testing.T) {
	const text = "é\x7f\u009b\u202e\U000e0041\x1b😀"
	var line strings.Builder
	if err := WriteJSON(&line, text); err != nil {
		t.Fatal(err)
	}
	if want := `"é\u007f\u009b\u202e\udb40\udc41\u001b😀"` + "\n"; line.String() != want {
		t.Errorf("got %q, want %q", line.String(), want)
	}
	var back string
	if err := json.Unmarshal([]byte(line.String()), &back); err != nil || back != text {
		t.Errorf("it reads back as %q: %v", back, err)
	}
}
