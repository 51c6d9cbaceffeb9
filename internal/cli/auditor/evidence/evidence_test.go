package evidence

import (
	"errors"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

// gather returns a verifier for a real account and root, and each kind of proof that it accepts.
func gather(t *testing.T) (Verifier, *NoteReceipt, *format.Stretch, []codec.Value) {
	cluster, ctx, key := testnet.Start(3), t.Context(), client.GenerateKey()
	defer cluster.Close()
	c := cluster.Client(client.Options{Timeout: time.Minute})
	defer c.Close()
	account := &client.Account{Partitions: []client.Address{{1}, key.Address(), {2}}}
	sent := c.SendNotes(ctx, try.Value(client.Seal(c.Network(), key, client.Payment{To: key.Address(), Asset: "USD", Amount: 7})))[0]
	writer := try.Value(c.OpenWriter(ctx, key, client.WriterOptions{Recovery: client.GenerateKey().Address(), Account: account, Accept: client.AcceptAll}))
	try.Value(0, errors.Join(sent.Err, writer.Receive(ctx), writer.Close()))
	root := try.Value(c.Root(ctx, key, account))
	for root.Height() < writer.State().Number {
		root = try.Value(c.Root(ctx, key, account))
	}
	var certificate *format.Stretch
	for stretch, err := range c.Headers(ctx, key, key.Address(), 0) {
		certificate = try.Value(stretch, err)
	}
	inclusion, opening := try.Value(Include(c.Network(), root, key.Address())), try.Value(c.Disclose(ctx, key, root))
	return Verifier{c.Network(), account, root}, &NoteReceipt{sent.NoteID, sent.Receipt}, certificate,
		[]codec.Value{root, inclusion, &Balance{*inclusion, opening.Salt, opening.Balances, SignDebts(c.Network(), key, inclusion, opening.Balances, nil, &Unsettled{Payments: 1, Amounts: opening.Balances})}, opening}
}

func TestProofsHoldOnlyAsTheyWereMade(t *testing.T) {
	strict, receipt, certificate, ofRoot := gather(t)
	for _, proof := range ofRoot {
		survivesNoChange(t, strict, proof)
		otherAccount, otherRoot := strict, strict
		otherAccount.Account = &client.Account{Name: "other", Partitions: strict.Account.Partitions}
		otherRoot.Root = &client.Root{Account: strict.Root.Account, Leaves: strict.Root.Leaves[:2], Proof: strict.Root.Proof}
		for _, v := range []Verifier{otherAccount, otherRoot} {
			if _, err := v.Verify(proof); err == nil {
				t.Errorf("a %T holds for another account or root", proof)
			}
		}
	}
	loose := Verifier{Network: strict.Network}
	for _, proof := range append(ofRoot[:3:3], receipt, certificate) {
		survivesNoChange(t, loose, proof)
	}
	if got := try.Value(loose.Verify(ofRoot[2])).Balances.Of("USD"); !got.Equals64(7) {
		t.Errorf("disclosed %v", got)
	}
}

// survivesNoChange checks that a saved proof holds, and that no flipped bit makes it show something else.
func survivesNoChange(t *testing.T, v Verifier, proof codec.Value) {
	path := filepath.Join(t.TempDir(), "proof")
	try.Value(0, files.WriteProof(path, proof))
	want := try.Value(v.Verify(try.Value(Load(path))))
	for i := range codec.Encode(proof) {
		data, changed := codec.Encode(proof), reflect.New(reflect.TypeOf(proof).Elem()).Interface().(codec.Value)
		data[i] ^= 1
		if codec.Decode(data, changed) != nil {
			continue
		}
		if got, err := v.Verify(changed); err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("a %T with byte %d changed shows %+v", proof, i, got)
		}
	}
}
