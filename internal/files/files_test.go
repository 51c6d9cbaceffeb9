package files

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

// notepad rewrites a file as a Windows editor would.
func notepad(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	try.OK(t, err)
	try.OK(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600))
	return path
}

func TestFilesSurviveAWindowsEditor(t *testing.T) {
	dir, key := t.TempDir(), format.GenerateKey()
	in := func(name string) string { return filepath.Join(dir, name) }
	network, err := format.NewNetwork("n", 8, []format.Operator{{Name: "one", Key: key.Address(), Seeds: []string{"[::1]:7000"}}})
	try.OK(t, err)
	account := &format.Account{Name: "t", Partitions: []format.Address{{1}, {2}}, Auditors: []format.Address{{3}}}
	token, receipt := format.Token{Rate: 7}, &format.Receipt{Path: format.Path{Index: 1, Size: 2}}
	try.OK(t, errors.Join(WriteNetwork(in("n"), network), WriteAccount(in("a"), account), WriteKey(in("k"), key), WriteToken(in("t"), token), WriteProof(in("p"), receipt)))

	gotNetwork, err := ReadNetwork(notepad(t, in("n")))
	try.OK(t, err)
	gotAccount, err := ReadAccount(notepad(t, in("a")))
	try.OK(t, err)
	gotKey, err := ReadKey(notepad(t, in("k")))
	try.OK(t, err)
	gotToken, err := ReadToken(notepad(t, in("t")))
	try.OK(t, err)
	var gotReceipt format.Receipt
	try.OK(t, ReadProof(notepad(t, in("p")), &gotReceipt))
	if !reflect.DeepEqual([]any{gotNetwork.ID, gotNetwork.Operators, gotAccount, gotKey, gotToken, gotReceipt.Path}, []any{network.ID, network.Operators, account, key, token, receipt.Path}) {
		t.Error("a file read back differently")
	}
	if ReadProof(in("p"), new(format.Root)) == nil {
		t.Error("a receipt was read as a root")
	}
}

func TestAKeyIsPrivateAndNeverOverwritten(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "key"), format.GenerateKey()
	try.OK(t, WriteKey(path, key))
	if err := WriteKey(path, format.GenerateKey()); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second write: %v", err)
	}
	info, err := os.Stat(path)
	try.OK(t, err)
	got, err := ReadKey(path)
	if entries, _ := os.ReadDir(filepath.Dir(path)); err != nil || got.Address() != key.Address() || info.Mode().Perm() != 0o600 || len(entries) != 1 {
		t.Errorf("error %v, mode %v, %d files", err, info.Mode(), len(entries))
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	address := format.Address{9}.String()
	card := "[[operator]]\nname = 'x'\nkey = '" + address + "'\n"
	network := func(path string) error { _, err := ReadNetwork(path); return err }
	account := func(path string) error { _, err := ReadAccount(path); return err }
	member := func(path string) error { _, err := ReadMember(path); return err }
	key := func(path string) error { _, err := ReadKey(path); return err }
	for _, c := range []struct {
		read       func(string) error
		text, want string
	}{
		{network, "name = 'n'\nshards = \n", ":2: "},
		{network, "name = 'n'\n\nshard = 4\n", `:3: unknown key "shard"`},
		{network, "name = 'n'\nshards = 0\n" + card + "seeds = ['h:1']", ":2: a network has 1 to"},
		{network, "name = 'n'\nshards = 1\n" + card + "seeds = ['host']", `:6: seed "host"`},
		{network, "name = 'n'\nshards = 1\n" + card + "seeds = ['h:1']\n" + card + "seeds = ['h:2']", ":9: operators 0 and 1"},
		{account, "partitions = [\n'" + address + "',\n'" + strings.Replace(address, "a", "b", 1) + "',\n]", ":3: address"},
		{account, "partitions = [\n'" + address + "',\n'" + address + "',\n]\nname = 't'", ":3: an account lists a partition twice"},
		{key, "# a comment\n" + keyPrefix + strings.Repeat("ab", 36), ":2: the key is damaged"},
		{key, address, ":1: not a secret key"},
		{key, "", "holds no key"},
		{key, "# a comment\r" + address, ":2: not a secret key"},
		{network, "name =\u00a0'n'", ":1: a no-break space"},
		{network, "shards = '8'", ":1: this setting takes a whole number, not a TOML string"},
		{network, "name = ''\nshards = 1\n" + card + "seeds = ['h:1']", "the network has no name"},
		{account, "name = ''\npartitions = ['" + address + "']", "the account has no name"},
		{member, "name = 'x'\nrole = 'boss'\naddress = '" + address + "'", `:2: the role is "boss"`},
		{member, "role = 'desk'\nname = 'x'", `"address" is missing`},
		{member, "role = 'desk'\nname = 'x'\nName = 'y'", `"name" is given twice`},
		{network, "name = ‘n’", ":1: the curly quote ‘"},
		{network, "name = 'caf\xe9'", ":1: a character in an older encoding"},
		{key, "\u200b" + keyPrefix, "an invisible character (U+200B)"},
		{key, "n\x00r\x00", "save it as UTF-8"},
	} {
		path := filepath.Join(t.TempDir(), "f")
		try.OK(t, os.WriteFile(path, []byte(c.text), 0o600))
		if err := c.read(path); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.text, err, c.want)
		}
	}
}
