// Package files reads and writes the files that people handle: the network
// file, keys, tokens, accounts and saved proofs. Errors name the file and, where
// there is one, the line. A byte order mark and CRLF or CR line ends are accepted.
package files

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const maxFileBytes = 4 << 20

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// ReadText returns a small text file without its byte order mark, and with LF line ends.
func ReadText(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(f, maxFileBytes+1))
	if err := errors.Join(err, f.Close()); err != nil {
		return nil, err
	}
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s is over the limit of %d bytes: is it the right file?", path, maxFileBytes)
	}
	return []byte(lineEnds.Replace(strings.TrimPrefix(string(text), "\ufeff"))), nil
}

// Replace durably writes a file. A crash leaves the old content or the new.
func Replace(path string, data []byte, mode fs.FileMode) error {
	return publish(path, data, mode, os.Rename, (*os.File).Sync)
}

// ReplaceUnsynced is Replace for a mere hint. It never waits for a sync, so a power cut may leave the file old or damaged.
func ReplaceUnsynced(path string, data []byte, mode fs.FileMode) error {
	return publish(path, data, mode, os.Rename, func(*os.File) error { return nil })
}

// Create is Replace for a file that must not exist yet. If it does, the error is fs.ErrExist.
func Create(path string, data []byte, mode fs.FileMode) error {
	return publish(path, data, mode, renameToNew, (*os.File).Sync)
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
	return errors.Join(f.Sync(), f.Close())
}

func publish(path string, data []byte, mode fs.FileMode, place func(from, to string) error, sync func(*os.File) error) error {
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
	if err := errors.Join(err, draft.Chmod(mode), sync(draft), draft.Close()); err != nil {
		return err
	}
	if err := place(draft.Name(), path); err != nil {
		return &fs.PathError{Op: "write", Path: path, Err: errors.Unwrap(err)}
	}
	return sync(dir)
}
