package books

import (
	"errors"
	"runtime"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
)

// A Report is a close, with all that shows it. It holds no verdict, since Verify comes to that again.
type Report struct {
	Call      Call
	Openings  Openings
	Answers   []Answer // in the order of the account's partitions
	Signature format.Signature
}

func (r *Report) codeSigned(c *codec.Coder) {
	r.Call.Code(c)
	r.Openings.Code(c)
	codec.List(c, &r.Answers, format.MaxPartitions)
}

// Code implements codec.Value.
func (r *Report) Code(c *codec.Coder) {
	r.codeSigned(c)
	r.Signature.Code(c)
}

// Report has the auditor sign the answers, once their verdict is closed.
func (g *Gathering) Report(auditor format.Key) *Report {
	r := &Report{Call: *g.call, Openings: g.openings}
	for _, c := range g.inOrder() {
		r.Answers = append(r.Answers, *c.Answer)
	}
	r.Signature = g.net.Sign(auditor, g.net.Digest("report", r.codeSigned))
	return r
}

// Verify checks every signature and proof, and returns the verdict. A true report of false books has faults, and no error.
func (r *Report) Verify(net *format.Network) (*Verdict, error) {
	if err := r.Call.Verify(net); err != nil {
		return nil, err
	}
	if !net.Verify(r.Call.Auditor, net.Digest("report", r.codeSigned), r.Signature) {
		return nil, errors.New("the report is not signed by its auditor")
	}
	account := &r.Call.Account
	if !ascends(r.Answers, func(a, b Answer) int { return account.Index(a.Member) - account.Index(b.Member) }) {
		return nil, errors.New("the report repeats a member")
	}
	g := Gather(net, &r.Call, r.Openings)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range r.Answers {
		group.Go(func() error { return g.Add(&r.Answers[i]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	verdict := g.Verdict()
	if !verdict.IsAnswered() {
		return nil, errors.New("the report lacks a member's full answer")
	}
	return verdict, nil
}
