package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"noterelay.example/noterelay/internal/node"
	"noterelay.example/noterelay/internal/node/admin"
	"noterelay.example/noterelay/internal/outlook"
	"noterelay.example/noterelay/internal/testnet/try"
)

// A stallingBucket holds small files, and can stop answering.
type stallingBucket struct {
	files  sync.Map
	stalls atomic.Bool
	ended  context.Context
}

func (b *stallingBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if b.stalls.Load() {
		<-b.ended.Done()
	}
	name := strings.TrimPrefix(r.URL.Path, "/bucket/")
	switch file, found := b.files.Load(name); {
	case r.Method == http.MethodPut:
		var size int
		body, _ := io.ReadAll(r.Body)
		head, chunk, _ := bytes.Cut(body, []byte("\r\n"))
		if _, err := fmt.Sscanf(string(head), "%x;", &size); err == nil && size <= len(chunk) {
			b.files.Store(name, chunk[:size])
		}
	case r.URL.Query().Has("prefix"):
		list := ""
		for name, file := range b.files.Range {
			if strings.HasPrefix(name.(string), r.URL.Query().Get("prefix")) {
				list += fmt.Sprintf("<Contents><Key>%s</Key><Size>%d</Size></Contents>", name, len(file.([]byte)))
			}
		}
		_, _ = io.WriteString(w, "<ListBucketResult>"+list+"</ListBucketResult>")
	case found:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(file.([]byte)))
	default:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

func TestANodeWhoseOwnArchiveHangsSaysSo(t *testing.T) {
	try.Long(t)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
		t.Setenv(name, "test")
	}
	bucket := &stallingBucket{ended: t.Context()}
	server := httptest.NewServer(bucket)
	t.Cleanup(server.Close)
	r := newSoleRig(t, oneEach, alone, func(c *node.Config) {
		c.Archive = fmt.Sprint(server.URL, "/bucket/", c.Network.OperatorOf(c.Key.Address()))
	})
	r.await("the archive is checked", r.first(0).callsItselfWhole)
	bucket.stalls.Store(true)
	var holding admin.Holding
	r.await("the archive ails", func() bool {
		holding = try.Value(r.first(0).admin().Holding(t.Context()))
		return holding.Copy == outlook.Ailing
	})
	if !holding.Unchecked {
		t.Errorf("it says %+v", holding)
	}
}
