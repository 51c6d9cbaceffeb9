package files

import (
	"encoding/hex"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A directory's file is JSON, so that its signers and a browser read the same text.
type directoryFile struct {
	Desks   []format.NamedDesk `json:"desks"`
	Assets  []format.Asset     `json:"assets"`
	Account struct {
		Name         string           `json:"name"`
		Threshold    uint16           `json:"threshold,omitzero"`
		Partitions   []format.Address `json:"partitions"`
		Auditors     []format.Address `json:"auditors"`
		Banks        []format.Address `json:"banks,omitempty"`
		Tellers      []format.Address `json:"tellers,omitempty"`
		ClaimSeconds uint32           `json:"claim_seconds,omitzero"`
	} `json:"account"`
	Signatures        map[format.Address]string `json:"signatures,omitzero"`
	Countersignatures map[format.Address]string `json:"countersignatures,omitempty"`
}

// ReadDirectory reads a directory's file. It checks all but the signatures.
func ReadDirectory(path string) (*format.Directory, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	d, err := ParseDirectory(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

// ParseDirectory is ReadDirectory for the file's text.
func ParseDirectory(text []byte) (*format.Directory, error) {
	var file directoryFile
	if err := ParseJSON(text, &file); err != nil {
		return nil, fmt.Errorf("not a directory of desks: %w", err)
	}
	d := &format.Directory{
		Account: &format.Account{Name: file.Account.Name, Partitions: file.Account.Partitions, Auditors: file.Account.Auditors, Banks: file.Account.Banks, Threshold: file.Account.Threshold},
		Desks:   file.Desks, Assets: file.Assets, Signatures: map[format.Address]format.Signature{},
	}
	d.Account.Tellers = format.Tellers{Addresses: file.Account.Tellers, ClaimSeconds: file.Account.ClaimSeconds}
	for desk, digits := range file.Signatures {
		signature, err := hex.DecodeString(digits)
		if err != nil || len(signature) != len(format.Signature{}) {
			return nil, fmt.Errorf("the signature of %v is not 128 hexadecimal digits", desk)
		}
		d.Signatures[desk] = format.Signature(signature)
	}
	d.Countersignatures = map[format.Address]*format.Countersignature{}
	for desk, digits := range file.Countersignatures {
		d.Countersignatures[desk] = new(format.Countersignature)
		if data, err := hex.DecodeString(digits); err != nil || codec.Decode(data, d.Countersignatures[desk]) != nil {
			return nil, fmt.Errorf("the countersignature of %v is not 192 hexadecimal digits", desk)
		}
	}
	return d, d.Check()
}

// DirectoryText returns the text of a directory's file.
func DirectoryText(d *format.Directory) ([]byte, error) {
	file := directoryFile{Desks: d.Desks, Assets: d.Assets, Signatures: map[format.Address]string{}}
	file.Account.Name, file.Account.Partitions, file.Account.Auditors = d.Account.Name, d.Account.Partitions, d.Account.Auditors
	file.Account.Threshold, file.Account.Banks = d.Account.Threshold, d.Account.Banks
	file.Account.Tellers, file.Account.ClaimSeconds = d.Account.Tellers.Addresses, d.Account.Tellers.ClaimSeconds
	for desk, signature := range d.Signatures {
		file.Signatures[desk] = hex.EncodeToString(signature[:])
	}
	file.Countersignatures = map[format.Address]string{}
	for desk, signature := range d.Countersignatures {
		file.Countersignatures[desk] = hex.EncodeToString(codec.Encode(signature))
	}
	text, err := json.Marshal(file, json.Deterministic(true), jsontext.WithIndent("  "))
	return append(text, '\n'), err
}

// WriteDirectory writes or replaces a directory's file.
func WriteDirectory(path string, d *format.Directory) error {
	text, err := DirectoryText(d)
	if err != nil {
		return err
	}
	return Replace(path, text, 0o644)
}
