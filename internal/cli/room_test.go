package cli

import (
	"errors"
	"strings"
	"testing"
	"time"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/testnet"
	"noterelay.example/noterelay/internal/testnet/try"
)

func TestANewKeyReceivesOnLowDisks(t *testing.T) {
	try.Long(t)
	var disks testnet.FillingDisks
	cluster, key := testnet.Start(5, disks.Fit), client.GenerateKey()
	defer cluster.Close()
	c := cluster.Client(client.Options{Timeout: time.Minute})
	defer c.Close()
	note := try.Value(client.Seal(cluster.Network, client.GenerateKey(), client.Payment{To: key.Address(), Asset: "USD", Amount: 1, Memo: []byte("early")}))
	try.OK(t, c.SendNotes(t.Context(), note)[0].Err)
	disks.Fill(t.Context(), c)

	t.Chdir(t.TempDir())
	try.OK(t, errors.Join(files.WriteNetwork("network", cluster.Network), files.WriteToken("token", cluster.Token), files.WriteKey("key", key)))
	status, stdout, stderr := execute(t, strings.Fields("receive --network network --token token --key key --state state --credit-from anyone")...)
	if status != 0 || !strings.Contains(stdout, "early") {
		t.Errorf("receive exits with %d, and prints %q and %q", status, stdout, stderr)
	}
}

func TestAUseOfAnUnpaidWalletWarnsIfItLeavesNoSign(t *testing.T) {
	try.Long(t)
	disks := testnet.FillingDisks{Left: 1 << 20}
	cluster := testnet.Start(5, disks.Fit)
	defer cluster.Close()
	c := cluster.Client(client.Options{Timeout: time.Minute})
	defer c.Close()
	try.Value(c.Balance(t.Context(), client.GenerateKey()))
	disks.Fill(t.Context(), c)
	network, treasury := *cluster.Network, client.Hash{1}
	network.Trusted, network.Tellers = []client.Hash{treasury}, map[client.Hash][]client.Address{treasury: {client.GenerateKey().Address()}}

	t.Chdir(t.TempDir())
	try.OK(t, errors.Join(files.WriteNetwork("network", &network), files.WriteToken("token", cluster.Token), files.WriteKey("key", client.GenerateKey())))
	for _, use := range []string{"balance", "inbox"} {
		status, _, stderr := execute(t, strings.Fields(use+" --network network --token token --key key")...)
		if status != 0 || strings.Count(stderr, "may still recall") != 1 {
			t.Errorf("%s exits with %d, and warns %q", use, status, stderr)
		}
	}
}
