package payfile

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

var payee = client.KeyFromSeed([32]byte{1}).Address().String()

// read says what a file comes to. An @ stands for the payee.
func read(text, run string) string {
	rows, err := Read(strings.NewReader(strings.ReplaceAll(text, "@", payee)), run, fullMemory)
	if err != nil {
		return err.Error()
	}
	var said []string
	for _, row := range rows {
		if row.Flaw != nil {
			return fmt.Sprintf("line %d: %v", row.Line, row.Flaw)
		}
		said = append(said, fmt.Sprintf("%s %v %d %s %s", row.ID, row.To, row.Amount, row.Asset, row.Memo))
	}
	return strings.ReplaceAll(strings.Join(said, "|"), payee, "@")
}

func TestEveryWayOfSavingAFileGivesTheSameRows(t *testing.T) {
	const plain = "id,to,amount,asset,memo\npay-1,@,1250000,USD,\"März, \"\"A\"\";\nB\"\n17,@,5,EUR,\n"
	inUTF16 := func(order unicode.Endianness, text string) string {
		return try.Value(unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "@", payee)))
	}
	const tabs = "id\tto\tamount\tasset\tmemo\r\npay-1\t@\t1\u202f250\u202f000\tUSD\t\"März, \"\"A\"\";\r\nB\"\r\n17\t@\t5\tEUR\t\r\n"
	for name, text := range map[string]string{
		"plain":     plain,
		"Windows":   "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"two marks": "\ufeff\ufeff" + plain,
		"old Mac":   strings.ReplaceAll(plain, "\n", "\r"),
		"UTF-16":    inUTF16(unicode.BigEndian, plain), "Unicode text": inUTF16(unicode.LittleEndian, tabs),
		"German": "sep=;\n;;;;;\n# Name; ID ;Asset;To;Amount;Memo\nM\xfcller;pay-1;USD;@;1.250.000;\"März, \"\"A\"\";\nB\"\n;;;;;\n\n;\"=\"\"17\"\"\";EUR; @ ; 5",
	} {
		if got := read(text, ""); got != "pay-1 @ 1250000 USD März, \"A\";\nB|17 @ 5 EUR " {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func TestAnErrorNamesItsCause(t *testing.T) {
	const head = "id,to,amount,asset,memo\n"
	cases := map[string]string{
		"": "must name the columns", head: "no rows", "x1,@,5,USD": "must name the columns", "PK\x03\x04\x00": "workbook",
		"to,amount,asset\n@,5,USD": `no column "id"`, "to,Amount,amount,asset\n": "two columns",
		"id,to,amount,asset,Memos\nx1,@,5,USD,a": `column "memos"`, "id,,to,amount,asset\nx1,a,@,5,USD": "column 2, which has no name",
		head + "x1,@,5,USD,\"open": "not valid CSV", head + "\nx1,@,1,250,USD,": "line 3: it has 6 cells",
		head + "x1,@,5,USD,M\xe4rz": "not UTF-8", head + "x1,@a,5,USD": "address", head + ",@,5,USD": "id is empty", head + "März-x,@,5,USD": "ASCII",
	}
	for cause, amounts := range map[string][]string{
		"decimals": {"12.50", "12,5", "1,250", "1.250", "1250.00", "$1,250.00"}, "power of ten": {"1.23457E+11", "1E+06"}, "rounded": {"1234567890123450000"},
		"not a whole number": {"", "0", "-5", "(5)", "#REF!", "####", "5%", "18446744073709551616"},
	} {
		for _, amount := range amounts {
			cases[head+`x1,@,"`+amount+`",USD`] = cause
		}
	}
	for _, id := range []string{"007", "123456789012", "1.23457E+11", "12e3", "1-2", "march-1", "1-Mar", "2027-01-31T10:00:00Z", "TRUE", "=A1", "-x", "3 PM"} {
		cases[head+id+",@,5,USD"] = "may rewrite the id"
	}
	for text, cause := range cases {
		if got := read(text, ""); !strings.Contains(got, cause) {
			t.Errorf("%q gives %q, which lacks %q", text, got, cause)
		}
	}
}

func TestARowsIDNeverDependsOnItsPlace(t *testing.T) {
	for text, want := range map[string]string{
		"to,amount,asset\n" + strings.ToUpper(payee) + ",1000000000000000000,wei":             "may/@/wei @ 1000000000000000000 wei ",
		"id,to,amount,asset\nE17,@,\"=\"\"1234567890123450000\"\"\",wei":                      "may/E17 @ 1234567890123450000 wei ",
		"id,to,amount,asset\n12345678-1234-4e34-8234-12345678901a,@,18446744073709551615,wei": "may/12345678-1234-4e34-8234-12345678901a @ 18446744073709551615 wei ",
	} {
		if got := read(text, "may"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAFileThatWouldNotFitTheMemoryIsRefused(t *testing.T) {
	const memory = fullMemory >> 11 // for 256 KiB and 1,220 rows
	head, row := "id,to,amount,asset,memo\n", "x1,"+payee+",5,USD,"
	for text, fits := range map[string]bool{
		strings.Repeat(row+"\n", 1220):     true,
		strings.Repeat(row+"\n", 1221):     false,
		row + strings.Repeat("m", 255<<10): true,
		row + strings.Repeat("m", 300<<10): false,
	} {
		file := strings.NewReader(head + text)
		_, err := Read(file, "", memory)
		if fits != (err == nil) || !fits && !strings.Contains(err.Error(), "with 1 MiB of memory") || file.Len() > 0 {
			t.Errorf("a file of %d bytes gives %v, with %d unread", file.Size(), err, file.Len())
		}
	}
}
