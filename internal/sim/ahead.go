package sim

import (
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/protocol/host"
)

// sendAheadSoon has the node send its appends and accepts ahead of its disk, if the world says so.
func (n *Node) sendAheadSoon() {
	if n.w.Ahead == 0 || n.sendingAhead || !n.Core.Unsent() {
		return
	}
	n.sendingAhead = true
	n.after(n.w.Within(n.w.Ahead), func() {
		n.input(func() {
			n.sendingAhead = false
			n.Core.SendAhead()
		})
	})
}

// postUrgent sends the mail that does not wait for the disk.
func (n *Node) postUrgent() {
	mail := n.Core.Urgent()
	n.showCommits(mail)
	n.post(mail)
}

// showCommits gives the oracle the certificates behind the outputs that leave ahead. No disk may hold them yet.
func (n *Node) showCommits(mail host.Mail) {
	for _, letter := range mail.Peers {
		for _, m := range letter.Envelope.Messages {
			b, isAppend := m.Body.(*wire.Append)
			if !isAppend {
				continue
			}
			for _, run := range b.Runs {
				for _, note := range run.Notes {
					if note.Stamp != nil {
						n.w.Oracle.Certified(n.Core.Certificate(note.Stamp.Partition))
					}
				}
			}
		}
	}
}
