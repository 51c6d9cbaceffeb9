package vectors

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/words"
	"noterelay.example/noterelay/internal/testnet/try"
)

func typedWords() []vector {
	const plain = "legal winner thank year wave sausage worth useful legal winner thank yellow"
	list, want := strings.Fields(plain), try.Value(readWords(nil, plain))
	var numbered, columns string
	for i, word := range list {
		numbered += fmt.Sprintf("%d. %s\r\n", i+1, strings.ToUpper(word))
	}
	for i := range 6 {
		columns += fmt.Sprintf("%d) %s\t%02d: %s\n", i+1, list[i], i+7, list[i+6])
	}
	swapped := slices.Concat(list[1:2], list[:1], list[2:])
	return []vector{
		good("plain", plain, want),
		good("numbered, in capitals", numbered, want),
		good("in two columns", columns, want),
		good("with commas and quotes", "“"+strings.Join(list, ", ")+".”", want),
		good("with a phone's marks", "\ufeffLegal\u00a0win\u00adner\u3000ｔｈａｎｋ "+strings.Join(list[3:], "  "), want),
		good("numbered from 0", "0 "+plain, want),
		bad("misspelt", strings.Replace(plain, "sausage", "sausege", 1), "malformed"),
		bad("one short", strings.Join(list[1:], " "), "malformed"),
		bad("one too many", plain+" zoo", "malformed"),
		bad("none", "", "malformed"),
		bad("two swapped", strings.Join(swapped, " "), "checksum"),
	}
}

// readWords gives the file of Alice's third key, and the mailboxes of those before it.
func readWords(_ *testing.T, input string) (fields, error) {
	w, err := words.Parse(input)
	if err != nil {
		return nil, err
	}
	key := format.RecoveryKey{Desk: alice, Secret: w.Key(home)}.WalletKey(home, 3)
	folder := try.Value(os.MkdirTemp("", "words"))
	defer func() { must(os.RemoveAll(folder)) }()
	path := filepath.Join(folder, "key")
	must(files.WriteKey(path, key))
	lines := strings.Fields(string(try.Value(os.ReadFile(path))))
	var earlier []string
	for _, k := range try.Value(files.ReadKey(path)).Earlier() {
		earlier = append(earlier, k.Address().String())
	}
	return fields{"recovery": w.Key(home).Address().String(), "key": lines[len(lines)-1],
		"earlier": strings.Join(earlier, " ")}, nil
}
