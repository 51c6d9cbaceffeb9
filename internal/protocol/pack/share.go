package pack

// An operator's nodes may use one archive. A shard that moves between them then needs no copy of its packs.

// Graft returns a forest whose first lost Ref is replaced by those of another node's forest, as far as they are whole, and
// the packs that those need, each as far as it is needed. It returns nil if they do not join on. The other's nodes must be in this archive.
func (r *Reading) Graft(own, other Forest) (grafted Forest, packs []Pack, err error) {
	lost := *own.Owed(0)
	for len(other) > 0 && other[0].First <= lost.Last && err == nil {
		ref := other[0]
		other = other[1:]
		switch {
		case ref.Last < lost.First:
		case !ref.Lost && ref.kind == upperKind && (ref.First < lost.First || ref.Last > lost.Last): // only an extent can be cut short
			var children Forest
			children, err = r.children(ref)
			other = append(children[:len(children):len(children)], other...)
		case ref.Lost || ref.First < lost.First:
			return grafted, packs, nil
		default:
			own = own.with(ref)
			grafted = own
			packs, err = r.appendPacks(packs, ref)
		}
		if own == nil {
			return nil, nil, nil
		}
	}
	return grafted, packs, err
}

func (r *Reading) appendPacks(packs []Pack, ref Ref) ([]Pack, error) {
	packs = append(packs, ref.Needs())
	if ref.kind != upperKind {
		return packs, nil
	}
	children, err := r.children(ref)
	for i := 0; i < len(children) && err == nil; i++ {
		packs, err = r.appendPacks(packs, children[i])
	}
	return packs, err
}

// Needs returns a place's pack, as far as that place's end. A node comes after all that it points to in its pack.
func (p Place) Needs() Pack { return Pack{p.Pack, p.Offset + p.Size} }

// Find returns packs with their whole sizes, or a Fault for one that is not there or is too short, as in an unfinished copy.
func (a *Archive) Find(needed []Pack) (packs []Pack, err error) {
	folders := map[byte]map[string]uint64{}
	for _, p := range needed {
		id := p.ID
		if folders[id[0]] == nil {
			folders[id[0]], err = a.bucket.List(a.folder(id[0]))
			if err != nil {
				return nil, err
			}
		}
		size := folders[id[0]][a.Name(id)]
		if size < p.Size {
			return nil, &Fault{id}
		}
		packs = append(packs, Pack{id, size})
	}
	return packs, nil
}

// comparedPacks is enough to tell an unfinished copy from none.
const comparedPacks = 8

// UncopiedTo reports whether another archive is seen to have none of this one's first packs.
func (a *Archive) UncopiedTo(other *Archive) bool {
	lacking := 0
	for first := 0; first < 1<<8 && lacking < comparedPacks; first++ {
		own, err := a.bucket.List(a.folder(byte(first)))
		if err != nil {
			return false
		} else if len(own) == 0 {
			continue
		}
		theirs, err := other.bucket.List(a.folder(byte(first)))
		for name := range own {
			if _, copied := theirs[name]; copied || err != nil {
				return false
			}
		}
		lacking += len(own)
	}
	return lacking > 0
}
