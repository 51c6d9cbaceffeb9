package payfile

import (
	"strings"
	"testing"
)

func TestARowThatCanBeReadInTwoWaysIsRefused(t *testing.T) {
	for text, cause := range map[string]string{
		"to,asset,amount,memo\n@,USD,1,250":                             "line 2: 1,250 may be one number",
		"to,asset,amount,memo\n@,EUR,5,x\n@,USD,12,50":                  "line 3: 12,50 may be one number",
		"to,asset,amount,memo,#note\n@,USD,1,250.00,wages":              `write 1,"250.00"`,
		"to,asset,amount,memo,#note\n@,USD,1,250,000":                   "may be one number",
		"to,asset,amount,id,memo,#team\n@,USD,1,250,000,pay-1":          "line 2: 1,250,000 may be one number",
		"to,asset,amount,id,#a,#b,#c\n@,USD,1,250,000,000.00,pay-1":     "1,250,000,000.00 may be one number",
		"to,asset,amount,id,memo,#team\n@,USD,12,50,000,pay-1":          "12,50,000 may be one number",
		"to,asset,#gross,amount,memo,#team\n@,USD,1,250,250,9000":       `"#gross" and "amount"`,
		"to,amount,asset,memo\n@,1,250,USD":                             "may be one number",
		"to,asset,#gross,amount,memo\n@,USD,1,250,9000":                 `"#gross" and "amount"`,
		"to,asset,amount,\n@,USD,1,250":                                 "line 2: it has 4 cells under 3 named columns",
		"to,amount,asset,memo\n@,1,USD,x\n@,1,EUR,\"\n@,1,JPY,\"\n":     "line 3: the quotes around",
		"to;amount;asset;memo\n@;1;EUR; \"\n@;1;JPY; \"\n":              "ditto mark",
		"#name,to,amount,asset\n\",@,1,EUR\n\",@,1,JPY\n":               "ditto mark",
		"to,asset,#name,amount,#team,memo\n@,USD,\",500,\",1700":        "ditto mark",
		"to,amount,asset,memo\n@,1,EUR,\"bolts\n@,1,JPY,pipes of 5\"\n": "line 2: the quotes around",
		"to,amount,asset,\"\n@,1,EUR,\"\n@,1,JPY\n":                     "in the row of column names",
	} {
		if got := read(text, "run"); !strings.Contains(got, cause) {
			t.Errorf("%q gives %q, which lacks %q", text, got, cause)
		}
	}
}

func TestNumbersBesideAnAmountArePayableWhereTheyHaveOneReading(t *testing.T) {
	for text, want := range map[string]string{
		"to,amount,asset,memo\n@,1,USD,250":                    "1 USD 250",
		"to,asset,amount,memo\n@,USD,1,\"250\"":                "1 USD 250",
		"to,asset,amount,memo\n@,USD,\"1\",250":                "1 USD 250",
		"to, asset, amount, memo\n@, USD, 1, 250":              "1 USD 250",
		"to;asset;amount;memo\n@;USD;1;250":                    "1 USD 250",
		"to,amount,memo,asset\n@,1,250,USD":                    "1 USD 250",
		"to,asset,memo,amount\n@,USD,17,250":                   "250 USD 17",
		"to,asset,amount,memo\n@,USD,500,20270131":             "500 USD 20270131",
		"to,asset,amount,memo\n@,USD,1250,250":                 "1250 USD 250",
		"to,asset,id,amount,memo\n@,USD,17,250,1001":           "250 USD 1001",
		"to,asset,amount,id\n@,USD,500,17":                     "500 USD ",
		"to,asset,amount,id,memo\n@,USD,500,170,001":           "500 USD 001",
		"to,asset,amount,id,memo,#x\n@,USD,1,\"250\",000,a":    "1 USD 000",
		"to,asset,amount,id,memo,#x\n@,USD,5,17,01,a":          "5 USD 01",
		"to,asset,id,amount,memo,#x\n@,USD,17,250,1001,9":      "250 USD 1001",
		"#row,to,amount,asset,,\n0,@,5,USD,,":                  "5 USD ",
		"to,amount,asset,memo\n@,5,USD,\"1 Elm St,\nA, B, C\"": "5 USD 1 Elm St,\nA, B, C",
	} {
		if got := read(text, "run"); !strings.HasSuffix(got, " @ "+want) {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}
