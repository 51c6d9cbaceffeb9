package model

const (
	maxReplicas = 5
	maxTerms    = 3
	maxLength   = 4
)

// A log names each entry by the term that first proposed it. Equal prefixes stand for equal hashes.
type log [maxLength]uint8

func (l log) length() (n uint8) {
	for n < maxLength && l[n] != 0 {
		n++
	}
	return n
}

func (l log) upTo(n uint8) log {
	clear(l[n:])
	return l
}

func (l log) extends(prefix log) bool { return l.upTo(prefix.length()) == prefix }

// shared is the length of the common prefix.
func (l log) shared(other log) (n uint8) {
	for n < l.length() && l[n] == other[n] {
		n++
	}
	return n
}

// numbers is a set of the numbers of entries.
type numbers uint8

func span(after, last uint8) numbers { return (1<<last - 1) &^ (1<<after - 1) }

func (s numbers) has(n uint8) bool { return s&span(n-1, n) != 0 }

// A ballot is a log in a term.
type ballot struct {
	term uint8
	log
}

func (b ballot) above(other ballot) bool {
	return b.term > other.term || b.term == other.term && b.length() > other.length()
}

type replica struct {
	ballot
	promise, committed uint8
	leads              bool
	stored             numbers         // the rest of the log is owed
	aside              numbers         // owed, though it holds the right entry with no certificate. The hashes rule out a wrong one.
	voted              [maxTerms]uint8 // one more than the longest log, in each term
}

type term struct {
	log
	open    bool
	adopted uint8
}

type state struct {
	replicas [maxReplicas]replica
	terms    [maxTerms]term
}

// rules is the size of a model, and which rules it breaks.
type rules struct {
	replicas, terms, length uint8

	dropsTail, dropsRemnant, stopsAtHole, waitsWithTail bool
}

func (m rules) majority() int { return int(m.replicas)/2 + 1 }

func (r *replica) enter(term uint8) {
	r.term = max(r.term, term)
	if term > r.promise {
		r.promise, r.leads = term, false
	}
}

// take makes the log reach a ballot's, given the entries past a number. It reports whether those join on.
func (r *replica) take(b ballot, after uint8) bool {
	shared := r.shared(b.log)
	if shared < after || shared < r.committed {
		return false
	}
	if b.term > r.term || shared < b.length() {
		r.log, r.stored = b.log, r.stored&span(0, shared)|span(shared, b.length())
	}
	r.enter(b.term)
	return true
}

func (r *replica) learn(cert ballot, after uint8) {
	if r.take(cert, after) {
		r.committed = cert.length()
	}
}

// skip takes a base, with a page of one entry.
func (m rules) skip(r *replica, cert ballot) {
	last := cert.length()
	if r.length() > r.committed && m.waitsWithTail || r.shared(cert.log)+1 >= last {
		return
	}
	if m.dropsRemnant {
		r.stored = 0
	}
	if !m.dropsTail {
		r.aside |= span(r.committed, r.shared(cert.log))
	}
	r.stored = r.stored&span(0, r.committed) | span(last-1, last)
	r.log, r.committed = cert.log, last
	r.enter(cert.term)
}

// block returns the first committed entries past a number that the replica has in a row.
func (r replica) block(past uint8) (after, last uint8) {
	for after = min(past, r.committed); after < r.committed && !r.stored.has(after+1); {
		after++
	}
	for last = after; last < r.committed && r.stored.has(last+1); {
		last++
	}
	return after, last
}

// pull merges a peer's page. That has a base if it follows a hole. It ends at the peer's next hole, or else has its tail too.
func (m rules) pull(r *replica, peer replica, certs []ballot) {
	after, last := peer.block(r.committed)
	for _, cert := range certs { // the oldest helps least
		if last > after && cert.length() == last {
			r.learn(cert, after)
			m.skip(r, cert)
			break
		}
	}
	if last == peer.committed && peer.above(r.ballot) {
		r.take(peer.ballot, last)
	}
}

// mend fetches the first entries that a replica owes. A later block will do, if it joins on to what was set aside.
func (m rules) mend(r *replica, peer replica) {
	var whole uint8
	for whole < r.committed && r.stored.has(whole+1) {
		whole++
	}
	after, last := peer.block(whole)
	if between := span(whole, after); last > after && r.aside&between == between && (between == 0 || !m.stopsAtHole) {
		gained := span(whole, min(last, r.committed))
		r.stored, r.aside = r.stored|gained, r.aside&^gained
	}
}

// certificates returns all that could have been made, oldest first. A vote for a log is taken as one for its prefixes too.
func (m rules) certificates(s *state) (certs []ballot) {
	for t, term := range s.terms[:m.terms] {
		for n := max(term.adopted, 1); n <= term.length(); n++ {
			votes := 0
			for _, r := range s.replicas {
				if r.voted[t] > n {
					votes++
				}
			}
			if votes >= m.majority() {
				certs = append(certs, ballot{uint8(t + 1), term.upTo(n)})
			}
		}
	}
	return certs
}

// majorities lists the smallest ones.
func (m rules) majorities() (all [][]int) {
	for set := range 1 << m.replicas {
		var members []int
		for i := range int(m.replicas) {
			if set>>i&1 == 1 {
				members = append(members, i)
			}
		}
		if len(members) == m.majority() {
			all = append(all, members)
		}
	}
	return all
}

// open has a majority promise a term to one of them, if that one has merged their logs.
func open(s *state, t uint8, owner int, promisers []int) bool {
	o, among := &s.replicas[owner], false
	for _, i := range promisers {
		r := &s.replicas[i]
		if r.promise >= t || r.above(o.ballot) || r.committed > o.committed {
			return false
		}
		r.promise, r.leads, among = t, false, among || i == owner
	}
	o.term, o.leads, s.terms[t-1] = t, true, term{o.log, true, o.length()}
	return among
}

// steps visits every state that one step of a replica leads to.
func (m rules) steps(s state, i int, certs []ballot, majorities [][]int, visit func(state)) {
	try := func(step func(*replica)) {
		next := s
		step(&next.replicas[i])
		if next != s {
			visit(next)
		}
	}
	for t := uint8(1); t <= m.terms; t++ {
		term := s.terms[t-1]
		for _, promisers := range majorities {
			if next := s; !term.open && open(&next, t, i, promisers) {
				visit(next)
			}
		}
		for n := term.adopted; term.open && n <= term.length(); n++ {
			try(func(r *replica) {
				if r.promise <= t && r.take(ballot{t, term.upTo(n)}, 0) {
					r.voted[t-1] = max(r.voted[t-1], n+1)
				}
			})
		}
	}
	if r := s.replicas[i]; r.leads && r.length() < m.length {
		next, longer := s, r.ballot
		longer.log[r.length()] = r.term
		next.replicas[i].take(longer, 0)
		next.terms[r.term-1].log = longer.log
		visit(next)
	}
	for _, cert := range certs {
		try(func(r *replica) { r.learn(cert, 0) })
		try(func(r *replica) { m.skip(r, cert) })
	}
	for _, peer := range s.replicas[:m.replicas] {
		try(func(r *replica) { m.pull(r, peer, certs) })
		try(func(r *replica) { m.mend(r, peer) })
	}
}
