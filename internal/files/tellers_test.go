package files

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnAccountFileKeepsItsTellers(t *testing.T) {
	path := filepath.Join(t.TempDir(), "treasury.toml")
	want := &format.Account{Name: "a", Partitions: []format.Address{{1}, {3}, {2}}, Tellers: format.Tellers{Addresses: []format.Address{{3}, {2}}, ClaimSeconds: 60}}
	try.OK(t, WriteAccount(path, want))
	if got, err := ReadAccount(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %+v, %v", got, err)
	}
}

func TestANetworkFileListsEachTrustedAccountsTellersInOrder(t *testing.T) {
	path, trusted := filepath.Join(t.TempDir(), "network.toml"), format.Hash{1}
	want := try.Value(format.NewNetwork("a", 1, []format.Operator{{Key: format.Address{1}, Seeds: []string{"localhost:1"}}}))
	want.Trusted, want.Tellers = []format.Hash{{2}, trusted}, map[format.Hash][]format.Address{trusted: {{3}, {2}}}
	try.OK(t, WriteNetwork(path, want))
	if got := try.Value(ReadNetwork(path)); !reflect.DeepEqual(got.Tellers, want.Tellers) {
		t.Errorf("read %v", got.Tellers)
	}
	text := string(try.Value(os.ReadFile(path)))
	for complaint, edited := range map[string]string{
		"not among trusted_accounts": strings.Replace(text, trusted.String(), format.Hash{4}.String(), 1),
		"none twice":                 strings.Replace(text, format.Address{3}.String(), format.Address{2}.String(), 1),
		"in one [[tellers]] table":   text + text[strings.Index(text, "[[tellers]]"):],
	} {
		try.OK(t, os.WriteFile(path, []byte(edited), 0o600))
		if _, err := ReadNetwork(path); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %q", err, complaint)
		}
	}
}
