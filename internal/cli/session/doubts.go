package session

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format/wire"
)

// doubtOutage takes the end of a command. Once that has begun to write, an outage says nothing of what took effect,
// and must not pass for a refusal. The same goes for its repeats until one succeeds, so a file marks the doubt.
func (s *Session) doubtOutage(err error) error {
	mark, markErr := s.doubtMark()
	if err == nil && markErr == nil {
		_ = os.Remove(mark) // there is seldom one, and one that stays only turns a refusal into a doubt
	}
	exit, decided := errors.AsType[*command.ExitError](err)
	inDoubt := decided && exit.Status == command.StatusInDoubt || !decided && errors.Is(err, client.ErrInDoubt)
	if inDoubt && s.Cmd.Flag("id") == nil && markErr == nil { // an id has guards of its own
		return errors.Join(err, putMark(mark))
	}
	if decided || errors.Is(err, client.ErrRefused) || !command.SaysRefused(err) {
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
	return command.ExitWith(command.StatusInDoubt, errors.Join(fmt.Errorf("%w: %w\n%s", client.ErrInDoubt, err, advice), markErr))
}

// doubtMark returns the file that says that this command is in doubt for this key.
func (s *Session) doubtMark() (string, error) {
	state, err := s.Flags.StateDir()
	if err != nil {
		return "", err
	}
	name := sha256.Sum256(fmt.Appendf(nil, "%v %v %s", s.Network().ID, s.WritesFor, s.Cmd.CommandPath()))
	return filepath.Join(state, "in-doubt", fmt.Sprintf("%x", name[:16])), nil
}

func putMark(mark string) error {
	return errors.Join(os.MkdirAll(filepath.Dir(mark), 0o700), files.Replace(mark, nil, 0o600))
}

// DeclinedStatus fails if operators run, and none will say how it is doing.
func DeclinedStatus(status client.Status) error {
	var problems []*client.Problem
	for _, o := range status.Operators {
		if o.Err == nil { // it speaks for those that it reaches
			return nil
		}
		if problem, declined := errors.AsType[*client.Problem](o.Err); declined && problem.Reason != wire.NotReady { // which is an answer
			problems = append(problems, problem)
		}
	}
	if len(problems) == 0 {
		return nil
	}
	return fmt.Errorf("%d operators run and decline to answer, so whether there is a majority is not known: %w", len(problems), problems[0])
}
