package pool

import "slices"

// SeekOther reports whether an operator besides these may be within reach, and if so has the pool search for one that can serve.
func (p *Pool) SeekOther(asked []int) bool {
	found := slices.ContainsFunc(p.operators, func(o *operator) bool { return !slices.Contains(asked, o.number) && !o.lost() })
	if found {
		p.cutOffAt = p.Now
	}
	return found
}

// lost reports whether the last try to reach the operator has failed, or has long had no answer.
func (o *operator) lost() bool {
	if o.conn != nil {
		return o.conn.deadFor(replaceAfter)
	}
	return o.failures > 0 || o.dialing != nil && o.pool.since(o.dialing.began) >= replaceAfter
}
