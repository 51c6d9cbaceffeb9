package cli

import (
	"errors"
	"os"
	"strings"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestALockedKeyNeedsItsPassphraseAndKeepsItsSettings(t *testing.T) {
	try.Long(t)
	t.Chdir(t.TempDir())
	t.Setenv(command.PassphraseVariable, "")
	key := client.GenerateKey()
	if err := errors.Join(client.SaveKey("a.key", key), files.CreditAnyone("a.key"),
		os.WriteFile("first", []byte("\ufefftwo wörds \r\n"), 0o600), os.WriteFile("second", []byte("other"), 0o600),
		os.WriteFile("empty", []byte("\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	expect := func(passphraseFile, args string, wantStatus int, want string) {
		t.Helper()
		t.Setenv(command.PassphraseVariable, passphraseFile)
		status, stdout, stderr := execute(t, strings.Fields(args)...)
		if status != wantStatus || !strings.Contains(stdout+stderr, want) || strings.Contains(stderr, "hunter2") {
			t.Fatalf("%s exits with %d, and prints %s%s", args, status, stdout, stderr)
		}
	}
	expect("", "lock --key a.key --new empty", 2, "is empty")
	expect("", "lock --key a.key --new first", 0, "is locked")
	if text, _ := os.ReadFile("a.key"); strings.Contains(string(text), "nrsecret") {
		t.Fatalf("the secret is still in the file: %s", text)
	}
	if _, err := client.LoadKey("a.key"); !errors.Is(err, client.ErrKeyLocked) {
		t.Fatalf("without a passphrase: %v", err)
	}
	if got, err := client.LoadLockedKey("a.key", "two wörds "); err != nil || got.Seed() != key.Seed() {
		t.Fatalf("with the passphrase: %v", err)
	}
	expect("second", "address --key a.key", 2, "does not open")
	expect("hunter2", "address --key a.key", 2, "the file of the passphrase")
	expect("", "status --network a.key", 2, "is a secret key")

	if err := files.MarkDeskKey("a.key"); err != nil {
		t.Fatal(err)
	}
	expect("first", "lock --key a.key --new second", 0, "is locked")
	expect("first", "unlock --key a.key", 2, "does not open")
	expect("second", "unlock --key a.key", 0, "no passphrase")
	got, err := client.LoadKey("a.key")
	isDesk, _ := files.IsDeskKey("a.key")
	credited, _ := files.CreditedSenders("a.key")
	if err != nil || got.Seed() != key.Seed() || !isDesk || len(credited) != 1 {
		t.Fatalf("after unlocking: error %v, a desk's %t, credits %v", err, isDesk, credited)
	}
}

func TestAKeyThatIsMadeLockedShowsDamage(t *testing.T) {
	try.Long(t)
	t.Chdir(t.TempDir())
	t.Setenv(command.PassphraseVariable, "passphrase")
	if err := os.WriteFile("passphrase", []byte("a long one\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, address, _ := execute(t, "keygen", "--out", "a.key", "--lock")
	if key, err := client.LoadLockedKey("a.key", "a long one"); err != nil || key.Address().String()+"\n" != address {
		t.Fatalf("keygen printed %q, and its file gives %v, %v", address, key.Address(), err)
	}
	text, _ := os.ReadFile("a.key")
	if err := os.WriteFile("a.key", text[:len(text)-3], 0o600); err != nil {
		t.Fatal(err)
	}
	if status, _, stderr := execute(t, "address", "--key", "a.key"); status != 2 || !strings.Contains(stderr, "damaged") {
		t.Fatalf("a file that was cut short exits with %d: %s", status, stderr)
	}
}
