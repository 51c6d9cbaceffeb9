package files_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
)

func TestANetworkFileKeepsItsIDThroughAHandover(t *testing.T) {
	succeeds := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var keys []format.Key
	var cards []format.Operator
	for i := range 4 {
		keys = append(keys, format.GenerateKey())
		cards = append(cards, format.Operator{Name: fmt.Sprint("holder ", i), Key: keys[i].Address(), Seeds: []string{fmt.Sprint("127.0.0.1:", 1000+i)}})
	}
	network, err := format.NewNetwork("coop", 1, cards[:3])
	succeeds(err)
	h := format.Handover{Generation: 1, Seat: 2, Holder: cards[3]}
	h.Sign(network, keys[0])
	h.Sign(network, keys[1])
	succeeds(network.Adopt(h))
	path := filepath.Join(t.TempDir(), "network.toml")
	succeeds(files.WriteNetwork(path, network))
	written, err := os.ReadFile(path)
	succeeds(err)
	text := string(written)
	read := func(text string) (*format.Network, error) {
		succeeds(os.WriteFile(path, []byte(text), 0o600))
		return files.ReadNetwork(path)
	}

	moved, err := read("\ufeff" + strings.ReplaceAll(strings.Replace(text, ":1003", ":2003", 1), "\n", "\r\n"))
	succeeds(err)
	if moved.ID != network.ID || !reflect.DeepEqual(moved.Handovers(), network.Handovers()) || moved.Seat(2).Seeds[0] != "127.0.0.1:2003" {
		t.Errorf("read %+v, with seats %+v", moved, moved.Seats())
	}
	if _, err := read(strings.ReplaceAll(text, ":1003", ":2003")); err == nil || !strings.Contains(err.Error(), "edit only its [[operator]] table") {
		t.Errorf("an address that was replaced throughout gave: %v", err)
	}
	stranger := format.GenerateKey().Address().String()
	for name, edited := range map[string]string{
		"another key throughout":  strings.ReplaceAll(text, cards[3].Key.String(), stranger),
		"another key in the seat": strings.Replace(text, cards[3].Key.String(), stranger, 1),
		"no handover":             text[:strings.Index(text, "[[handover]]")],
		"a signature short":       text[:strings.LastIndex(text, "[[handover.consent]]")],
		"no founding key":         strings.Replace(text, "founding_key", "#", 1),
	} {
		if _, err := read(edited); err == nil {
			t.Errorf("a file with %s was read", name)
		}
	}
}
