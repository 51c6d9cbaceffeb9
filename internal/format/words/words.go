// Package words writes and reads a wallet's recovery words, which are twelve of BIP-39's English list.
package words

import (
	"crypto/rand"
	"crypto/sha256"
	_ "embed" // for the list
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// Count is how many words a wallet has.
const Count = 12

const wordBits, checkBits = 11, 4

//go:embed english.txt
var english string

var list = sync.OnceValue(func() []string { return strings.Fields(english) })

// Words are a wallet's recovery words. Whoever has them can take the wallet over, so store them on no device.
type Words struct{ entropy [16]byte }

// New draws words at random.
func New() (w Words) {
	_, _ = rand.Read(w.entropy[:]) // documented never to fail
	return w
}

// List returns the words in their order.
func (w Words) List() []string {
	sum := sha256.Sum256(w.entropy[:])
	bits := new(big.Int).SetBytes(append(w.entropy[:], sum[0]))
	bits.Rsh(bits, 8-checkBits)
	all := make([]string, Count)
	for i := range slices.Backward(all) {
		all[i] = list()[bits.Uint64()%(1<<wordBits)]
		bits.Rsh(bits, wordBits)
	}
	return all
}

// String keeps the words out of logs.
func (Words) String() string { return "recovery words" }

// Key returns the recovery key that the words give.
func (w Words) Key(net *format.Network) format.Key {
	return format.KeyFromSeed(net.Digest("recovery words", func(c *codec.Coder) { c.Fixed(w.entropy[:]) }))
}

var (
	invisible = regexp.MustCompile(`\p{Cf}`)
	numbered  = regexp.MustCompile(`(?:([0-9]+)[^\pL\pM0-9]*)?([\pL\pM]+)`)
)

// Split returns the words of a text as people type or paste them: in any case, and with any marks between.
// If they are numbered from 1 on, the numbers give the order, so that columns can be pasted.
func Split(text string) (typed []string) {
	text = invisible.ReplaceAllString(strings.ToLower(norm.NFKC.String(text)), "")
	matches := numbered.FindAllStringSubmatch(text, -1)
	ordered := make([]string, len(matches))
	for _, match := range matches {
		typed = append(typed, match[2])
		if number, _ := strconv.Atoi(match[1]); 1 <= number && number <= len(ordered) {
			ordered[number-1] = match[2]
		}
	}
	if slices.Contains(ordered, "") {
		return typed
	}
	return ordered
}

// Parse reads the words that Split finds. Its error names the first one that is not on the list.
func Parse(text string) (w Words, _ error) {
	typed, bits := Split(text), new(big.Int)
	for i, word := range typed {
		index, found := slices.BinarySearch(list(), word)
		if !found {
			return w, fmt.Errorf("word %d, %.20q, is not on the list of recovery words%s", i+1, word, hint(word))
		}
		bits.Lsh(bits, wordBits).Or(bits, big.NewInt(int64(index)))
	}
	if len(typed) != Count {
		return w, fmt.Errorf("a wallet has %d recovery words, and not %d", Count, len(typed))
	}
	bits.Rsh(bits, checkBits).FillBytes(w.entropy[:])
	if !slices.Equal(w.List(), typed) {
		return Words{}, errors.New("these words do not belong together: one is wrong, or two have changed places")
	}
	return w, nil
}

// Confirm checks that a text has these words. Its error names the first that differs.
func (w Words) Confirm(text string) error {
	typed := Split(text)
	for i, word := range w.List()[:min(Count, len(typed))] {
		if typed[i] != word {
			return fmt.Errorf("word %d is %q, and not %.20q", i+1, word, typed[i])
		}
	}
	_, err := Parse(text)
	return err
}

// hint names the word that begins with the same four letters. No two on the list do.
func hint(word string) string {
	const letters = 4
	if len(word) < letters {
		return ""
	}
	index, _ := slices.BinarySearch(list(), word[:letters])
	if index == len(list()) || !strings.HasPrefix(list()[index], word[:letters]) {
		return ""
	}
	return fmt.Sprintf(": is it %q?", list()[index])
}
