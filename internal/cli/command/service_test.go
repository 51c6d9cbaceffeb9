package command

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestALogThatIsNotReadDropsLinesAndSaysHowMany(t *testing.T) {
	reader, writer := io.Pipe()
	log := newServiceLog(writer, TextLog)
	const written = 2 * logBacklog
	for i := range written {
		_, _ = fmt.Fprintln(log, i)
	}
	lines, kept := bufio.NewScanner(reader), 0
	for lines.Scan() && !strings.Contains(lines.Text(), "missing") {
		kept++
	}
	if kept < logBacklog || !strings.HasSuffix(lines.Text(), fmt.Sprint("lines=", written-kept)) {
		t.Errorf("after %d of %d lines it says %q", kept, written, lines.Text())
	}
}
