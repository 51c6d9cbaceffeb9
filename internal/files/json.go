package files

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

var errNoObject = errors.New("it must be one JSON object")

// ReadJSON fills the struct v from a JSON file that people may have edited. It refuses a field that is unknown or
// repeated, and one that is missing unless its tag says that it may be omitted.
func ReadJSON(path string, v any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	if err := ParseJSON(text, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ParseJSON is ReadJSON for the file's text.
func ParseJSON(text []byte, v any) error {
	if err := json.Unmarshal(text, v, json.RejectUnknownMembers(true)); err != nil {
		return describeJSON(err, text)
	}
	var tree any
	if err := json.Unmarshal(text, &tree); err != nil || tree == nil {
		return errNoObject
	}
	return checkRequired(tree, reflect.TypeOf(v), "json", "")
}

// describeJSON gives a parser's error its line, and words it without Go's types.
func describeJSON(err error, text []byte) error {
	var offset int64
	if bad, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if !bytes.Contains(text, []byte("{")) { // another kind of file, such as a key, which nobody should be told to edit
			return errNoObject
		}
		offset, err = bad.ByteOffset, bad.Err
		if errors.Is(err, jsontext.ErrDuplicateName) {
			err = fmt.Errorf("%s: %w", bad.JSONPointer, err)
		} else if slip := slipAt(text[min(int(offset), len(text)):]); slip != "" {
			err = errors.New(slip)
		}
	} else if bad, ok := errors.AsType[*json.SemanticError](err); ok {
		offset, err = bad.ByteOffset, bad.Err
		if err == nil && bad.JSONKind == '0' {
			err = errors.New("this is the wrong kind of value: an amount or a text needs double quotes")
		} else if err == nil || errors.Is(err, strconv.ErrSyntax) || errors.Is(err, strconv.ErrRange) {
			err = errors.New("this is the wrong kind of value, or out of range")
		}
		err = fmt.Errorf("%s: %w", bad.JSONPointer, err)
	}
	line := bytes.Count(text[:min(int(offset), len(text))], []byte("\n"))
	return fmt.Errorf("line %d: %w", line+1, withLookalike(err, string(bytes.Split(text, []byte("\n"))[line])))
}

// slipAt names what other languages allow and JSON does not, if the text where parsing stopped begins with that.
func slipAt(rest []byte) string {
	switch {
	case bytes.HasPrefix(rest, []byte(",")):
		return "this comma has no entry after it, or none before it: delete it"
	case bytes.HasPrefix(rest, []byte("/")), bytes.HasPrefix(rest, []byte("#")):
		return "JSON has no comments: delete this one"
	}
	return ""
}
