package devnet

import (
	"os"
	"testing"

	"noterelay.example/noterelay/internal/node/nodeconf"
)

func TestADisposableNodeGetsOnlyTheSettingsInUse(t *testing.T) {
	node := Node{Dir: t.TempDir()}
	net := &Net{Shape: Shape{Disposable: true}}
	if err := net.saveConfig(node, &nodeconf.File{Index: 2, Data: "data"}); err != nil {
		t.Fatal(err)
	}
	if text, err := os.ReadFile(node.ConfigFile()); err != nil || string(text) != "data = 'data'\nindex = 2\n" {
		t.Errorf("got %q, %v", text, err)
	}
}
