package auditing

import (
	"context"
	"slices"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
)

// giveNotice leaves a verdict, ended or not, for each member's and auditor's live page. One that has spoilt its own chain goes without.
func (k *closing) giveNotice(ctx context.Context, verdict *books.Verdict) error {
	var news books.News
	if !verdict.IsClosed() {
		if err := k.readOwnNews(ctx, &news); err != nil {
			return api.OnlyIfPassing(ctx, err)
		}
	}
	if err := news.Add(k.record.waiting, verdict, len(k.options.Expect) > 0); err != nil {
		return err
	}
	readers := slices.Concat(k.record.waiting.Members(), k.account.Auditors)
	return api.ForEach(ctx, readers, func(ctx context.Context, _ int, reader format.Address) error {
		link, err := k.linkTo(ctx, reader)
		if err != nil {
			return api.OnlyIfPassing(ctx, err)
		}
		notice, err := link.Seal(&news)
		if err == nil {
			_, err = overwriteSide(ctx, k.Conn, link.Notices, &notice)
		}
		return api.OnlyIfPassing(ctx, err)
	})
}

// readOwnNews fills in what the auditor last left for its own page, if anything.
func (k *closing) readOwnNews(ctx context.Context, news *books.News) error {
	link, err := k.linkTo(ctx, k.auditor.Address())
	if err != nil {
		return err
	}
	var notice books.Notice
	if last, err := k.ReadSide(ctx, link.Notices, &notice); err != nil || last.Number == 0 {
		return err
	}
	return link.Open(notice, news)
}
