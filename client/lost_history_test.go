package client_test

import (
	"testing"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/format/ledger"
	"noterelay.example/noterelay/internal/testnet/try"
)

// walletWithNoPast has 1,000 of its own and 200 in an account. Nobody can read its chain before the last snapshot, as when no archive answers.
func (tr *treasury) walletWithNoPast() client.Key {
	key, net := client.GenerateKey(), tr.Network
	old := &format.Transition{Header: format.Header{Partition: key.Address(), Number: 1, Checkpoint: 1}, Change: []byte("unreadable")}
	old.Sign(net, key)
	var own ledger.Balances
	try.OK(tr.t, own.Credit("USD", 1000))
	last := &format.Transition{Header: format.Header{Partition: key.Address(), Number: 2, Previous: old.Hash(net)}, Change: format.Public{Snapshot: 2}.Bytes()}
	ledger.Record(net, key, last, nil, ledger.Change{Balances: own, Registered: true, Edits: []ledger.Edit{
		{Key: "Or", Value: []byte{1}},
		{Key: ledger.ScheduleKey, Value: codec.Encode(&ledger.Schedule{Last: 2, Due: 100})},
	}}, format.MaxChange)
	last.Sign(net, key)
	try.OK(tr.t, tr.client.Submit(tr.t.Context(), key, old, last))
	tr.pay(tr.desks[0], usd(key, 200))
	tr.awaitUSD(key, 1200)
	return key
}

func TestARepeatWhoseRecordOutlastsARecoveryNeedsNoHistory(t *testing.T) {
	tr, ctx := newTreasury(newWorld(t, withWeb), 1), t.Context()
	key, rent := tr.walletWithNoPast(), usd(client.GenerateKey(), 200)
	expect(t, result(tr.device(key).Pay(ctx, "May", rent)), client.Saved) // which empties the account
	tr.recoverFromThreeLostDisks()
	expect(t, result(tr.device(key).Pay(ctx, "May", rent)), client.Saved)
	tr.newDevice().call("pay", key, "May", rent)
	tr.expectBalance(key, 1000)
}

func TestAWalletsNewIDNeedsNoHistoryAfterARecovery(t *testing.T) {
	tr := newTreasury(newWorld(t), 1)
	key := tr.walletWithNoPast()
	tr.recoverFromThreeLostDisks()
	expect(t, result(tr.device(key).Pay(t.Context(), "June", usd(client.GenerateKey(), 100))), client.Saved)
}
