package kv

import "encoding/binary"

// Sum appends the sum of two tallies to buf. A tally is four uvarints: a least value,
// a greatest value, and two totals. Either may be nil, which is no tally at all.
func Sum(buf, a, b []byte) []byte {
	if a == nil || b == nil {
		return append(append(buf, a...), b...)
	}
	x, y := readTally(a), readTally(b)
	for _, field := range [...]uint64{min(x[0], y[0]), max(x[1], y[1]), x[2] + y[2], x[3] + y[3]} {
		buf = binary.AppendUvarint(buf, field)
	}
	return buf
}

func readTally(b []byte) (fields [4]uint64) {
	for i := range fields {
		field, size := binary.Uvarint(b)
		fields[i], b = field, b[max(size, 0):]
	}
	return fields
}
