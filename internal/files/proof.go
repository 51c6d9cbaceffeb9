package files

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

func proofLabel(proof codec.Value) string {
	return fmt.Sprintf("NOTERELAY %s V%d", strings.ToUpper(reflect.TypeOf(proof).Elem().Name()), format.Version)
}

// ProofText returns a proof as a PEM block that names its kind.
func ProofText(proof codec.Value) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: proofLabel(proof), Bytes: codec.Encode(proof)})
}

// WriteProof writes or replaces a PEM file that holds a root, a receipt, a
// stretch or a disclosure. Only its owner can read it.
func WriteProof(path string, proof codec.Value) error { return Replace(path, ProofText(proof), 0o600) }

// ReadProof fills proof from what WriteProof wrote. It does not verify it.
func ReadProof(path string, proof codec.Value) error {
	_, err := ReadAnyProof(path, proof)
	return err
}

// indentation is what a proof gains when it is pasted into a mail or a report.
var indentation = regexp.MustCompile(`(?m)^[ \t]+`)

// ReadAnyProof fills and returns whichever of kinds the file holds.
func ReadAnyProof(path string, kinds ...codec.Value) (codec.Value, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(indentation.ReplaceAll(text, nil))
	if block == nil {
		return nil, withLookalike(fmt.Errorf("%s holds no whole proof: one starts with \"-----BEGIN NOTERELAY\"", path), string(text))
	}
	if bytes.Count(text, []byte("-----BEGIN")) > 1 { // the decoder passes over one that is damaged
		return nil, fmt.Errorf("%s holds more than one proof: give each a file of its own", path)
	}
	var labels []string
	for _, proof := range kinds {
		labels = append(labels, proofLabel(proof))
		if block.Type != proofLabel(proof) {
			continue
		}
		if err := codec.Decode(block.Bytes, proof); err != nil {
			return nil, fmt.Errorf("%s is damaged: %w", path, err)
		}
		return proof, nil
	}
	return nil, fmt.Errorf("%s holds a %.60q, not a %s", path, block.Type, strings.Join(labels, " or "))
}
