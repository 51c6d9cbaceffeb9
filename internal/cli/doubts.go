package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/clientcore/pool"
	"noterelay.example/noterelay/internal/files"
)

// doubtOutage takes the end of a command. Once that has begun to write, an outage says nothing of what took effect,
// and must not pass for a refusal. The same goes for its repeats until one succeeds, so a file marks the doubt.
func (s *session) doubtOutage(err error) error {
	mark, markErr := s.doubtMark()
	if err == nil && markErr == nil {
		_ = os.Remove(mark) // there is seldom one, and one that stays only turns a refusal into a doubt
	}
	exit, decided := errors.AsType[*exitError](err)
	inDoubt := decided && exit.status == statusInDoubt || !decided && errors.Is(err, client.ErrInDoubt)
	if inDoubt && s.cmd.Flag("id") == nil && markErr == nil { // an id has guards of its own
		return errors.Join(err, putMark(mark))
	}
	if decided || errors.Is(err, client.ErrRefused) || !saysRefused(err) && !errors.Is(err, pool.ErrTimeout) {
		return err
	}
	if !s.MayHaveWritten() {
		if _, missing := os.Stat(mark); missing != nil {
			return err
		}
	} else if markErr == nil {
		markErr = putMark(mark)
	}
	const advice = "It may have taken effect, or may yet. To settle it, repeat the command with the same --state"
	return exitWith(statusInDoubt, errors.Join(fmt.Errorf("%w: %w\n%s", client.ErrInDoubt, err, advice), markErr))
}

// doubtMark returns the file that says that this command is in doubt for this key.
func (s *session) doubtMark() (string, error) {
	state, err := s.flags.stateDir()
	if err != nil {
		return "", err
	}
	name := sha256.Sum256(fmt.Appendf(nil, "%v %v %s", s.Network().ID, s.writesFor, s.cmd.CommandPath()))
	return filepath.Join(state, "in-doubt", fmt.Sprintf("%x", name[:16])), nil
}

func putMark(mark string) error {
	return errors.Join(os.MkdirAll(filepath.Dir(mark), 0o700), files.Replace(mark, nil, 0o600))
}
