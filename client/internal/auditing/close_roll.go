package auditing

import (
	"cmp"
	"context"
	"errors"
	"time"

	"noterelay.example/noterelay/client/internal/api"
	"noterelay.example/noterelay/client/internal/remote"
	"noterelay.example/noterelay/internal/books"
	"noterelay.example/noterelay/internal/format"
)

// A roll is an auditor's list of whom it has asked for one call, and who has answered.
type roll struct {
	*books.Gathering
	closing *closing
	members []*called
}

// A called is one member. Only an outage in its exchange is an error, since anything else may be its own doing.
type called struct {
	*books.Link
	address  format.Address
	asked    uint64 // the number of the call on its chain, or 0 if it must be asked
	read     uint64 // and of its last reply that was read
	answered bool
	trouble  string // why it has not, if that is known

	again    time.Time // from when it may be asked once more
	patience time.Duration

	urgeAt    time.Time
	urgeEvery time.Duration
}

// urgeAfter outlasts the answer of a member that runs.
const urgeAfter = 2 * CallsEvery

// callRoll takes the last answers of the desks that have left, and asks each member that has not been asked.
func (k *closing) callRoll(ctx context.Context) (*roll, error) {
	call := k.record.waiting
	openings, err := k.openings(ctx)
	if err != nil {
		return nil, err
	}
	r, digest := &roll{Gathering: books.Gather(k.Net, call, openings), closing: k}, call.Digest(k.Net)
	for _, member := range call.Members() {
		r.members = append(r.members, &called{address: member, patience: CallsEvery, urgeAt: time.Now().Add(urgeAfter), urgeEvery: urgeAfter})
	}
	if err := api.ForEach(ctx, r.members, func(ctx context.Context, _ int, m *called) error { return r.relink(ctx, m) }); err != nil {
		return nil, err
	}
	if err := api.ForEach(ctx, call.Account.Roster().Left, r.takeLastAnswer); err != nil {
		return nil, err
	}
	return r, r.each(ctx, func(ctx context.Context, m *called) (err error) {
		var last books.Call
		m.asked, err = ReadPost(ctx, k.Conn, m.Calls, &last)
		if api.Passing(err) || err == nil && m.asked > 0 && last.Digest(k.Net) == digest {
			return err
		}
		return r.ask(ctx, m)
	})
}

func (r *roll) each(ctx context.Context, do func(context.Context, *called) error) error {
	return api.ForEach(ctx, r.members, func(ctx context.Context, _ int, m *called) error {
		err := do(ctx, m)
		if err != nil {
			m.trouble = err.Error()
		}
		return api.OnlyIfPassing(ctx, err)
	})
}

func (r *roll) takeLastAnswer(ctx context.Context, _ int, desk format.Address) error {
	var answer books.Answer
	var number uint64
	link, err := r.closing.linkTo(ctx, desk)
	if err == nil {
		number, err = ReadPost(ctx, r.closing.Conn, link.LastAnswers, &answer)
	}
	if first, _ := r.closing.linkToSigner(desk); err == nil && number == 0 { // where an earlier release left it, whichever key signed
		_, err = ReadPost(ctx, r.closing.Conn, first.LastAnswers, &answer)
	}
	if err == nil {
		err = r.take(ctx, desk, &answer)
	}
	return api.OnlyIfPassing(ctx, err)
}

var errReplacedAnswer = errors.New("a key that has been replaced gave its answer")

// take adds a member's own answer, unless its thief has signed that.
func (r *roll) take(ctx context.Context, member format.Address, answer *books.Answer) error {
	if answer.Member != member {
		return errors.New("its answer is another's")
	}
	replaced, err := r.closing.KeyReplaced(ctx, member, answer.Custody.Signer)
	if err != nil || replaced {
		return cmp.Or(err, errReplacedAnswer)
	}
	return r.Add(answer)
}

// ask posts the call. Each repeat has the member read its chain since the root, so they grow rarer.
func (r *roll) ask(ctx context.Context, m *called) (err error) {
	if time.Now().Before(m.again) {
		return nil
	}
	m.answered, m.again, m.patience = false, time.Now().Add(m.patience), 2*m.patience
	m.asked, err = WritePost(ctx, r.closing.Conn, m.Calls, r.closing.record.waiting)
	return err
}

// hear takes the answers that have come, asks again for those that came too early, and returns the verdict so far.
func (r *roll) hear(ctx context.Context) (*books.Verdict, error) {
	if err := r.each(ctx, r.hearFrom); err != nil {
		return nil, err
	}
	verdict, waits := r.Verdict(), map[format.Address]*books.Wait{}
	for i, wait := range verdict.Waits {
		waits[wait.Member] = &verdict.Waits[i]
	}
	return verdict, r.each(ctx, func(ctx context.Context, m *called) error {
		wait := waits[m.address]
		if wait == nil {
			return nil
		}
		wait.Why = cmp.Or(m.trouble, wait.Why)
		if wait.Again && m.answered || m.asked == 0 {
			return r.ask(ctx, m)
		}
		return r.urge(ctx, m)
	})
}

// relink turns to a member's present key, which has to be asked anew.
func (r *roll) relink(ctx context.Context, m *called) error {
	link, err := r.closing.linkTo(ctx, m.address)
	if err == nil && (m.Link == nil || link.NoticeSecret != m.NoticeSecret) {
		m.Link, m.asked, m.read, m.again = link, 0, 0, time.Time{}
	}
	return err
}

// urge is for a member that is silent. Its key may have been replaced. Or it is a teller whose hosts stand by, which only a note wakes.
func (r *roll) urge(ctx context.Context, m *called) error {
	k := r.closing
	if m.answered || time.Now().Before(m.urgeAt) {
		return nil
	}
	m.urgeEvery = min(2*m.urgeEvery, time.Minute)
	m.urgeAt = time.Now().Add(m.urgeEvery)
	if err := r.relink(ctx, m); err != nil || !k.account.IsTeller(m.address) {
		return err
	}
	note, err := api.Seal(k.Net, remote.FirstKey(k.auditor), api.Payment{To: m.address, Memo: []byte("the books are being closed")})
	if err == nil {
		k.SendNotes(ctx, note) // a mailbox that refuses it has others
	}
	return err
}

func (r *roll) hearFrom(ctx context.Context, m *called) error {
	if m.answered {
		return nil
	}
	head, err := r.closing.Head(ctx, m.Answers, m.Answers.Address())
	if err != nil || head.Number == m.read {
		return err
	}
	m.read = head.Number
	var reply CloseReply
	if _, err := ReadPost(ctx, r.closing.Conn, m.Answers, &reply); err != nil || reply.Asked != m.asked {
		return err
	}
	m.trouble = reply.Excuse
	if reply.Answer == nil {
		return nil
	}
	if err := r.takeHandedOn(ctx, m); err != nil {
		return err
	}
	err = r.take(ctx, m.address, reply.Answer)
	m.answered = err == nil
	if err != nil {
		m.asked = 0
	}
	return err
}
