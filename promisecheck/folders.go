package main

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"strconv"

	"noterelay.example/noterelay/client"
)

// newFolder names a state folder that nobody has used.
func (r *run) newFolder() string {
	return filepath.Join(r.scratch, "folder-"+strconv.FormatUint(r.folders.Add(1), 10))
}

// openWriter opens a writer that discard can clear away. No other writer may use its state folder.
func (r *run) openWriter(c *client.Client, key client.Key, options client.WriterOptions) *client.Writer {
	w := must(c.OpenWriter(context.Background(), key, options))
	if options.State != "" {
		r.folderOf.Store(w, options.State)
	}
	return w
}

// discard crashes a writer, and deletes the folder that openWriter noted. Each takes megabytes, and a run makes thousands.
func (r *run) discard(w *client.Writer) {
	w.Crash()
	if folder, ok := r.folderOf.LoadAndDelete(w); ok {
		if err := os.RemoveAll(folder.(string)); err != nil {
			log.Print(err)
		}
	}
}
