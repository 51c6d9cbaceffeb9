package client_test

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/testnet/try"
)

// brief leaves time for a few attempts. Use it on a virtual clock.
var brief = client.Options{Timeout: time.Second}

func TestOnlyDeclinesAddUpToARefusal(t *testing.T) {
	for name, c := range map[string]struct {
		first func(*stage, codec.Value) codec.Value
		want  client.Outcome
	}{
		"declined":       {func(*stage, codec.Value) codec.Value { return decline(wire.MailboxFull) }, client.Refused},
		"admitted":       {func(*stage, codec.Value) codec.Value { return decline(wire.InDoubt) }, client.InDoubt},
		"unanswered":     {func(*stage, codec.Value) codec.Value { return nil }, client.InDoubt},
		"two signatures": {func(s *stage, body codec.Value) codec.Value { return s.receipt(body, 2) }, client.InDoubt},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, ctx, key := newPipedStage(t), t.Context(), client.GenerateKey()
				outbox := try.Value(s.connect(brief).OpenOutbox(ctx, key, ""))
				attempts, stored := 0, "" // the id that the note is stored under, which a refusal does not return
				s.play(func(_ int, body codec.Value) codec.Value {
					attempts++
					if attempts == 1 {
						stored = try.Value(outbox.InDoubt())[0].ID
						return c.first(s.stage, body)
					}
					return decline(wire.NoMajority)
				})
				first, _ := outbox.SendNew(ctx, usd(key, 1))
				expect(t, first.Result, c.want)
				expect(t, result(outbox.Send(ctx, first.ID, usd(key, 1))), c.want)
				expect(t, result(outbox.Retry(ctx, stored)), c.want)
				if listed := try.Value(outbox.InDoubt()); (len(listed) == 1) != (c.want == client.InDoubt) {
					t.Errorf("in doubt: %v", listed)
				}
				s.play(func(_ int, body codec.Value) codec.Value { return s.receipt(body, 3) })
				last := result(outbox.Retry(ctx, stored))
				expect(t, result(outbox.Send(ctx, first.ID, usd(key, 1))), last.Outcome)
				if (last.Outcome == client.Saved) != (c.want == client.InDoubt) || last.NoteID != first.NoteID || len(try.Value(outbox.InDoubt())) > 0 {
					t.Errorf("once the network is back: %v", last.Err)
				}
			})
		})
	}
}

func TestASavedNoteIsSentAgainOnlyWithVia(t *testing.T) {
	var id string
	s, key, state := newStage(t), client.GenerateKey(), t.TempDir()
	var sentTo []int
	s.play(func(operator int, body codec.Value) codec.Value {
		sentTo = append(sentTo, operator)
		return s.receipt(body, 3)
	})
	for _, via := range [][]int{{3}, nil, {1}} {
		outbox := try.Value(s.connect(patient, via...).OpenOutbox(t.Context(), key, state))
		id = cmp.Or(id, outbox.NewID(usd(key, 1)))
		try.Value(outbox.Send(t.Context(), id, usd(key, 1)))
		try.OK(t, outbox.Close())
	}
	s.play(nil)
	if !slices.Equal(sentTo, []int{3, 1}) {
		t.Errorf("sent to %v", sentTo)
	}
}

func TestHedgesHaveABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, key := newPipedStage(t), client.GenerateKey()
		attempts := 0
		s.play(func(int, codec.Value) codec.Value { attempts++; return nil }) // alive, and saving nothing
		c := s.connect(client.Options{Timeout: 900 * time.Millisecond}, 0, 1)
		results := make(chan client.Result)
		for i := range 100 {
			c.Post([]client.Note{client.Opaque(s.network, key.Address(), []byte{byte(i)})}, func(_ int, r client.Result) { results <- r })
		}
		for range 100 {
			expect(t, <-results, client.InDoubt)
		}
		s.play(nil)
		if attempts < 101 || attempts > 105 {
			t.Errorf("100 notes took %d attempts", attempts)
		}
	})
}

func TestAnySeedWillDo(t *testing.T) {
	s, key := newStage(t), client.GenerateKey()
	s.play(func(_ int, body codec.Value) codec.Value { return s.receipt(body, 3) })
	mute := try.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { try.OK(t, mute.Close()) }()
	seeds := &s.network.Operators[0].Seeds
	*seeds = append(*seeds, mute.Addr().String(), s.network.Operators[1].Seeds[0]) // one never answers, and one has the wrong key
	var results []chan []client.Result
	for range 8 {
		done := make(chan []client.Result)
		results = append(results, done)
		go func() {
			done <- s.connect(patient, 0).SendNotes(t.Context(), client.Opaque(s.network, key.Address(), nil))
		}()
	}
	for _, done := range results {
		expect(t, (<-done)[0], client.Saved)
	}
}

// chain plays one partition's operators. Each Submit goes to judge first, and commits if it returns nil.
func (s *stage) chain(key client.Key, judge func(*format.Transition) codec.Value) (claims *[]format.Claim, committed *[]format.Header) {
	claims, committed = new([]format.Claim), new([]format.Header)
	s.play(func(_ int, body codec.Value) codec.Value {
		if claim, ok := body.(*wire.Claim); ok {
			*claims = append(*claims, claim.Claim)
			return &wire.Claimed{Head: *s.certify(key.Address(), (*committed)[max(len(*committed)-1, 0):]...)}
		}
		if _, peek := body.(*wire.ReadChain); peek {
			return &wire.History{Head: uint64(len(*committed))}
		}
		step := body.(*wire.Submit).Transition
		if answer := judge(step); answer != nil {
			return answer
		}
		if step.Number > uint64(len(*committed)+1) {
			return decline(wire.Gap)
		}
		if step.Number > uint64(len(*committed)) {
			*committed = append(*committed, step.Header)
		}
		return s.certify(key.Address(), (*committed)[step.Number-1:]...)
	})
	return claims, committed
}

func TestAFullRecipientHoldsUpNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, desk, full, other := newPipedStage(t), client.GenerateKey(), client.GenerateKey(), client.GenerateKey()
		doubted := false
		claims, _ := s.chain(desk, func(step *format.Transition) codec.Value {
			i := slices.IndexFunc(step.Outputs, func(n format.Note) bool { return n.To == full.Address() })
			if i < 0 {
				return nil
			} else if !doubted {
				doubted = true
				return decline(wire.InDoubt)
			}
			return decline(wire.RecipientFull).About(step.Outputs[i : i+1])
		})
		writer := try.Value(s.connect(client.Options{Timeout: 2 * time.Second}).OpenWriter(t.Context(), desk, client.WriterOptions{}))
		stuck := make(chan client.Result, 1)
		writer.PayAsync("a", usd(full, 0), func(r client.Result) { stuck <- r })
		try.Value(writer.Pay(t.Context(), "b", usd(other, 0)))
		expect(t, <-stuck, client.Refused)
		try.OK(t, writer.Close())
		// It may drop a transition that was in doubt only after a new claim, which must outrank no other writer.
		s.play(nil)
		if !slices.ContainsFunc(*claims, func(c format.Claim) bool {
			return c == format.Claim{Counter: (*claims)[0].Counter, Nonce: (*claims)[0].Nonce + 1}
		}) {
			t.Errorf("claims: %v", *claims)
		}
	})
}

func TestAPaymentInDoubtKeepsItsNoteAcrossARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, desk, options := newPipedStage(t), client.GenerateKey(), client.WriterOptions{State: t.TempDir(), PrivateIDs: true}
		pay := func(id string, answer codec.Value) client.Result {
			s.chain(desk, func(*format.Transition) codec.Value { return answer })
			writer := try.Value(s.connect(brief).OpenWriter(t.Context(), desk, options))
			defer func() { try.OK(t, writer.Close()) }()
			return result(writer.Pay(t.Context(), id, usd(desk, 0)))
		}
		expect(t, pay("declined", decline(wire.NoMajority)), client.Refused)
		first := expect(t, pay("a", decline(wire.InDoubt)), client.InDoubt)
		if again := expect(t, pay("a", nil), client.Saved); again.NoteID != first.NoteID || again.Number != 1 {
			t.Errorf("first %v, then %v", first, again)
		}
		expect(t, pay("declined", nil), client.Refused)
	})
}

func TestAPaymentWithSharedIDsKeepsItsNoteAcrossARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, desk, options := newPipedStage(t), client.GenerateKey(), client.WriterOptions{State: t.TempDir()}
		var answer codec.Value
		s.chain(desk, func(*format.Transition) codec.Value { return answer })
		pay := func(id string, next codec.Value) client.Result {
			synctest.Wait()
			answer = next
			writer := try.Value(s.connect(brief).OpenWriter(t.Context(), desk, options))
			defer func() { try.OK(t, writer.Close()) }()
			return result(writer.Pay(t.Context(), id, usd(desk, 0)))
		}
		expect(t, pay("begins the chain", nil), client.Saved)
		expect(t, pay("declined", decline(wire.NoMajority)), client.InDoubt)
		first := expect(t, pay("a", decline(wire.InDoubt)), client.InDoubt)
		if again := expect(t, pay("a", nil), client.Saved); again.NoteID != first.NoteID || again.Number != 2 {
			t.Errorf("first %v, then %v", first, again)
		}
	})
}

func TestNotesThatAreRejectedAreFetchedAgain(t *testing.T) {
	s, desk := newStage(t), client.GenerateKey()
	spent, moved := try.Value(client.Seal(s.network, desk, usd(desk, 1))), try.Value(client.Seal(s.network, desk, usd(desk, 2)))
	run := format.Run{Position: format.Position{Seq: 1}, Notes: []format.Note{spent, moved}}
	s.chain(desk, func(step *format.Transition) codec.Value {
		if slices.Contains(step.Consumed, spent.ID) {
			return decline(wire.Spent).About(run.Notes[:1])
		}
		run.Seq = 2
		if step.Sources[0].Seq != 2 {
			return decline(wire.UnknownNote).About(run.Notes[1:])
		}
		return nil
	})
	chain := s.script
	s.play(func(operator int, body codec.Value) codec.Value {
		if _, ok := body.(*wire.Fetch); ok {
			return &wire.Page{Runs: []format.Run{run}}
		}
		return chain(operator, body)
	})
	writer := try.Value(s.connect(patient).OpenWriter(t.Context(), desk, client.WriterOptions{Accept: client.AcceptAll}))
	try.OK(t, errors.Join(writer.Receive(t.Context()), writer.Close()))
	if state := writer.State(); state.Number != 1 || !state.Balances.Of("USD").Equals64(2) {
		t.Errorf("got %v", state)
	}
}

func TestAnAuditFindsBrokenHistories(t *testing.T) {
	key, other := client.GenerateKey(), client.GenerateKey()
	account := &client.Account{Partitions: []client.Address{key.Address(), other.Address()}}
	const length = 9000 // more than one span
	for name, spoil := range map[string]func(h *format.Header){
		"sound":         func(*format.Header) {},
		"first link":    func(h *format.Header) { h.Previous[0] |= map[uint64]byte{1: 1}[h.Number] },
		"later link":    func(h *format.Header) { h.Previous[0] ^= map[uint64]byte{8194: 1}[h.Number] },
		"inconsistent":  func(h *format.Header) { h.Marks[1] = h.Number / length },
		"lowered mark":  func(h *format.Header) { h.Marks[0] = map[uint64]uint64{5: 4}[h.Number] },
		"other account": func(h *format.Header) { h.Account = format.Hash{} },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newPipedStage(t)
				s.unamended = client.Address(account.ID(s.network))
				var headers []format.Header
				var previous format.Hash
				for number := uint64(1); number <= length; number++ {
					h := format.Header{Partition: key.Address(), Number: number, Previous: previous, Account: account.ID(s.network), Marks: make([]uint64, 2)}
					spoil(&h)
					headers, previous = append(headers, h), h.Hash(s.network)
				}
				rootAt := func(number int) *format.Root {
					return s.root(account, headers[number-1].Leaf(s.network), format.Leaf{Partition: other.Address()})
				}
				latest := length
				s.play(func(_ int, body codec.Value) codec.Value {
					read, ok := body.(*wire.ReadChain)
					if !ok {
						return rootAt(latest)
					}
					end := min((read.From+1022)/1024*1024+1, length) // pages end at 1, 1025, ..., 8193
					return &wire.History{Stretch: *s.certify(key.Address(), headers[read.From-1:end]...), Head: length}
				})
				c := s.connect(client.Options{Timeout: 2 * time.Second})
				root, err := c.Audit(t.Context(), key, account, nil, nil)
				if name != "sound" {
					if !errors.Is(err, client.ErrAudit) {
						t.Errorf("got %v", err)
					}
					return
				}
				try.OK(t, err)
				s.play(func(int, codec.Value) codec.Value { return rootAt(latest - 1) })
				if _, err := c.Root(t.Context(), key, account); err == nil {
					t.Error("the client returned a lower root")
				}
				if _, err := s.connect(patient).Audit(t.Context(), key, account, root, nil); !errors.Is(err, client.ErrAudit) {
					t.Errorf("a root that went back: %v", err)
				}
			})
		})
	}
}

func TestACatchUpThatKeepsFailingGivesAPaymentNoMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, key := newPipedStage(t), client.GenerateKey()
		changes := map[uint64][]byte{}
		_, committed := s.chain(key, func(step *format.Transition) codec.Value {
			changes[step.Number] = step.Change
			return nil
		})
		first := try.Value(s.connect(brief).OpenWriter(t.Context(), key, client.WriterOptions{State: t.TempDir()}))
		for _, id := range []string{"a", "b", "c"} {
			expect(t, result(first.Pay(t.Context(), id, usd(key, 0))), client.Saved)
		}
		try.OK(t, first.Close())

		// Operators have the chain's first transition and its last, and owe the one between.
		head, tries := uint64(len(*committed)), make(chan struct{}, 1000)
		s.play(func(_ int, body codec.Value) codec.Value {
			read, isRead := body.(*wire.ReadChain)
			switch {
			case !isRead:
				tries <- struct{}{}
				return &wire.Claimed{Head: *s.certify(key.Address(), (*committed)[head-1])}
			case read.From != 1 && read.From != head:
				return decline(wire.NoMajority)
			}
			return &wire.History{Head: head, Stretch: *s.certify(key.Address(), (*committed)[read.From-1]), Changes: [][]byte{changes[read.From]}}
		})
		var steps [][2]uint64 // each gives the payments that wait a new timeout
		options := client.WriterOptions{State: t.TempDir(), Progress: func(done, total uint64) {
			s.mu.Lock()
			defer s.mu.Unlock()
			steps = append(steps, [2]uint64{done, total})
		}}
		second := try.Value(s.connect(brief).OpenWriter(t.Context(), key, options))
		defer func() { _ = second.Close() }()
		for len(tries) < 4 {
			if err := second.Claim(t.Context()); err == nil || second.Err() != nil {
				t.Fatalf("the claim ends with %v", err)
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(steps) == 0 || slices.Contains(steps[1:], steps[0]) {
			t.Errorf("the steps are %v, want each once", steps)
		}
	})
}
