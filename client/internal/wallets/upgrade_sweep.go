package wallets

func TableEnd(table string) string { return string([]byte{table[0] + 1}) }
