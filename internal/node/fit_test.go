package node

import (
	"testing"

	"noterelay.example/noterelay/internal/store"
)

func TestSocketsAlwaysLeaveTheStoreItsFiles(t *testing.T) {
	for _, files := range []int{leastFiles, 1024, 20_000, 1 << 20} {
		for ports, web := range map[int]string{1: "", 2: ":443"} {
			room := Config{MaxConnections: DefaultMaxConnections, Web: web, Limits: Limits{Files: files}}.room()
			used := ports*(room.Clients+room.Handshakes) + 2*room.Peers + store.OpenTables(files) + otherFiles
			if used > files || min(room.Clients, room.Peers, room.Handshakes) < 8 {
				t.Errorf("with %d files and %d ports, the room is %+v, which takes %d", files, ports, room, used)
			}
		}
	}
}

func TestTheHeapKeepsWithinTheMemoryLimit(t *testing.T) {
	small, large := Limits{Memory: 150 << 20}, Limits{Memory: 64 << 30}
	if got := small.heapLimit(1<<30) + store.CacheBytes(small.Memory); got > small.Memory {
		t.Errorf("150 MiB allow a heap and a cache of %d bytes", got)
	}
	if large.heapLimit(0) != memoryGoal || large.heapLimit(2<<30) != 3<<30 {
		t.Errorf("a large machine's heap is limited to %d, and under load to %d", large.heapLimit(0), large.heapLimit(2<<30))
	}
}
