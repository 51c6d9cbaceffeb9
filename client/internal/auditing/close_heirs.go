package auditing

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// An auditor may join after a desk has left. So the desk's heir keeps its last answer, and hands that on to each auditor that calls, and to its own heir.
// The leaver has signed it, so the heir can only withhold it.

type lastAnswers []books.Answer

// Code implements codec.Value.
func (l *lastAnswers) Code(c *codec.Coder) { codec.List(c, (*[]books.Answer)(l), format.MaxPartitions) }

// LeaveToHeir posts a leaving desk's own last answer, with those that it keeps.
func LeaveToHeir(ctx context.Context, c *remote.Conn, key format.Key, account *format.Account, own *books.Answer) error {
	standing, err := c.Standing(ctx, key.Address(), true)
	if err != nil || remote.HeirOf(standing) == nil {
		return err
	}
	heir, err := c.SignerOf(ctx, *remote.HeirOf(standing))
	if err != nil {
		return err
	}
	link, err := books.NewLink(c.Net, key, account.ID(c.Net), heir, key.Address())
	if err != nil {
		return err
	}
	return HandOnAnswers(ctx, c, key, account, link, *own)
}

// HandOnAnswers posts some last answers and those that a desk keeps, unless a link has them all.
func HandOnAnswers(ctx context.Context, c *remote.Conn, key format.Key, account *format.Account, to *books.Link, all ...books.Answer) error {
	left := account.Roster().Left
	kept := make([]lastAnswers, len(left))
	err := api.ForEach(ctx, left, func(ctx context.Context, i int, desk format.Address) error {
		return api.OnlyIfPassing(ctx, readLeftAnswers(ctx, c, key, account, desk, &kept[i]))
	})
	all = append(all, slices.Concat(kept...)...)
	if err != nil || len(all) == 0 {
		return err
	}
	var posted lastAnswers
	if _, err := ReadPost(ctx, c, to.HandedOn, &posted); api.Passing(err) || err == nil && slices.EqualFunc(posted, all, isSameAnswer) {
		return err
	}
	_, err = WritePost(ctx, c, to.HandedOn, (*lastAnswers)(&all))
	return err
}

func isSameAnswer(a, b books.Answer) bool { return a.Signature == b.Signature }

func readLeftAnswers(ctx context.Context, c *remote.Conn, heir format.Key, account *format.Account, leaver format.Address, into *lastAnswers) error {
	signer, err := c.SignerOf(ctx, leaver)
	if err != nil {
		return err
	}
	link, err := books.NewLink(c.Net, heir.Signer(), account.ID(c.Net), heir.Signer().Address(), signer)
	if err != nil {
		return err
	}
	var read lastAnswers
	_, err = ReadPost(ctx, c, link.HandedOn, &read)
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
	if _, err := ReadPost(ctx, r.closing.Conn, m.HandedOn, &handed); err != nil {
		return api.OnlyIfPassing(ctx, err)
	}
	handed = slices.DeleteFunc(handed, func(a books.Answer) bool { return !slices.Contains(lacking, a.Member) })
	return api.ForEach(ctx, handed, func(ctx context.Context, _ int, a books.Answer) error {
		return api.OnlyIfPassing(ctx, r.take(ctx, a.Member, &a))
	})
}
