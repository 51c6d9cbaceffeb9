package evidence

import (
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Set verifies proofs that are shown together, whose balances a reader may add up.
type Set struct {
	Verifier
	disclosed []*Finding
}

// Disclosures counts the desks whose balances were added.
func (s *Set) Disclosures() int { return len(s.disclosed) }

// Vouches reports whether the caller or the network file has named this account.
func (s *Set) Vouches(account format.Hash) bool {
	return s.Account != nil || s.Root != nil || slices.Contains(s.Network.Trusted, account)
}

// Add is Verify that also turns down a proof about an empty root, a balance which could count the same value twice, or a stranger's.
func (s *Set) Add(proof codec.Value) (*Finding, error) {
	finding, err := s.Verify(proof)
	if err != nil {
		return nil, err
	}
	if finding.Height != nil && *finding.Height == 0 {
		return nil, errors.New("its root is empty, so it shows nothing: no desk had joined that account")
	}
	if finding.Balances == nil {
		return finding, nil
	}
	if len(s.Network.Trusted) > 0 && !s.Vouches(finding.Account) {
		return nil, fmt.Errorf("this disclosure is of account %v, which the network file does not trust", finding.Account)
	}
	for _, other := range s.disclosed {
		if other.Partition == finding.Partition {
			return nil, fmt.Errorf("desk %v is disclosed twice", finding.Partition)
		}
		if other.Root != finding.Root {
			return nil, errors.New("this disclosure is against another root than that of an earlier desk, so both may show the same value")
		}
	}
	s.disclosed = append(s.disclosed, finding)
	return finding, nil
}
