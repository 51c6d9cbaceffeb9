package cluster

import (
	"testing"

	"noterelay.example/noterelay/internal/protocol/placement"
)

func TestAPingTellsALoneNodeThatItHasASibling(t *testing.T) {
	g := &siblings{Cluster: &Cluster{members: map[uint32]placement.Member{0: {}}}}
	g.AckPayload()
	if !g.planner.Joins {
		t.Fatal("it would still take itself for the only node after a silence")
	}
}
