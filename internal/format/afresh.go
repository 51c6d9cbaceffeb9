package format

// Afresh returns the network as a program has it that has only just read its file. It shares nothing that n has verified.
func (n *Network) Afresh() *Network {
	fresh := *n
	fresh.Scheme, fresh.rounds = newZIP215(), new(lateCache[roundCache])
	return &fresh
}
