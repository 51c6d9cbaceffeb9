package watch

import (
	"fmt"

	"noterelay.example/noterelay/internal/outlook"
)

func summarizeTellers(tellers []outlook.Teller) string {
	var slow, unknown int
	var longest uint64
	for _, teller := range tellers {
		if teller.Waited == nil {
			unknown++
			continue
		}
		longest = max(longest, *teller.Waited)
		if teller.Slow {
			slow++
		}
	}
	switch {
	case len(tellers) == 0:
		return ""
	case slow > 0:
		return fmt.Sprintf("Tellers:\t%d of %d are stopped or behind, so their wallets' payments wait, for %v so far\n",
			slow, len(tellers), millis(longest))
	case unknown > 0:
		return fmt.Sprintf("Tellers:\tunknown for %d of %d, since no operator that votes for them lists them in its network file\n",
			unknown, len(tellers))
	}
	return fmt.Sprintf("Tellers:\t%v behind their orders\n", millis(longest))
}

func listTellers(tellers []outlook.Teller) string {
	if len(tellers) == 0 {
		return ""
	}
	// Each treasury numbers its own tellers, so each has a table.
	table, several := "", tellers[0].Treasury != tellers[len(tellers)-1].Treasury
	for i, teller := range tellers {
		if i == 0 || teller.Treasury != tellers[i-1].Treasury {
			if several {
				table += fmt.Sprintf("\nTreasury %v:", teller.Treasury)
			}
			table += "\nTELLER\tOLDEST ORDER\tADDRESS\n"
		}
		waited := "unknown"
		if teller.Waited != nil {
			waited = millis(*teller.Waited).String()
		}
		table += fmt.Sprintf("%d\t%s\t%v\n", teller.Number, waited, teller.Address)
	}
	return table
}
