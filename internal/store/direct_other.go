//go:build !linux

package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func bypassCache(vfs.File) {}

func allocate(uintptr, int64) error { return errors.ErrUnsupported }
