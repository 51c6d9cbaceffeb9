package statement

import (
	"fmt"
	"math/big"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/deskd"
)

func TestCellsStayText(t *testing.T) {
	for text, want := range map[string]string{
		"order 17, a-b": "order 17, a-b",
		"=1+1":          "'=1+1",
		"  -2":          "'  -2",
		"@SUM(A1)":      "'@SUM(A1)",
		"＝1":            "'＝1",
		`a;=1;"+2`:      `a;'=1;'"+2`,
		"\t=1\r\n=2":    `\t=1\r\n=2`,
		"\x1b[2J\u202e": `\x1b[2J\u202e`,
	} {
		if got := cell(text); got != want {
			t.Errorf("%q became %q, want %q", text, got, want)
		}
	}
}

func TestAStatementShowsWhatNoNoteExplains(t *testing.T) {
	own := []entry{{Kind: kindReceived, Note: &deskd.Note{Asset: "USD", Amount: 5}}}
	before := map[string]string{"EUR": "9"}
	if !explains(own, before, map[string]string{"EUR": "9", "USD": "5"}) || explains(own, before, map[string]string{"EUR": "7", "USD": "8"}) {
		t.Error("a credit of 5 USD explains that much, and no more")
	}
	credit := client.Movement{Kind: client.MovementReceived, Asset: "USD", Amount: 5}
	posting := &client.Posting{
		Movements: []client.Movement{credit, credit},
		Adjusted:  map[string]*big.Int{"EUR": big.NewInt(-2), "USD": big.NewInt(3)},
	}
	got := ""
	for _, e := range merged(own, posting) {
		got += fmt.Sprintln(e.Kind, e.Amount, e.Asset)
	}
	if want := "received 5 USD\nreceived 5 USD\nlowered 2 EUR\nraised 3 USD\n"; got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestARowInCSVHasItsRefInTheLastColumn(t *testing.T) {
	ref := client.Ref{1, 2, 3}
	for want, e := range map[string]entry{
		ref.String(): {Kind: kindPaid, Note: &deskd.Note{Asset: "USD", Amount: 5, Ref: ref}},
		"":           {Kind: kindGap},
	} {
		record, last := e.record(), len(csvColumns)-1
		if len(record) != len(csvColumns) || csvColumns[last] != "ref" || record[last] != want {
			t.Errorf("the columns %q have %q, want the ref %q", csvColumns, record, want)
		}
	}
}
