package format

// Afresh returns the network as a program has it that has only just read its file. It shares nothing
// that n has verified, and to be quick to make, it remembers no rounds.
func (n *Network) Afresh() *Network {
	fresh := *n
	fresh.Scheme, fresh.rounds = newZIP215(), nil
	return &fresh
}
