package client

import (
	"context"
	"slices"

	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// An auditor may join after a desk has left. So the desk's heir keeps its last answer, and hands that on to each auditor that calls, and to its own heir.
// The leaver has signed it, so the heir can only withhold it.

type lastAnswers []books.Answer

// Code implements codec.Value.
func (l *lastAnswers) Code(c *codec.Coder) { codec.List(c, (*[]books.Answer)(l), format.MaxPartitions) }

// leaveToHeir posts a leaving desk's own last answer, with those that it keeps.
func (c *Client) leaveToHeir(ctx context.Context, key Key, account *Account, own *books.Answer) error {
	standing, err := c.standing(ctx, key.Address(), true)
	if err != nil || heirOf(standing) == nil {
		return err
	}
	heir, err := c.signerOf(ctx, *heirOf(standing))
	if err != nil {
		return err
	}
	link, err := books.NewLink(c.net, key, account.ID(c.net), heir, key.Address())
	if err != nil {
		return err
	}
	return c.handOnAnswers(ctx, key, account, link, *own)
}

// handOnAnswers posts some last answers and those that a desk keeps, unless a link has them all.
func (c *Client) handOnAnswers(ctx context.Context, key Key, account *Account, to *books.Link, all ...books.Answer) error {
	left := account.Roster().Left
	kept := make([]lastAnswers, len(left))
	err := forEach(ctx, left, func(ctx context.Context, i int, desk Address) error {
		return onlyIfPassing(ctx, c.readLeftAnswers(ctx, key, account, desk, &kept[i]))
	})
	all = append(all, slices.Concat(kept...)...)
	if err != nil || len(all) == 0 {
		return err
	}
	var posted lastAnswers
	if _, err := c.readPost(ctx, to.HandedOn, &posted); passing(err) || err == nil && slices.EqualFunc(posted, all, isSameAnswer) {
		return err
	}
	_, err = c.writePost(ctx, to.HandedOn, (*lastAnswers)(&all))
	return err
}

func isSameAnswer(a, b books.Answer) bool { return a.Signature == b.Signature }

func (c *Client) readLeftAnswers(ctx context.Context, heir Key, account *Account, leaver Address, into *lastAnswers) error {
	signer, err := c.signerOf(ctx, leaver)
	if err != nil {
		return err
	}
	link, err := books.NewLink(c.net, heir.Signer(), account.ID(c.net), heir.Signer().Address(), signer)
	if err != nil {
		return err
	}
	var read lastAnswers
	_, err = c.readPost(ctx, link.HandedOn, &read)
	if err == nil {
		*into = read
	}
	return err
}

// takeHandedOn takes the last answers that a member keeps, and that the auditor lacks.
func (r *roll) takeHandedOn(ctx context.Context, m *called) error {
	lacking := slices.DeleteFunc(slices.Clone(r.closing.record.waiting.Account.Roster().Left), r.Has)
	if len(lacking) == 0 {
		return nil
	}
	var handed lastAnswers
	if _, err := r.closing.readPost(ctx, m.HandedOn, &handed); err != nil {
		return onlyIfPassing(ctx, err)
	}
	handed = slices.DeleteFunc(handed, func(a books.Answer) bool { return !slices.Contains(lacking, a.Member) })
	return forEach(ctx, handed, func(ctx context.Context, _ int, a books.Answer) error {
		return onlyIfPassing(ctx, r.take(ctx, a.Member, &a))
	})
}
