package format

import (
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// multiples is a table of a public point, with which a product takes one addition for each digit
// of the scalar. The library's own tables hide the scalar, and so read every entry and use short digits.
type multiples struct {
	bits uint                   // of a digit: 6 to 8
	rows [][]curve.EdwardsPoint // rows[i][j] is the point times (j+1) << (i*bits)
}

func newMultiples(point *curve.EdwardsPoint, bits uint) *multiples {
	m, unit := &multiples{bits, make([][]curve.EdwardsPoint, scalar.ToRadix2wSizeHint(bits))}, *point
	for i := range m.rows {
		row := make([]curve.EdwardsPoint, 1<<(bits-1)) // digits are signed
		row[0] = unit
		for j := 1; j < len(row); j++ {
			row[j].Add(&row[j-1], &unit)
		}
		unit.Add(&row[len(row)-1], &row[len(row)-1])
		m.rows[i] = row
	}
	return m
}

// addTo adds the point times a public scalar to sum.
func (m *multiples) addTo(sum *curve.EdwardsPoint, times *scalar.Scalar) {
	digits := times.ToRadix2w(m.bits)
	var terms [len(digits)]curve.EdwardsPoint
	for i, row := range m.rows { // in a loop of their own, the cache misses overlap
		if digit := int(digits[i]); digit != 0 {
			terms[i] = row[max(digit, -digit)-1]
		}
	}
	for i, digit := range digits {
		if digit > 0 {
			sum.Add(sum, &terms[i])
		} else if digit < 0 {
			sum.Sub(sum, &terms[i])
		}
	}
}
