package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"
)

// fileServer is http.FileServerFS for files that never change. It compresses each once, and names
// it by an ETag, so that a browser on a slow line fetches little, and that only after an upgrade.
func fileServer(files fs.FS) http.Handler {
	plain := http.FileServerFS(files)
	var packed sync.Map // the function that returns each packedFile, by name
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := strings.TrimPrefix(r.URL.Path, "/")
		if strings.HasSuffix(r.URL.Path, "/") {
			name += "index.html"
		}
		found, known := packed.Load(name)
		if !known {
			data, err := fs.ReadFile(files, name)
			if err != nil {
				plain.ServeHTTP(w, r)
				return
			}
			found, _ = packed.LoadOrStore(name, sync.OnceValue(func() packedFile { return pack(data) }))
		}
		file, header := found.(func() packedFile)(), w.Header()
		header.Set("Cache-Control", "no-cache")
		header.Set("Vary", "Accept-Encoding")
		header.Set("ETag", file.tag)
		if !takesGzip(r) {
			plain.ServeHTTP(w, r)
			return
		}
		header.Set("Content-Encoding", "gzip")
		header.Set("Content-Type", mime.TypeByExtension(path.Ext(name)))
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(file.gzipped))
	})
}

type packedFile struct {
	tag     string // weak, since both encodings have it
	gzipped []byte
}

func pack(data []byte) packedFile {
	var out bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&out, gzip.BestCompression) // fails only for a wrong level
	_, _ = packer.Write(data)                                    // a buffer takes anything
	_ = packer.Close()
	digest := sha256.Sum256(data)
	return packedFile{fmt.Sprintf(`W/"%x"`, digest[:12]), out.Bytes()}
}

func takesGzip(r *http.Request) bool {
	for offer := range strings.SplitSeq(r.Header.Get("Accept-Encoding"), ",") {
		coding, weight, weighted := strings.Cut(strings.ReplaceAll(offer, " ", ""), ";q=")
		if coding == "gzip" {
			return !weighted || strings.Trim(weight, "0.") != ""
		}
	}
	return false
}
