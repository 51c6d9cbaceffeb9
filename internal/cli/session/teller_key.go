package session

import (
	"errors"
	"slices"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/files"
)

var errTellersKey = command.FlagError("key", errors.New("this is a teller's key, and only 'noterelay teller run' takes its notes and pays with it"))

// OpenToTrade is OpenPartition for a command that pays or consumes. With a teller's key that could only fence the teller's host.
func (s *Session) OpenToTrade(accountFile string, adjust ...func(*client.WriterOptions) error) (*client.Writer, error) {
	if teller, err := s.isTeller(); err != nil {
		return nil, err
	} else if teller {
		return nil, errTellersKey
	}
	return s.OpenPartition(accountFile, adjust...)
}

// isTeller asks the operators only about a member's key that the network file does not list, so it costs a wallet nothing.
func (s *Session) isTeller() (bool, error) {
	for _, tellers := range s.Network().Tellers {
		if slices.Contains(tellers, s.Key.Address()) {
			return true, nil
		}
	}
	marked, err := files.IsDeskKey(s.Cmd.Flag("key").Value.String()) // as a teller's is too
	if err != nil || !marked && s.Key.Custody().Generation == 0 {
		return false, err
	}
	return s.IsTeller(s.Cmd.Context(), s.Key.Address())
}
