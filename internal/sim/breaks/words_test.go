package breaks

// inWords is inEconomy for the runs that have recovery words and staff keys.
func inWords(name, symptom, file, old, replacement string) breakage {
	return broken(name, "economy.TestWordsBreakNoRule", symptom, edit{"money/" + file, old, replacement})
}

const heedsAnother = "heeded another key"

var wordsRules = []breakage{
	// Who acts for a wallet
	inWords("an earlier key is heeded", heedsAnother, "custody.go", "a.mailbox(note.From) == note.signer()",
		"a.mailbox(note.From) == note.signer() || note.mandate == nil"),
	inWords("a mandate's signer is not checked", heedsAnother, "custody.go", "case note.From != m.Signer():",
		"case false:"),
	inWords("a custody's signatures are not checked", heedsAnother, "custody.go",
		"case !named.Grants(d.facts.Net, m.Wallet):", "case false:"),
	inWords("other words replace the first", heedsAnother, "custody.go", "named.Recovery != held.Recovery || ", ""),
	inWords("an earlier generation comes back", heedsAnother, "custody.go", "named.Generation <= held.Generation",
		"named.Generation == held.Generation || named.Generation == 0"),
	inWords("a frozen wallet gets words", "heeded another key", "custody.go", "case isFirst && a.Controls.Frozen:",
		"case false:"),
	inWords("a replaced key's chain gives the account up", "controls broken", "book.go",
		"s.Payee == note.From && d.isShutOut(note)", "false"),

	// What a recovery does
	inWords("a thief's offer outlasts a recovery", "not told", "custody.go", "d.releaseEnded(m.Wallet, slip.ReplacedKey)",
		""),
	inWords("a recovery thaws", "controls broken", "custody.go", "a.Holder, a.Replaced,",
		"a.Controls.Frozen = false\na.Holder, a.Replaced,"),
	inWords("a recovery forgets the ids", "lasting record rewritten", "custody.go", "a.Holder, a.Replaced,",
		"a.Latest = 0\na.Holder, a.Replaced,"),
	inWords("an earlier key keeps its last balance", "not told", "custody.go", "!d.facts.Full(earlier)", "false"),

	// The new mailbox
	inWords("advices go to the thief", "not told", "teller.go", "mailbox := a.mailbox(*to);", "mailbox := *to;"),
	inWords("a held advice goes to the thief", "false advice", "returns.go", "held.To = a.mailbox(held.To)",
		"held.To = format.Address([]byte(key[1:]))"),
	inWords("a thief's full mailbox stops the owner's income", "changed untold", "teller.go", "payee.mailbox(t.Payee)",
		"t.Payee"),

	// Staff
	inWords("a staff key never ends", "controls broken", "staff.go", "d.facts.Now < s.Until", "true"),
	inWords("staff can move their key's end", "controls broken", "staff.go", "mac.Write(", "staff.Until = 0\nmac.Write("),
}
