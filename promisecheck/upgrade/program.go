package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
)

// A program is the path of one release's noterelay.
type program string

// output runs a command, and returns what it printed even if it failed.
func (p program) output(args ...string) ([]byte, error) {
	var complaints bytes.Buffer
	cmd := exec.Command(string(p), args...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil {
		return output, fmt.Errorf("%s %v: %w: %s", filepath.Base(string(p)), args, err, bytes.TrimSpace(complaints.Bytes()))
	}
	return output, nil
}

func (p program) run(args ...string) error {
	_, err := p.output(args...)
	return err
}

// script runs commands in order, and stops at one that fails.
func (p program) script(commands ...[]string) error {
	for _, args := range commands {
		if err := p.run(args...); err != nil {
			return err
		}
	}
	return nil
}

// list runs a command with --json, and decodes each line.
func list[T any](p program, args ...string) (items []T, err error) {
	output, failure := p.output(append(args, "--json")...)
	for decoder := json.NewDecoder(bytes.NewReader(output)); ; {
		var item T
		err := decoder.Decode(&item)
		if errors.Is(err, io.EOF) {
			return items, failure
		}
		if err != nil {
			return items, errors.Join(failure, err)
		}
		items = append(items, item)
	}
}

// ask is list for a command whose last line is its answer.
func ask[T any](p program, args ...string) (answer T, err error) {
	items, err := list[T](p, args...)
	if len(items) == 0 {
		return answer, errors.Join(err, fmt.Errorf("%v printed nothing", args[:1]))
	}
	return items[len(items)-1], err
}
