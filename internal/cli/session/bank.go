package session

import "noterelay.example/noterelay/client"

// CheckIsBank comes before a bank's write, which would have the operators keep any other key's notes for nothing.
func (s *Session) CheckIsBank() error {
	is, err := s.EverBank(s.Cmd.Context(), s.Key.Address())
	if err == nil && !is {
		return client.ErrNotBank
	}
	return err
}

// AsBank adjusts a writer's options for a bank.
func AsBank(options *client.WriterOptions) error {
	options.Bank = true
	return nil
}
