//go:build !unix

package nodeconf

import (
	"errors"
	"os"
)

// HoldPIDFile needs locks that name their holder.
func HoldPIDFile(string) (*os.File, error) { return nil, errors.New("this system has no pid files") }
