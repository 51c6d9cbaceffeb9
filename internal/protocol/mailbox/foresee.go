package mailbox

import (
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/protocol/host"
	"noterelay.example/noterelay/internal/protocol/kv"
)

// foreseenRuns is how many of a mailbox's runs, or of a transition's, are read ahead. Few wallets have more.
const foreseenRuns = 16

// ForeseeScan reads ahead what Usage does, and the start of a Scan.
func ForeseeScan(f *host.Foresight, mailbox format.Address) {
	var u Usage
	if !f.Load(f.Key(host.TableMailbox, mailbox), &u) {
		return
	}
	runs := f.Key(host.TableRun, mailbox)
	if u.Front+1 == u.End {
		f.Touch(runs.Uint(u.Front))
	} else {
		f.TouchRange(runs.Uint(u.Front), runs.Uint(u.End), foreseenRuns)
	}
}

// ForeseeFind reads ahead what Find does for a transition's sources. It stops at
// the first that is still in the index.
func ForeseeFind(f *host.Foresight, mailbox format.Address, sources []format.Source) {
	for _, source := range sources[:min(len(sources), foreseenRuns)] {
		var at slot
		if !f.Load(entryKey(f.Net.ShardOf(mailbox), source.Position), &at) {
			return
		}
		f.Touch(blockKey(at.Arrival / kv.BlockSlots))
	}
}
