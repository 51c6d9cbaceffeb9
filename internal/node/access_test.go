package node_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/wire"
	"noterelay.example/noterelay/internal/transport"
)

func TestAnothersMailbox(t *testing.T) {
	r, owner, stranger := newRig(t, oneEach, alone), format.GenerateKey(), format.GenerateKey()
	l, owners := r.first(0).open(), r.first(0).open()
	note := r.note(owner, 8)
	as[*wire.Receipts](r, l.send(note))
	page := as[*wire.Page](r, owners.insist(owners.login(owner), &wire.Fetch{}))

	r.refused(l.call(nil, &wire.Fetch{}), wire.Denied, "needs a key")
	renamed := l.login(stranger)
	as[*wire.Page](r, l.insist(renamed, &wire.Fetch{}))
	renamed.Address = owner.Address()
	r.refused(l.call(renamed, &wire.Fetch{}), wire.Denied, "challenge")
	r.refused(l.call(owners.login(owner), &wire.Fetch{}), wire.Denied, "challenge")
	elsewhere := r.first(1).open()
	r.refused(elsewhere.call(owners.login(owner), &wire.Fetch{}), wire.Denied, "challenge")
	relayed := format.Challenge{Operator: 0, Nonce: elsewhere.challenge.Nonce} // as if operator 0 had passed the nonce on
	r.refused(elsewhere.call(relayed.Answer(r.net, owner), &wire.Fetch{}), wire.Denied, "challenge")

	page.Cursor.Next = 0
	if own := as[*wire.Page](r, l.insist(l.login(stranger), &wire.Fetch{Cursor: page.Cursor})); len(own.Runs) > 0 {
		t.Error("the owner's cursor opened its mailbox")
	}
	theft := r.transition(stranger, stranger)
	theft.Consumed, theft.Sources = []format.NoteID{note.ID}, []format.Source{{Position: page.Runs[0].Position, Count: 1}}
	theft.Sign(r.net, stranger)
	l.claim(stranger)
	r.refused(l.submit(stranger, theft), wire.UnknownNote, "")
	r.expectInbox(r.client, owner, note.ID)
}

// The signatures in one frame are checked together.
func TestOneForgeryAmongManyRequestsIsDeclinedAlone(t *testing.T) {
	const count, forged = 8, 3
	r, stranger := newRig(t, oneEach, alone), format.GenerateKey()
	for want, forge := range map[wire.Reason]func(*format.Credential, *format.Transition){
		wire.Denied:  func(k *format.Credential, _ *format.Transition) { k.Signature[40]++ },
		wire.Invalid: func(_ *format.Credential, x *format.Transition) { x.Sign(r.net, stranger) },
	} {
		l := r.first(0).open()
		l.claim(stranger) // so that the node is ready
		var frame wire.Requests
		keys := make([]format.Key, count)
		for i := range count {
			key := format.GenerateKey()
			keys[i] = key
			credential, x := l.login(key), r.transition(key, key)
			if i == forged {
				forge(credential, x)
			}
			frame = append(frame, l.request(credential, &wire.Submit{Transition: x}))
		}
		l.write(&frame)
		var declined []wire.Reason
		for range count {
			// A slow machine may turn any request away for now.
			if problem, failed := l.next().(*wire.Problem); failed && (problem.Reason == wire.Denied || problem.Reason == wire.Invalid) {
				declined = append(declined, problem.Reason)
			}
		}
		if len(declined) > 1 {
			t.Errorf("good requests were declined too: %v", declined)
		}
		r.refused(l.insist(frame[forged].Key, frame[forged].Body), want, "")
		head, err := r.client.Head(t.Context(), keys[forged], keys[forged].Address())
		r.ok(err)
		if head.Number > 0 {
			t.Error("the forgery was committed")
		}
	}
}

func TestAnothersChain(t *testing.T) {
	r, owner, stranger := newRig(t, oneEach, alone), format.GenerateKey(), format.GenerateKey()
	l := r.first(0).open()
	l.claim(owner)
	genuine, forged := r.transition(owner, stranger), r.transition(owner, stranger, 8)
	forged.Sign(r.net, stranger)
	r.refused(l.submit(stranger, genuine), wire.Denied, "own key")
	r.refused(l.submit(owner, forged), wire.Invalid, "not signed")
	r.refused(l.call(nil, &wire.Claim{Claim: format.Claim{Counter: 9}}), wire.Denied, "needs a key")
	as[*format.Stretch](r, l.submit(owner, genuine))
	r.refused(l.insist(l.login(stranger), &wire.ReadChain{Partition: owner.Address(), From: 1}), wire.Denied, "")
	r.expectInbox(r.client, stranger)
}

func TestAccountIsForMembersAndAuditors(t *testing.T) {
	r := newRig(t, oneEach, alone)
	owner, member, auditor, stranger := format.GenerateKey(), format.GenerateKey(), format.GenerateKey(), format.GenerateKey()
	account := format.Account{Partitions: []format.Address{owner.Address(), member.Address()}, Auditors: []format.Address{auditor.Address()}}
	slices.SortFunc(account.Partitions, format.Address.Compare)
	writer, err := r.client.OpenWriter(t.Context(), owner, client.WriterOptions{Recovery: client.GenerateKey().Address(), Account: &account})
	r.ok(err)
	r.ok(writer.Claim(t.Context()))
	r.ok(writer.Close())

	l := r.first(3).open()
	headers, changes := &wire.ReadChain{Partition: owner.Address(), From: 1}, &wire.ReadChain{Partition: owner.Address(), From: 1, Changes: true}
	if history := as[*wire.History](r, l.insist(l.login(owner), changes)); len(history.Changes) != 1 {
		t.Fatalf("the owner got %d changes", len(history.Changes))
	}
	for _, reader := range []format.Key{member, auditor} {
		as[*format.Root](r, l.insist(l.login(reader), &wire.ReadRoot{Account: account}))
		if history := as[*wire.History](r, l.insist(l.login(reader), headers)); len(history.Stretch.Headers) != 1 || len(history.Changes) > 0 {
			t.Errorf("a reader got %d headers and %d changes", len(history.Stretch.Headers), len(history.Changes))
		}
		r.refused(l.insist(l.login(reader), changes), wire.Denied, "")
	}
	for _, read := range []codec.Value{headers, changes, &wire.ReadRoot{Account: account}} {
		r.refused(l.insist(l.login(stranger), read), wire.Denied, "")
	}
	intruder := r.transition(stranger, stranger)
	intruder.Account, intruder.Binding = account.ID(r.net), &account
	intruder.Sign(r.net, stranger)
	r.refused(l.submit(stranger, intruder), wire.Invalid, "lists it")
}

func TestForgedStamp(t *testing.T) {
	r, desk, forger, payee := newRig(t, oneEach, alone), format.GenerateKey(), format.GenerateKey(), format.GenerateKey()
	l, stamped := r.first(0).open(), r.transition(desk, payee, 8).Outputs
	r.refused(l.send(stamped...), wire.Invalid, "stamp")
	borrowed := r.transition(forger, payee)
	borrowed.Outputs = stamped
	borrowed.Sign(r.net, forger)
	l.claim(forger)
	r.refused(l.submit(forger, borrowed), wire.Invalid, "stamp")
	r.expectInbox(r.client, payee)
}

func TestAnotherNetwork(t *testing.T) {
	r, key := newRig(t, oneEach, alone), format.GenerateKey()
	twin, err := format.NewNetwork("the same operators' other network", rigShards, r.net.Operators)
	r.ok(err)
	m, foreign := r.first(0), &rig{T: t, net: twin, Cluster: r.Cluster}
	r.refused(m.greet(nil, foreign.hello(r.token(9), nil)).next(), wire.Denied, "another network")
	r.refused(m.greet(tlsKey(r.Keys[1]), foreign.hello(nil, &wire.Peer{NodeID: wire.NodeID{Operator: 1}})).next(), wire.Denied, "another network")
	r.refused(m.greet(nil, r.hello(foreign.token(9), nil)).next(), wire.Denied, "not issued")

	l := m.open()
	l.claim(key)
	r.refused(l.send(foreign.note(key, 8)), wire.Invalid, "this network")
	r.refused(l.submit(key, foreign.transition(key, key)), wire.Invalid, "")
	r.refused(l.call(l.challenge.Answer(twin, key), &wire.Fetch{}), wire.Denied, "challenge")
	peer := m.pose(wire.NodeID{Operator: 1, Index: 9})
	run := format.Run{Position: format.Position{Lane: format.Lane{Operator: 1, Epoch: format.FirstEpoch}, Seq: 1}, Notes: []format.Note{foreign.note(key, 8)}}
	peer.write(&wire.Envelope{Messages: []wire.Message{{Body: &wire.Append{Runs: []format.Run{run}}}}})
	peer.awaitEnd()
	r.expectInbox(r.client, key)
}

func TestWrongHello(t *testing.T) {
	r := newRig(t, oneEach, alone)
	m, raised, second := r.first(0), r.token(9), &wire.Peer{NodeID: wire.NodeID{Operator: 2}}
	raised.Rate++
	r.refused(m.greet(nil, r.hello(nil, nil)).next(), wire.Denied, "needs an access token")
	r.refused(m.greet(nil, r.hello(raised, nil)).next(), wire.Denied, "not issued")
	r.refused(m.greet(nil, wire.Hello{Version: wire.ClientVersion + 1}).next(), wire.Invalid, "version")
	posing := r.hello(r.token(9), second)
	posing.Version = wire.ClientVersion // with no key, it is held to a client's
	r.refused(m.greet(nil, posing).next(), wire.Denied, "operator's key")
	r.refused(m.greet(tlsKey(r.Keys[1]), r.hello(nil, second)).next(), wire.Denied, "operator's key")
	r.refused(m.pose(wire.NodeID{}).next(), wire.Denied, "another node")
	outsider, err := m.dial(tlsKey(format.GenerateKey()))
	r.ok(err)
	outsider.awaitEnd()
}

func TestOnlySiblingsForward(t *testing.T) {
	r := newRig(t, oneEach, alone)
	claimAfterForwardBy := func(operator uint8) codec.Value {
		key := r.keyOnLoop(0, r.first(0).Loops) // which the envelope is for
		address, peer, l := key.Address(), r.first(0).pose(wire.NodeID{Operator: operator, Index: 9}), r.first(0).open()
		call := wire.Call{Conn: 1, ID: 1, Key: &address, Body: &wire.Claim{Claim: format.Claim{Counter: 9}}}
		peer.write(&wire.Envelope{Messages: []wire.Message{{Body: &wire.Forward{Call: call}}}})
		r.ok(peer.conn.Write([]byte("a bad frame, whose refusal shows that the good one was read")))
		peer.awaitEnd()
		return l.insist(l.login(key), &wire.Claim{Claim: firstClaim})
	}
	as[*wire.Claimed](r, claimAfterForwardBy(1))
	r.refused(claimAfterForwardBy(0), wire.Fenced, "")
}

// standIn takes a stopped operator's place. It answers operator 0 as two nodes, which acknowledge notes if acks is set.
func (r *rig) standIn(operator uint8, acks *atomic.Bool) {
	nodes := []*line{r.first(0).pose(wire.NodeID{Operator: operator}), r.first(0).pose(wire.NodeID{Operator: operator, Index: 1})}
	var writing sync.Mutex
	ctx, cancel := context.WithCancel(r.Context())
	var serving sync.WaitGroup
	r.Cleanup(func() { cancel(); serving.Wait() })
	listener, err := net.Listen("tcp", r.first(int(operator)).Listen)
	r.ok(err)
	serving.Go(func() {
		_ = transport.NodeEntrance().Serve(ctx, listener, tlsKey(r.Keys[operator]), transport.Room{Clients: 1, Peers: 4096, Handshakes: 4096}, func(conn *transport.Conn) {
			conn.SetReadLimit(wire.MaxPeerFrame)
			_, _ = conn.Read() // the hello
			var stream wire.Stream
			for frame, err := conn.Read(); err == nil; frame, err = conn.Read() {
				_, e, err := stream.Read(frame)
				if err != nil || e.Check(r.net, 0) != nil {
					return
				}
				answer := wire.Envelope{Session: 1, Echo: e.Clock}
				for _, m := range e.Messages {
					if batch, ok := m.Body.(*wire.Append); ok && acks.Load() {
						answer.Messages = append(answer.Messages, wire.Message{Body: r.held(operator, batch)})
					}
				}
				writing.Lock()
				for _, l := range nodes {
					_ = l.conn.Write(l.encode(&answer))
				}
				writing.Unlock()
			}
		})
	})
}

func (r *rig) held(operator uint8, batch *wire.Append) *wire.Held {
	first := slices.Repeat(format.Epochs{format.FirstEpoch}, len(r.Keys))
	held := &wire.Held{ID: batch.ID, Root: batch.Root, Epochs: slices.Repeat([]format.Epochs{first}, len(batch.Runs))}
	held.Attestation.Operator = operator
	leaf := held.Attestation.Leaf(r.net, format.HeldStatement(r.net, batch.Root))
	format.SignRound(r.net, r.Keys[operator], []format.Hash{leaf}, []*format.Attestation{&held.Attestation})
	return held
}

func TestAnOperatorCountsOnce(t *testing.T) {
	r, key := newRig(t, oneEach, alone, loopsBy(1, 1, 1, 1, 1)), format.GenerateKey()
	r.Stop(1, 2, 3, 4)
	l := r.first(0).open()
	send := func() codec.Value { return l.call(nil, &wire.Send{Notes: []format.Note{r.note(key, 8)}}) }
	var first, second atomic.Bool
	first.Store(true)
	r.standIn(1, &first)
	r.refused(send(), wire.NoMajority, "")
	r.standIn(2, &second)
	r.await("the note is admitted, and not saved", func() bool { return as[*wire.Problem](r, send()).Reason == wire.InDoubt })
	second.Store(true)
	as[*wire.Receipts](r, l.send(r.note(key, 8)))

	peer := r.first(0).pose(wire.NodeID{Operator: 1, Index: 2})
	peer.write(&wire.Envelope{Messages: []wire.Message{{Body: r.held(2, &wire.Append{})}}})
	peer.awaitEnd()
	r.first(0).awaitLog("an attestation is not its sender's")
}
