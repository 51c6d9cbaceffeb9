package payfile

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"noterelay.example/noterelay/internal/testnet/try"
)

func readAmounts(text string) (rows string, _ error) {
	err := ReadSheet(strings.NewReader(text), []string{"id", "amount"}, func(_ int, cell Cells) error {
		amount, err := Amount(cell("amount"), 2)
		rows += fmt.Sprint(Text(cell("id")), "=", amount, " ")
		return err
	})
	return rows, err
}

func TestASheetIsReadAsSpreadsheetsSaveIt(t *testing.T) {
	tabs := "ID\tAmount\tName\r\na\t1.234,50\tx\r\n\t\t\r\n007\t2\t\r\n"
	for _, text := range []string{
		"id,amount\na,1234.5\n007,2",
		"\ufeffname,id,amount\r\n\"x, \"\"y\"\"\nz\",a,\"1,234.50\"\r\n\r\n,\"=\"\"007\"\"\",2.00\r\n,,\r\n",
		"sep=;\nid;amount;name\ra;1 234,5;M\xfcller\r007;2,0000\r",
		try.Value(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(tabs)),
		try.Value(unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(tabs)),
	} {
		if rows, err := readAmounts(text); err != nil || rows != "a=123450 007=200 " {
			t.Errorf("%q gives %q, %v", text, rows, err)
		}
	}
}

func TestASheetsErrorNamesItsRow(t *testing.T) {
	for _, row := range []string{
		"b,12,50", "b,", "b,0", "b,-1", "b,1.005.5", "b,1E+3", "b,1.230", "b,0.125", `b,"1,2,3"`, `b",1`, `"b,1`,
		"b,184467440737095517",
	} {
		if _, err := readAmounts("id,amount\na,1\n\n" + row); err == nil || !strings.Contains(err.Error(), "line 4") {
			t.Errorf("%q gives %v", row, err)
		}
	}
}
