package client_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestAnAuditOfNothingFails(t *testing.T) {
	w, desk := newWorld(t), client.GenerateKey()
	account := &client.Account{Name: "nobody joined", Partitions: []client.Address{desk.Address()}}
	_, err := w.connect(client.Options{Timeout: 2 * time.Second}).Audit(t.Context(), desk, account, nil, nil)
	if !errors.Is(err, client.ErrEmptyRoot) {
		t.Fatalf("got %v", err)
	}
}

func TestAnAuditorChecksRootsAndDisclosures(t *testing.T) {
	w, ctx := newWorld(t), t.Context()
	a, b, idle, auditor := client.GenerateKey(), client.GenerateKey(), client.GenerateKey(), client.GenerateKey()
	account := &client.Account{Name: "t", Partitions: []client.Address{a.Address(), b.Address(), idle.Address()}, Auditors: []client.Address{auditor.Address()}}
	payer := w.writer(w.client, a, client.WriterOptions{Account: account, MaxNotes: 1, Accept: client.AcceptAll})
	try.OK(t, errors.Join(payer.Claim(ctx), w.writer(w.client, b, client.WriterOptions{Account: account}).Claim(ctx)))
	since := try.Value(w.client.Audit(ctx, auditor, account, nil, nil))

	w.send(usd(a, 500))
	try.OK(t, payer.Receive(ctx))
	results := payAll(payer, b, 300)
	for range 300 {
		expect(t, <-results, client.Saved)
	}
	payee := w.writer(w.client, b, client.WriterOptions{Accept: client.AcceptFrom(account.ID(w.Network))}) // learns its account from the chain
	w.eventually("the outputs", func() bool { try.OK(t, payee.Receive(ctx)); return payee.State().Balances.Of("USD").Equals64(300) })
	w.eventually("the root", func() bool {
		return try.Value(w.client.Root(ctx, auditor, account)).Height() == payer.State().Number+payee.State().Number
	})
	var checked uint64
	root := try.Value(w.client.Audit(ctx, auditor, account, since, func(done, _ uint64) { checked = done }))
	if checked != root.Height()-since.Height() {
		t.Errorf("checked %d headers between heights %d and %d", checked, since.Height(), root.Height())
	}
	headers := 0
	for _, stretch := range try.All(w.client.Headers(ctx, auditor, a.Address(), 1)) {
		headers += len(stretch.Headers)
	}
	if headers != 302 {
		t.Errorf("the chain has %d headers", headers)
	}

	try.Value(payer.Pay(ctx, "", usd(b, 50))) // the disclosure is of the root, not of the head
	path, shown := filepath.Join(t.TempDir(), "disclosure"), new(client.Disclosure)
	try.OK(t, errors.Join(client.SaveProof(path, try.Value(w.client.Disclose(ctx, a, root))), client.LoadProof(path, shown)))
	try.OK(t, errors.Join(shown.Verify(w.Network, account, root), try.Value(w.client.Disclose(ctx, idle, root)).Verify(w.Network, account, root)))
	if !shown.Balances.Of("USD").Equals64(200) {
		t.Errorf("disclosed %v", shown.Balances)
	}
	shown.Balances[0].Amount.Lo++
	if shown.Verify(w.Network, account, root) == nil {
		t.Error("an inflated balance verified")
	}
	if _, err := w.client.Root(ctx, client.GenerateKey(), account); err == nil {
		t.Error("a stranger read the root")
	}
}

func TestALoneChainCannotJoinAnAccount(t *testing.T) {
	w := newWorld(t)
	key := w.funded(1)
	writer := w.writer(w.client, key, client.WriterOptions{Account: &client.Account{Partitions: []client.Address{key.Address()}}})
	if err := writer.Claim(t.Context()); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}
