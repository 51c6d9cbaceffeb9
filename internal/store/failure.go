package store

import (
	"errors"
	"fmt"

	"noterelay.example/noterelay/internal/protocol/kv"
)

// ErrDamaged marks stored data that is missing or fails its checksum. A full or
// failing disk is not damage: those errors wrap the system's, such as syscall.ENOSPC.
var ErrDamaged = errors.New("store is damaged")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}

// must panics as kv.Map specifies if a read failed.
func (s *Store) must(err error) {
	if err != nil {
		_ = s.guard.Fail(err)
		panic(kv.Failure{Err: s.guard.Classify(err)})
	}
}
