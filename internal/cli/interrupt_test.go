package cli

import (
	"context"
	"io"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/cli/command"
)

func TestAStoppedCommandDoesNotWaitForItsReader(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	stop()
	unread, output := io.Pipe()
	defer func() { _ = unread.Close() }()
	var stderr strings.Builder
	if status := Main(ctx, []string{"version"}, output, &stderr); status != command.StatusFailed || !strings.Contains(stderr.String(), command.ErrUnread.Error()) {
		t.Errorf("exit status %d: %s", status, &stderr)
	}
}
