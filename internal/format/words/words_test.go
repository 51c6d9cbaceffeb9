package words

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
)

func TestTheListIsTheStandards(t *testing.T) {
	const want = "2f5eed53a4727b4bf8880d8f3f199efc90e58503646d9ff8eff3a2ed3b24dbda"
	if got := fmt.Sprintf("%x", sha256.Sum256([]byte(english))); got != want {
		t.Fatalf("its SHA-256 is %s", got)
	}
}

func TestTheStandardsVectorsPass(t *testing.T) {
	for entropy, text := range map[string]string{
		"00000000000000000000000000000000": strings.Repeat("abandon ", 11) + "about",
		"7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f7f": "legal winner thank year wave sausage worth useful legal winner thank yellow",
		"80808080808080808080808080808080": "letter advice cage absurd amount doctor acoustic avoid letter advice cage above",
		"ffffffffffffffffffffffffffffffff": strings.Repeat("zoo ", 11) + "wrong",
		"9e885d952ad362caeb4efe34a8e91bd2": "ozone drill grab fiber curtain grace pudding thank cruise elder eight picnic",
	} {
		w, err := Parse(text)
		if err != nil || hex.EncodeToString(w.entropy[:]) != entropy || strings.Join(w.List(), " ") != text {
			t.Errorf("%q gives %x, %q and %v", text, w.entropy, w.List(), err)
		}
	}
}

func TestAnErrorNamesTheWord(t *testing.T) {
	const text = "legal winner thank year wave sausage worth useful legal winner thank yellow"
	w, _ := Parse(text)
	_, misspelt := Parse(strings.Replace(text, "sausage", "sausege", 1))
	other := w.Confirm(strings.Replace(text, "wave", "way", 1))
	for want, err := range map[string]error{
		`word 6, "sausege", is not on the list of recovery words: is it "sausage"?`: misspelt,
		`word 5 is "wave", and not "way"`:                                           other,
		"a wallet has 12 recovery words, and not 1":                                 w.Confirm("legal"),
	} {
		if err == nil || err.Error() != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestWordsStayOutOfLogs(t *testing.T) {
	if got := fmt.Sprint(New()); got != "recovery words" {
		t.Fatal(got)
	}
}
