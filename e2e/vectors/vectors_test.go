// Package vectors holds the Go client to the test vectors in testdata/vectors,
// which clients in other languages share. With -update it writes them first.
package vectors

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/format/seal"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

var update = flag.Bool("update", false, "write the vectors anew")

// A vector is an input, and either what it yields or the class of its failure.
type vector struct {
	Name    string `json:"name"`
	Input   string `json:"input"`
	Want    fields `json:"want,omitzero"`
	Failure string `json:"failure,omitempty"`
}

type fields map[string]string

// A kind is one file of vectors: how to make them, and how to read one's input.
type kind struct {
	make func() []vector
	read func(t *testing.T, input string) (fields, error)
}

var kinds = map[string]kind{
	"address":    {addresses, readAddress},
	"key":        {keys, readKey},
	"words":      {typedWords, readWords},
	"token":      {tokens, readToken},
	"directory":  {directories, readDirectory},
	"signature":  {signatures, readSignature},
	"note":       {notes, readNote},
	"keyed":      {keyedNotes, readKeyedNote},
	"id":         {spellings, readSpelling},
	"link":       {links, readLink},
	"record":     {records, readRecord},
	"receipt":    {receipts, readReceipt},
	"stretch":    {stretches, readStretch},
	"balances":   {histories, readBalances},
	"register":   {registers, readRegister},
	"movements":  {movementRecords, readMovements},
	"tag":        {tags, readTag},
	"transition": {transitions, readTransition},
	"requests":   {requests, readFrame[wire.Requests]},
	"replies":    {replies, readFrame[wire.Replies]},

	"slips/slip":      {slips, readSlip},
	"slips/enclosure": {enclosures, readEnclosure},
	"slips/source":    {sources, readSource},
	"slips/reason":    {reasons, readReason},
	"slips/binding":   {bindings, readBinding},
	"slips/link":      {offerLinks, readOfferLink},
}

// classes tells the Go errors apart by their words.
var classes = map[string][]string{
	"malformed": {"recovery words", "cannot decode", "not an address", "not a secret key", "not an access token",
		"not a directory", "names no source", "not a payment request", "not the link of an offer"},
	"checksum":         {"checksum", "do not belong together"},
	"unusable_address": {"not a usable public key"},
	"wrong_network":    {"trusted_accounts", "was not issued"},
	"wrong_id":         {"id does not match"},
	"unreadable":       {"not sealed to this key"},
	"bad_content":      {"content is malformed"},
	"forged":           {"sender's signature"},
	"not_payer":        {"partition that paid it"},
	"bad_path":         {"Merkle path"},
	"too_few_signers":  {"the directory needs", "a proof needs"},
	"bad_signer":       {"repeats an operator", "not in this network"},
	"bad_signature":    {"0's signature", "2's signature", "4's signature", "shop has not signed", errSignature.Error()},
	"bad_epochs":       {"epoch"},
	"broken_chain":     {"of another chain", "do not lead"},
	"bad_change":       {"state change"},
	"bad_payment":      {errTooLong.Error()},
	"other_payment":    {"drawn for a different payment"},
	"other_treasury":   {"does not trust"},
	"wrong_sub_root":   {errSubRoot.Error()},
}

func classOf(err error) string {
	if err == nil {
		return ""
	}
	for class, words := range classes {
		if slices.ContainsFunc(words, func(w string) bool { return strings.Contains(err.Error(), w) }) {
			return class
		}
	}
	return "of no class"
}

func TestVectors(t *testing.T) {
	for name, kind := range kinds {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join("..", "..", "testdata", "vectors", name+".json")
			if *update {
				cryptotest.SetGlobalRandom(t, 1)
				must(os.WriteFile(path, append(try.Value(json.MarshalIndent(kind.make(), "", "  ")), '\n'), 0o644))
			}
			var vectors []vector
			must(json.Unmarshal(try.Value(os.ReadFile(path)), &vectors))
			bad := 0
			for _, v := range vectors {
				got, err := kind.read(t, v.Input)
				if classOf(err) != v.Failure || err == nil && !maps.Equal(got, v.Want) {
					t.Errorf("%s: got %v and error %v, want %v and failure %q", v.Name, got, err, v.Want, v.Failure)
				}
				if v.Failure != "" {
					bad++
				}
			}
			if bad == 0 || bad == len(vectors) {
				t.Errorf("%s needs both good and bad vectors", path)
			}
		})
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// sequence codes values one after another.
type sequence []codec.Value

func (s sequence) Code(c *codec.Coder) {
	for _, v := range s {
		v.Code(c)
	}
}

func encode(values ...codec.Value) string { return hex.EncodeToString(codec.Encode(sequence(values))) }

func decode(input string, values ...codec.Value) error {
	if err := codec.Decode(try.Value(hex.DecodeString(input)), sequence(values)); err != nil {
		return fmt.Errorf("cannot decode: %w", err)
	}
	return nil
}

func readAddress(_ *testing.T, input string) (fields, error) {
	address, err := format.ParseAddress(input)
	if err != nil {
		return nil, err
	}
	return fields{"key": encode(&address)}, seal.CheckAddress(address)
}

func readKey(t *testing.T, input string) (fields, error) {
	path := filepath.Join(t.TempDir(), "key")
	must(os.WriteFile(path, []byte(input), 0o600))
	key, err := files.ReadKey(path)
	if err != nil {
		return nil, err
	}
	return fields{"address": key.Address().String()}, nil
}

func readToken(_ *testing.T, input string) (fields, error) {
	var token format.Token
	if err := token.UnmarshalText([]byte(input)); err != nil {
		return nil, err
	}
	got := fields{"operator": fmt.Sprint(token.Operator), "rate": fmt.Sprint(token.Rate)}
	if token.Bound() {
		got["expires"], got["holder"] = fmt.Sprint(token.Expires), token.Holder.String()
	} else if token.Expires != 0 {
		got["expires"], got["holder"] = fmt.Sprint(token.Expires), ""
	}
	return got, token.Verify(home)
}

var errSignature = errors.New("the signature does not hold")

func readSignature(_ *testing.T, input string) (fields, error) {
	var address format.Address
	var digest format.Hash
	var signature format.Signature
	must(decode(input, &address, &digest, &signature))
	if !home.Verify(address, digest, signature) {
		return nil, errSignature
	}
	return nil, nil
}

func readNote(_ *testing.T, input string) (fields, error) {
	var note format.Note
	if err := decode(input, &note); err != nil {
		return nil, err
	}
	if err := format.CheckNotes(home, []format.Note{note}); err != nil {
		return nil, err
	}
	opened := seal.NewOpener(home, bob).Open([]*format.Note{&note})[0]
	return contentFields(opened.Content), opened.Err
}

func contentFields(c seal.Content) fields {
	got := fields{"from": c.From.String(), "asset": c.Asset, "amount": fmt.Sprint(c.Amount), "memo": hex.EncodeToString(c.Memo)}
	c.Route.Countersignature = nil // opening has checked it
	if c.Route != (seal.Route{}) {
		got["route"] = encode(&c.Route)
	}
	return got
}

func readReceipt(_ *testing.T, input string) (fields, error) {
	var id format.NoteID
	var receipt format.Receipt
	if err := decode(input, &id, &receipt); err != nil {
		return nil, err
	}
	return nil, receipt.Verify(home, id)
}

func readStretch(_ *testing.T, input string) (fields, error) {
	var stretch format.Stretch
	if err := decode(input, &stretch); err != nil {
		return nil, err
	}
	if err := stretch.Verify(home, alice.Address()); err != nil {
		return nil, err
	}
	return fields{"first": stretch.Headers[0].Hash(home).String()}, nil
}

// steps are headers and their changes, from a checkpoint on.
type steps []*format.Transition

func (s *steps) Code(c *codec.Coder) {
	codec.Each(c, (*[]*format.Transition)(s), format.MaxHeaders, func(c *codec.Coder, t **format.Transition) {
		if c.Decoding() {
			*t = new(format.Transition)
		}
		(*t).Header.Code(c)
		c.Bytes(&(*t).Change, format.MaxChange)
	})
}

var errSubRoot = errors.New("the balances do not open the sub-root")

func readBalances(_ *testing.T, input string) (fields, error) {
	var chain steps
	var balances ledger.Balances
	must(decode(input, &chain))
	for _, step := range chain {
		if err := balances.Apply(home, alice, &step.Header, step.Change); err != nil {
			return nil, err
		}
	}
	if last := &chain[len(chain)-1].Header; ledger.Disclose(home, alice, last, balances).SubRoot(home) != last.SubRoot {
		return nil, errSubRoot
	}
	got := fields{}
	return got, json.Unmarshal(try.Value(balances.MarshalJSON()), &got)
}

// readTransition signs the input anew, as Alice.
func readTransition(_ *testing.T, input string) (fields, error) {
	var t format.Transition
	if err := decode(input, &t); err != nil {
		return nil, err
	}
	t.Sign(home, alice)
	return fields{"hash": t.Hash(home).String(), "signature": encode(&t.Signature)}, nil
}

func readFrame[F any, P codec.Pointer[F]](_ *testing.T, input string) (fields, error) {
	frame := P(new(F))
	if err := decode(input, frame); err != nil {
		return nil, err
	}
	if encode(frame) != input {
		return nil, errors.New("it encodes to other bytes")
	}
	return nil, nil
}
