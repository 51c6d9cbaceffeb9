package node

import (
	"testing"

	"noterelay.example/noterelay/internal/store"
)

func TestSocketsAlwaysLeaveTheStoreItsFiles(t *testing.T) {
	for _, files := range []int{leastFiles, 1024, 20_000, 1 << 20} {
		for ports, web := range map[int]string{1: "", 2: ":443"} {
			room := Config{MaxConnections: DefaultMaxConnections, Web: web, Limits: Limits{Files: files}}.room()
			used := ports*(room.Clients+room.Handshakes) + 2*room.Peers + store.OpenFiles(files) + otherFiles(files)
			if used > files || min(room.Clients, room.Peers, room.Handshakes) < 8 {
				t.Errorf("with %d files and %d ports, the room is %+v, which takes %d", files, ports, room, used)
			}
		}
	}
}

func TestTheHeapKeepsWithinTheMemoryLimit(t *testing.T) {
	small := Limits{Memory: 150 << 20}
	if got := small.heapCeiling() + store.CacheBytes(small.Memory); got > small.Memory {
		t.Errorf("150 MiB allow a heap and a cache of %d bytes", got)
	}
}
