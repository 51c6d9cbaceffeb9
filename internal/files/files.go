// Package files reads and writes the files that people handle: the network
// file, keys, tokens, accounts and saved proofs. Errors name the file and, where
// there is one, the line. Text is UTF-8, or UTF-16 with a byte order mark, with any line ends.
package files

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxFileBytes = 4 << 20
	// The report of a close has a proof for each member and asset.
	maxReportBytes = 1 << 30
	reportStart    = "-----BEGIN NOTERELAY REPORT"
)

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// ReadText returns a small text file as UTF-8 without a byte order mark, and with LF line ends.
func ReadText(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	reader, limit := transform.NewReader(f, unicode.BOMOverride(transform.Nop)), maxFileBytes
	text, err := io.ReadAll(io.LimitReader(reader, maxFileBytes+1))
	if err == nil && len(text) > limit && bytes.Contains(text, []byte(reportStart)) {
		limit = maxReportBytes
		text, err = io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(text), reader), maxReportBytes+1))
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return nil, err
	}
	if len(text) > limit {
		return nil, fmt.Errorf("%s is over the limit of %d bytes: is it the right file?", path, limit)
	}
	if bytes.IndexByte(text, 0) >= 0 {
		return nil, fmt.Errorf("%s is not plain text, or is in an unknown encoding: save it as UTF-8 text", path)
	}
	return []byte(lineEnds.Replace(string(text))), nil
}

// Replace durably writes a file. A crash leaves the old content or the new.
// If path is a symbolic link, the link stays, and the file that it leads to changes.
func Replace(path string, data []byte, mode fs.FileMode) error {
	if _, err := os.Lstat(path); err == nil {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			return fmt.Errorf("%s cannot be replaced: it is not a plain file, nor a link to one", path)
		}
		path, err = filepath.EvalSymlinks(path)
		if err != nil {
			return err
		}
	}
	return publish(path, data, mode, os.Rename, true)
}

// ReplaceUnsynced is Replace for a mere hint. It never waits for a sync, so a power cut may leave the file old or damaged.
func ReplaceUnsynced(path string, data []byte, mode fs.FileMode) error {
	return publish(path, data, mode, os.Rename, false)
}

// Create is Replace for a file that must not exist yet. If it does, the error is fs.ErrExist.
func Create(path string, data []byte, mode fs.FileMode) error {
	return publish(path, data, mode, renameToNew, true)
}

// renameToNew takes the name with an empty file, and then replaces that. A hard link would do
// both at once, but FAT and some network file systems have none. A crash may leave the empty file.
func renameToNew(from, to string) error {
	taken, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_ = taken.Close() // nothing was written
	if err := os.Rename(from, to); err != nil {
		_ = os.Remove(to)
		return err
	}
	return nil
}

// MakeFolder makes a private folder and its parents, so that they survive a power cut.
func MakeFolder(dir string) error {
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) || parent == dir {
		return err
	}
	if err := MakeFolder(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	f, err := os.Open(parent)
	if err != nil {
		return err
	}
	return errors.Join(syncFolder(f), f.Close())
}

func publish(path string, data []byte, mode fs.FileMode, place func(from, to string) error, durable bool) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }()
	draft, err := os.CreateTemp(dir.Name(), ".draft-*")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(draft.Name()) }()
	_, err = draft.Write(data)
	err = errors.Join(err, draft.Chmod(mode))
	if durable {
		err = errors.Join(err, draft.Sync())
	}
	if err := errors.Join(err, draft.Close()); err != nil {
		return err
	}
	if err := place(draft.Name(), path); err != nil {
		return &fs.PathError{Op: "write", Path: path, Err: errors.Unwrap(err)}
	}
	if !durable {
		return nil
	}
	return syncFolder(dir)
}
