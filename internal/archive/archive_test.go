package archive

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"noterelay.example/noterelay/internal/protocol/pack"
	"noterelay.example/noterelay/internal/testnet/try"
)

func keepsTheContract(t *testing.T, b pack.Bucket) {
	if _, err := b.Read("a/none", 0, 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file gives %v", err)
	}
	data := make([]byte, 20<<20)
	_, _ = rand.Read(data)
	try.OK(t, b.Create("a/b/large", data), b.Create("a/b/small", []byte("first")), b.Create("a/bb/other", []byte("x")))
	if err := b.Create("a/b/small", []byte("second")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Create gives %v", err)
	}
	for _, read := range []struct {
		name         string
		offset, size uint64
		want         []byte
	}{
		{"a/b/large", 0, 20 << 20, data}, {"a/b/large", 7, 1, data[7:8]}, {"a/b/large", 0, 1, data[:1]},
		{"a/b/small", 0, 100, []byte("first")}, {"a/b/small", 3, 100, []byte("st")}, {"a/b/small", 50, 1, nil},
	} {
		if got, err := b.Read(read.name, read.offset, read.size); err != nil || !bytes.Equal(got, read.want) {
			t.Errorf("%d bytes of %s from %d give %d: %v", read.size, read.name, read.offset, len(got), err)
		}
	}
	if sizes := try.Value(b.List("a/b")); !maps.Equal(sizes, map[string]uint64{"a/b/large": 20 << 20, "a/b/small": 5}) {
		t.Errorf("the folder has %v", sizes)
	}
	if sizes := try.Value(b.List("none")); len(sizes) > 0 {
		t.Errorf("a missing folder has %v", sizes)
	}
}

func TestAFolder(t *testing.T) { keepsTheContract(t, try.Value(Open(t.TempDir()+"/new"))) }

func TestABucket(t *testing.T) {
	server := os.Getenv("NOTERELAY_TEST_S3")
	if server == "" {
		t.Skip("set NOTERELAY_TEST_S3 to a test server, such as http://127.0.0.1:8333, and its keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	name := "test-" + strings.ToLower(rand.Text())
	b := try.Value(openS3(server + "/" + name + "/some/prefix"))
	_, readErr := b.Read("OWNER", 0, 1)
	_, listErr := b.List("a")
	if readErr == nil || errors.Is(readErr, fs.ErrNotExist) || listErr == nil {
		t.Errorf("a bucket that does not exist passes for an empty one: %v, %v", readErr, listErr)
	}
	try.OK(t, b.client.MakeBucket(t.Context(), name, minio.MakeBucketOptions{}))
	keepsTheContract(t, b)
}

func setTestKeys(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION", "AWS_SESSION_TOKEN"} {
		t.Setenv(name, "test")
	}
}

func TestAServiceThatTakesNoConditionAndNeedsAChecksumStoresEachFileOnce(t *testing.T) {
	setTestKeys(t)
	sum := md5.Sum([]byte("first"))
	var stored atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		switch {
		case r.Method == http.MethodGet && stored.Load() == 0:
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		case r.Method == http.MethodGet:
		case r.Header.Get("If-None-Match") != "":
			http.Error(w, "<Error><Code>NotImplemented</Code></Error>", http.StatusNotImplemented)
		case r.Header.Get("Content-Md5") != base64.StdEncoding.EncodeToString(sum[:]):
			http.Error(w, "<Error><Code>InvalidRequest</Code></Error>", http.StatusBadRequest)
		default:
			stored.Add(1)
		}
	}))
	defer server.Close()
	b := try.Value(Open(server.URL + "/bucket"))
	try.OK(t, b.Create("file", []byte("first")))
	if err := b.Create("file", []byte("first")); !errors.Is(err, fs.ErrExist) || stored.Load() != 1 {
		t.Errorf("a second Create gives %v, after %d writes", err, stored.Load())
	}
}

func TestARangeIsReadRightlyOrNotAtAllWhateverTheBucketMakesOfIt(t *testing.T) {
	setTestKeys(t)
	const file = "0123456789"
	for _, answer := range []struct{ contentRange, body, want string }{
		{"bytes 4-6/10", file[4:7], "456"}, {"", file, "456"}, {"bytes 2-9/10", file[2:], "456"}, {"", "01", ""},
		{"bytes 5-7/10", file[5:8], "an error"}, {"nonsense", file, "an error"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			if answer.contentRange != "" {
				w.Header().Set("Content-Range", answer.contentRange)
				w.WriteHeader(http.StatusPartialContent)
			}
			_, _ = w.Write([]byte(answer.body))
		}))
		got, err := try.Value(Open(server.URL+"/bucket")).Read("file", 4, 3)
		if err != nil {
			got = []byte("an error")
		}
		if string(got) != answer.want {
			t.Errorf("%+v gives %q: %v", answer, got, err)
		}
		server.Close()
	}
}

func TestOnlyTheBucketItselfSaysThatAFileIsMissing(t *testing.T) {
	setTestKeys(t)
	for body, missing := range map[string]bool{
		"<Error><Code>NoSuchKey</Code></Error>": true, "404 page not found": false, "<html><body>Not Found</body></html>": false, "": false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("X-Amz-Security-Token") != "test" {
				t.Error("the session's token was not sent")
			}
			http.Error(w, body, http.StatusNotFound)
		}))
		if _, err := try.Value(Open(server.URL+"/bucket")).Read("OWNER", 0, 1); err == nil || errors.Is(err, fs.ErrNotExist) != missing {
			t.Errorf("%q gives %v", body, err)
		}
		server.Close()
	}
}

func TestABadAddressIsRefusedWithoutItsSecret(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for place, want := range map[string]string{
		"s3://bucket":                         "not a bucket's address",
		"https://127.0.0.1":                   "not a bucket's address",
		"https://me:hunter2@127.0.0.1/bucket": "no keys in it",
		"https://127.0.0.1/bucket":            "AWS_ACCESS_KEY_ID",
	} {
		if _, err := Open(place); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gives %v", place, err)
		}
	}
}
