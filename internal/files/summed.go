package files

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
)

// A summed file is this line, a checksum of the content, and the content.
const summedLine = "noterelay summed file 1\n"

func sumOf(data []byte) []byte {
	return binary.BigEndian.AppendUint32([]byte(summedLine), crc32.ChecksumIEEE(data))
}

// ReplaceSummed is Replace for a file that only the program reads. It adds a checksum.
func ReplaceSummed(path string, data []byte, mode fs.FileMode) error {
	return Replace(path, append(sumOf(data), data...), mode)
}

// ReadSummed returns what ReplaceSummed wrote. A file with no checksum, as earlier releases wrote, comes back whole.
func ReadSummed(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil || !bytes.HasPrefix(data, []byte(summedLine)) {
		return data, err
	}
	head := min(len(summedLine)+crc32.Size, len(data))
	if !bytes.Equal(data[:head], sumOf(data[head:])) {
		return nil, fmt.Errorf("%s is damaged: its checksum is wrong", path)
	}
	return data[head:], nil
}
