package files

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/testnet/try"
)

func fileWith(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	try.OK(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func mustMention(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestUTF16IsRead(t *testing.T) {
	key := format.GenerateKey()
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		text := try.Value(unicode.UTF16(order, unicode.UseBOM).NewEncoder().String("# clé\r\n" + keyLine(key) + "\r\n"))
		if got := try.Value(ReadKey(fileWith(t, text))); got.Address() != key.Address() {
			t.Errorf("read the key of %v", got.Address())
		}
	}
}

func TestReplaceChangesWhatALinkLeadsTo(t *testing.T) {
	shared, link := fileWith(t, "old"), filepath.Join(t.TempDir(), "link")
	try.OK(t, os.Symlink(shared, link))
	try.OK(t, Replace(link, []byte("new"), 0o644))
	if got := string(try.Value(os.ReadFile(shared))); got != "new" || try.Value(os.Readlink(link)) != shared {
		t.Errorf("the shared file holds %q", got)
	}
	try.OK(t, os.Remove(shared))
	mustMention(t, Replace(link, nil, 0o644), "not a plain file")
}

func TestEveryLineOfAHandoverIsRequired(t *testing.T) {
	path := fileWith(t, "")
	holder := format.Operator{Name: "heir", Key: format.Address{1}, Seeds: []string{"h:1"}}
	try.OK(t, WriteHandover(path, format.Draft{Handover: format.Handover{Generation: 1, Holder: holder, Consents: []format.Consent{{Seat: 2}}}}))
	text := string(try.Value(ReadText(path)))
	settings := regexp.MustCompile(`(?m)^(\w+) = .*`).FindAllStringSubmatch(text, -1)
	if len(settings) != 7 {
		t.Fatalf("found the settings %q", settings)
	}
	for _, setting := range settings {
		_, err := ReadHandover(fileWith(t, strings.Replace(text, setting[0], "", 1)))
		mustMention(t, err, `"`+setting[1]+`"`)
	}
}

func TestAnEditedDirectoryIsRefusedWithTheCause(t *testing.T) {
	key := format.GenerateKey()
	network := try.Value(format.NewNetwork("n", 1, []format.Operator{{Key: key.Address()}}))
	directory := &format.Directory{
		Account: &format.Account{Name: "t", Partitions: []format.Address{key.Address()}},
		Desks:   []format.NamedDesk{{Name: "Harbor", Address: key.Address()}},
		Assets:  []format.Asset{{Name: "USD", Decimals: 2}},
	}
	network.Trusted = []format.Hash{directory.Account.ID(network)}
	try.OK(t, directory.Sign(network, key))
	text := string(try.Value(DirectoryText(directory)))
	for _, c := range []struct{ from, to, want string }{
		{`,\s*"decimals": 2`, "", `"decimals" of entry 1 of "assets" is missing`},
		{`"decimals": 2`, `"decimals": null`, `"decimals" of entry 1 of "assets" is missing or null`},
		{`"decimals": 2`, `"decimals": "2"`, "line 11: /assets/0/decimals: this is the wrong kind of value"},
		{`,\s*"address": "\w+"`, "", `"address" of entry 1 of "desks" is missing`},
		{`"Harbor"`, "“Harbor”", "the curly quote “"},
		{"Harbor", "Harbour", "edited after they signed"},
	} {
		edited, err := ParseDirectory([]byte(regexp.MustCompile(c.from).ReplaceAllString(text, c.to)))
		if err == nil {
			err = edited.Verify(network)
		}
		mustMention(t, err, c.want)
	}
}

func TestAPastedProofIsReadAndADamagedOneIsNotPassedOver(t *testing.T) {
	text := string(ProofText(&format.Receipt{Path: format.Path{Index: 1, Size: 2}}))
	var got format.Receipt
	try.OK(t, ReadProof(fileWith(t, "Here it is:\n  "+strings.ReplaceAll(text, "\n", "\n  ")), &got))
	if got.Path.Size != 2 {
		t.Errorf("read %+v", got)
	}
	mustMention(t, ReadProof(fileWith(t, strings.Replace(text, "-----END", "END", 1)+text), &got), "more than one proof")
}
