package auditing

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/keyed"
)

// A close's calls and answers go over side chains, and not as notes. So they wait behind no backlog, and are in nobody's statement.

const (
	postPartBytes = 200 << 10
	maxPostParts  = 2048
)

// A post is a value on a side chain that may be too long for one. Each further part has a chain of its own.
type post struct {
	first   []byte
	further uint16
	digest  format.Hash
}

// Code implements codec.Value.
func (p *post) Code(c *codec.Coder) {
	c.Bytes(&p.first, postPartBytes)
	codec.Uint(c, &p.further)
	p.digest.Code(c)
}

func (p *post) partKey(net *format.Network, side format.Key, i int) format.Key {
	return keyed.SideKey(net, side, fmt.Sprint("part ", p.digest, " ", i))
}

// WritePost makes a value the last on its side chain, and returns its number there.
func WritePost(ctx context.Context, c *remote.Conn, side format.Key, value codec.Value) (uint64, error) {
	data := codec.Encode(value)
	parts := slices.Collect(slices.Chunk(data, postPartBytes))
	if len(parts) > maxPostParts {
		return 0, errLongPost
	}
	p := &post{parts[0], uint16(len(parts) - 1), sha256.Sum256(data)}
	for i, part := range parts[1:] {
		if _, err := c.AppendSide(ctx, p.partKey(c.Net, side, i), &format.Header{}, &post{first: part}); err != nil {
			return 0, err
		}
	}
	return overwriteSide(ctx, c, side, p)
}

var errLongPost = errors.New("an answer or a call is over the limit of 400 MiB")

// overwriteSide is appendSide after whatever the chain holds.
func overwriteSide(ctx context.Context, c *remote.Conn, side format.Key, value codec.Value) (uint64, error) {
	for {
		last, err := c.Head(ctx, side, side.Address())
		if err != nil {
			return 0, err
		}
		if written, err := c.AppendSide(ctx, side, &last, value); err != nil || written != nil {
			return last.Number + 1, err
		}
	}
}

// ReadPost fills in the last value of a side chain, and returns its number. That is 0 if there is none.
func ReadPost(ctx context.Context, c *remote.Conn, side format.Key, value codec.Value) (uint64, error) {
	var p post
	last, err := c.ReadSide(ctx, side, &p)
	switch {
	case err != nil || last.Number == 0:
		return 0, err
	case p.further >= maxPostParts:
		return 0, errLongPost
	}
	data := slices.Clone(p.first)
	for i := range int(p.further) {
		var part post
		if _, err := c.ReadSide(ctx, p.partKey(c.Net, side, i), &part); err != nil {
			return 0, err
		}
		data = append(data, part.first...)
	}
	if sha256.Sum256(data) != p.digest {
		return 0, errors.New("a value on a side chain lacks a part")
	}
	return last.Number, codec.Decode(data, value)
}

// A CloseReply is a member's answer to the call with a number, or else why it has none.
type CloseReply struct {
	Asked  uint64
	Excuse string
	Answer *books.Answer
}

// Code implements codec.Value.
func (r *CloseReply) Code(c *codec.Coder) {
	codec.Uint(c, &r.Asked)
	c.Text(&r.Excuse, 200)
	codec.Option(c, &r.Answer)
}
