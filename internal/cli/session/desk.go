package session

import (
	"context"

	"noterelay.example/noterelay/internal/cli/deskd"
)

// Board includes the user's default folder, so that forgetting --state does not fence a desk.
func (s *Session) Board(state string) deskd.Board {
	states := []string{state}
	if usual, err := DefaultStateDir(); err == nil && usual != state {
		states = append(states, usual)
	}
	return deskd.NewBoard(s.Network(), s.Key.Address(), states...)
}

func (s *Session) LookOnBoard(look func(deskd.Board, context.Context) (*deskd.Remote, error)) (*deskd.Remote, error) {
	options, err := s.WriterOptions()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.Cmd.Context(), s.Flags.Timeout)
	defer cancel()
	return look(s.Board(options.State), ctx)
}

// FindDesk returns the desk that runs for the session's key, or nil.
func (s *Session) FindDesk() (*deskd.Remote, error) { return s.LookOnBoard(deskd.Board.Find) }

// MayRead reports whether the desk's record is the one wanted. Naming another folder with --state asks for that one's.
func (s *Session) MayRead(desk *deskd.Remote) bool {
	options, err := s.WriterOptions()
	return s.Flags.state == "" || err == nil && options.State == desk.State
}
