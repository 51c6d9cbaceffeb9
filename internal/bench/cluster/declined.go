package cluster

import (
	"context"
	"regexp"
	"strconv"
	"sync"
	"time"
)

// Asking more nodes than this every second would be a load of its own.
const maxAsked = 50

var declinedLine = regexp.MustCompile(`(?m)^noterelay_declined_total\{reason="(\w+)"\} (\S+)$`)

// sampleDeclines reads how many requests each node has declined. A node that is down or frozen keeps its last counts.
func (m *meter) sampleDeclines(members []*member) {
	if len(members) > maxAsked {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, node := range members {
		asking.Go(func() { m.askDeclines(ctx, node) })
	}
}

func (m *meter) askDeclines(ctx context.Context, node *member) {
	pid, _ := node.PID()
	port, err := node.Admin()
	if err != nil || pid == 0 {
		return
	}
	page, err := port.Metrics(ctx)
	if err != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, match := range declinedLine.FindAllSubmatch(page, -1) {
		count, _ := strconv.ParseFloat(string(match[2]), 64)
		key := declineKey{pid, string(match[1])}
		if added := int(count) - m.declined[key]; added > 0 {
			m.usage.Declined[key.reason] += added
			m.declined[key] += added
		}
	}
}

type declineKey struct {
	pid    int
	reason string
}
