package money

import (
	"math"

	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/slip"
)

// The fifth release kept no record of a credit to an open account. So a wallet's payment with no record counts as claimed
// if a host of that release has run since it was made. Otherwise it is still on its way.

const recordingKey = "G"

// A recording is an unbroken row of a teller's transitions that recorded each such credit.
type recording struct {
	since slip.Time // 0 if the teller held no money before
	last  uint64
}

func (r *recording) Code(c *codec.Coder) {
	codec.Uint(c, &r.since)
	codec.Uint(c, &r.last)
}

// goOnRecording is a part of each of a teller's transitions, so a gap shows an earlier release's host.
func (d *Draft) goOnRecording(number uint64) {
	r, _ := load[recording](d, recordingKey)
	if r.last+1 != number && len(d.before) > 0 {
		r.since = d.facts.Now
	}
	d.put(recordingKey, &recording{r.since, number})
}

// unrecordedAt is the answer about a wallet's payment of that time which has no record. It tells nothing of the payee.
func (d *Draft) unrecordedAt(paid slip.Time) slip.Reason {
	r, found := load[recording](d, recordingKey)
	if !found && len(d.before) > 0 {
		r.since = math.MaxUint64
	}
	if paid < r.since {
		return slip.Claimed
	}
	return slip.NoSuchCredit
}

// unrecorded is the answer to the recall of a payment that has no record. Only a member learns anything of the payee's account from it.
func (d *Draft) unrecorded(r *slip.Recall, a *account) slip.Reason {
	switch {
	case !d.facts.inRoster(r.Payer):
		return d.unrecordedAt(r.Ref.Time())
	case a.Funded && a.Holder != nil:
		return slip.Claimed
	}
	return slip.NoSuchCredit
}

// askedCredit is creditOf for a question, whose Ref Asked tells when the payment was made.
func (d *Draft) askedCredit(q *slip.Question) (unclaimed, slip.Reason) {
	key, _ := creditKeys(&q.Recall)
	if d.facts.inRoster(q.Payer) || d.account(slip.WalletOf(q.Payee)).Funded && d.get(key) != nil {
		return d.creditOf(&q.Recall)
	}
	return unclaimed{}, d.unrecordedAt(q.Asked.Time())
}
