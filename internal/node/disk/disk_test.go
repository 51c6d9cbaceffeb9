package disk

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/protocol/kv"
)

func TestInconsistentStateStopsTheNodeAndKeepsItsStore(t *testing.T) {
	folder := Config{Data: "data"} // with no file system to change
	err := folder.Recover(context.Background(), fmt.Errorf("%w: a test", kv.ErrInconsistent))
	if !errors.Is(err, kv.ErrInconsistent) || !strings.Contains(err.Error(), "data is left as it is") {
		t.Errorf("got %v", err)
	}
}
