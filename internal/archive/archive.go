// Package archive opens the place where a node keeps its packs: a folder, or a bucket of an S3-compatible service.
package archive

import (
	"strings"

	"noterelay.example/noterelay/internal/protocol/pack"
)

// IsURL reports whether a place is a bucket's address, and not a folder's path.
func IsURL(place string) bool { return strings.Contains(place, "://") }

// Open returns the bucket at a place. It does no I/O, so that a node starts while its archive is down.
func Open(place string) (pack.Bucket, error) {
	if IsURL(place) {
		return openS3(place)
	}
	return folder(place), nil
}
