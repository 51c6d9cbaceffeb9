package codec

// A frame holds hundreds of short lists and small values of a few types. To make an object for each would
// cost more than decoding it, and the collector as much again. So those are cut from slabs, which
// double up to this many items. They suit values that live about as long as their frame.
const slabItems = 64

// plainCuts are made without a slab, so that a small frame pays for none.
const plainCuts = 4

type slab[T any] struct {
	free []T
	last int // the size of the last one
}

// cut returns n zero values, with no spare capacity.
func cut[T any](c *Coder, n int) []T {
	c.cuts++
	if c.cuts <= plainCuts {
		return make([]T, n)
	}
	s := slabOf[T](c)
	if len(s.free) < n {
		s.last = max(min(2*s.last, slabItems), n)
		s.free = make([]T, s.last)
	}
	items := s.free[:n:n]
	s.free = s.free[n:]
	return items
}

func slabOf[T any](c *Coder) *slab[T] {
	for _, known := range c.slabs {
		if s, ok := known.(*slab[T]); ok {
			return s
		}
	}
	s := new(slab[T])
	c.slabs = append(c.slabs, s)
	return s
}

// SlabList is List for the many short lists of a frame.
func SlabList[T any, P Pointer[T]](c *Coder, p *[]T, limit int) {
	// The count of a short list is its first byte.
	if !c.decoding || len(c.buf) == 0 || c.buf[0] == 0 || int(c.buf[0]) > min(limit, slabItems/4) {
		List[T, P](c, p, limit)
		return
	}
	*p = cut[T](c, int(c.take(1)[0]))
	for i := range *p {
		P(&(*p)[i]).Code(c)
	}
}

// SlabOption is Option for the many small values of a frame.
func SlabOption[T any, P Pointer[T]](c *Coder, p *P) {
	if !c.decoding || len(c.buf) == 0 || c.buf[0] != 1 {
		Option(c, p)
		return
	}
	c.take(1)
	*p = &cut[T](c, 1)[0]
	(*p).Code(c)
}
