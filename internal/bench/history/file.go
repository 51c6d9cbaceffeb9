package history

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"time"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A file is the magic line and then blocks: a length and a CRC-32C, 4 bytes each
// and little-endian, and that many bytes. The first block holds the settings.
// Each later one holds a table's number and some of its rows. An empty block ends the file.
const (
	magicName = "noterelay history "
	magic     = magicName + "1\n"
	blockSize = 1 << 20 // a block ends with the row that passes this
	maxBlock  = 1 << 30
)

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(r.Write(f), f.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*Record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	r, err := Read(f)
	err = errors.Join(err, f.Close())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// Write writes the record in the form of a file.
func (r *Record) Write(to io.Writer) error {
	w := bufio.NewWriter(to) // keeps the first error for Flush
	_, _ = w.WriteString(magic)
	emit := func(block []byte) {
		head := binary.LittleEndian.AppendUint32(nil, uint32(len(block)))
		_, _ = w.Write(binary.LittleEndian.AppendUint32(head, crc32.Checksum(block, castagnoli)))
		_, _ = w.Write(block)
	}
	emit(codec.Encode((*settings)(r)))
	for number, t := range r.tables() {
		t.encode(byte(number), emit)
	}
	emit(nil)
	return w.Flush()
}

// Read reads what Write wrote.
func Read(from io.Reader) (*Record, error) {
	in := bufio.NewReader(from)
	switch line, _ := in.ReadSlice('\n'); {
	case !bytes.HasPrefix(line, []byte(magicName)):
		return nil, errors.New("not a record of a run: bench --history writes one")
	case string(line) != magic:
		return nil, fmt.Errorf("the record has format version %.20q, which this program cannot read", bytes.TrimSpace(line[len(magicName):]))
	}
	r := new(Record)
	if err := r.readBlocks(in); err != nil {
		return nil, fmt.Errorf("the record is cut short or damaged: %w", err)
	}
	if _, err := in.ReadByte(); err == nil {
		return nil, errors.New("more data follows the end of the record")
	}
	return r, nil
}

func (r *Record) readBlocks(in io.Reader) error {
	var block bytes.Buffer
	if err := readBlock(in, &block); err != nil {
		return err
	}
	if err := codec.Decode(block.Bytes(), (*settings)(r)); err != nil {
		return err
	}
	for tables := r.tables(); ; {
		if err := readBlock(in, &block); err != nil || block.Len() == 0 {
			return err
		}
		number := int(block.Next(1)[0])
		if number >= len(tables) {
			return fmt.Errorf("there is no table %d", number)
		}
		if err := tables[number].decode(block.Bytes()); err != nil {
			return err
		}
	}
}

func readBlock(in io.Reader, block *bytes.Buffer) error {
	var head struct{ Length, Sum uint32 }
	if err := binary.Read(in, binary.LittleEndian, &head); err != nil {
		return err
	}
	block.Reset()
	if _, err := io.CopyN(block, in, int64(min(head.Length, maxBlock))); err != nil {
		return err
	}
	if crc32.Checksum(block.Bytes(), castagnoli) != head.Sum {
		return errors.New("a checksum does not match")
	}
	return nil
}

type settings Record

func (s *settings) Code(c *codec.Coder) {
	operators, skew := uint8(s.Operators), uint64(s.Skew)
	codec.Uint(c, &operators)
	c.Bool(&s.Opaque)
	codec.Uint(c, &skew)
	if !c.Decoding() {
		return
	}
	if operators < 1 || operators > format.MaxOperators || skew > uint64(time.Hour) {
		c.Fail(errors.New("its settings are out of range"))
	}
	s.Operators, s.Skew = int(operators), time.Duration(skew)
}

// A storedTable is a Table of any row type.
type storedTable interface {
	encode(number byte, emit func(block []byte))
	decode(rows []byte) error
	take(other storedTable)
}

type rowsOf[T any, P codec.Pointer[T]] struct{ *Table[T] }

func stored[T any, P codec.Pointer[T]](t *Table[T]) storedTable { return rowsOf[T, P]{t} }

func (t rowsOf[T, P]) encode(number byte, emit func([]byte)) {
	block := []byte{number}
	for row := range t.All() {
		block = codec.Append(block, P(row))
		if len(block) > blockSize {
			emit(block)
			block = block[:1]
		}
	}
	if len(block) > 1 {
		emit(block)
	}
}

func (t rowsOf[T, P]) decode(data []byte) (err error) {
	var rows []T
	for len(data) > 0 && err == nil {
		rows = append(rows, *new(T))
		data, err = codec.DecodePrefix(data, P(&rows[len(rows)-1]))
	}
	t.stripes[0].chunks = append(t.stripes[0].chunks, slices.Clone(rows))
	return err
}

func (t rowsOf[T, P]) take(other storedTable) {
	from := other.(rowsOf[T, P]).Table
	t.stripes[0].chunks = append(t.stripes[0].chunks, from.Chunks()...)
	*from = Table[T]{}
}
