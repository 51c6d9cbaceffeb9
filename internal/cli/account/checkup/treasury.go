package checkup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
)

// Treasury checks an account's roster, and that all its members have joined.
func (r *Report) Treasury(ctx context.Context, c *client.Client, account *client.Account) error {
	const amend = "Change the members with 'noterelay account propose'."
	network := c.Network()
	id := account.ID(network)
	if len(account.Banks) == 0 {
		r.add("treasury", amend, "It names no bank, so no close can tell a deposit from forged money.")
	}
	if len(account.Auditors) == 0 {
		r.add("treasury", amend, "It names no auditor.")
	}
	if len(account.Tellers.Addresses) == 0 {
		r.add("treasury", "Add some, as docs/running-tellers.md says.", "It has no tellers, so it cannot pay wallets.")
	}
	if !slices.Contains(network.Trusted, id) || !slices.Equal(network.Tellers[id], account.Tellers.Addresses) {
		r.add("treasury", "Run 'noterelay network trust', and give the file to the operators and the wallets.",
			"The network file does not list it with its tellers, so wallets cannot use its money.")
	}
	for _, member := range account.Partitions {
		joined, err := c.HasJoined(ctx, account, member)
		switch {
		case err != nil:
			return err
		case joined, account.HasLeft(member):
		case account.IsTeller(member):
			r.add("members", "Start its host with 'noterelay teller run'.", "Teller %v has not joined, so its wallets cannot be paid.", member)
		default:
			r.add("members", "Have it run 'noterelay account join'.", "Desk %v has not joined.", member)
		}
	}
	return nil
}

// Desk checks what only a desk's own key can see.
func (r *Report) Desk(ctx context.Context, c *client.Client, key client.Key, keyFile string) error {
	recovery, err := c.RecoveryOf(ctx, key)
	if err != nil {
		return err
	}
	if recovery == (client.Address{}) {
		r.add("recovery keys", "Run 'noterelay desk protect'.", "This desk has no recovery key, so a thief of its key could keep it.")
	}
	beside, _ := os.ReadDir(filepath.Dir(keyFile)) // what cannot be listed cannot be checked
	for _, file := range beside {
		if path := filepath.Join(filepath.Dir(keyFile), file.Name()); filepath.Ext(path) == ".recovery" {
			if found, err := client.LoadRecoveryKey(path); err == nil && found.Secret.Address() == recovery {
				r.keptApart(path)
			}
		}
	}
	reader, err := c.OpenWriter(ctx, key, client.WriterOptions{})
	if err != nil {
		return err
	}
	policy, err := reader.ReadPolicy(ctx)
	if policy != nil && policy.Anyone {
		r.add("senders", "Run it once with --credit-from none.", "This desk credits any sender, so anyone can forge money.")
	}
	listed, fileErr := files.CreditedSenders(keyFile)
	if policy == nil && slices.ContainsFunc(listed, func(word string) bool { return strings.EqualFold(word, "anyone") }) {
		r.add("senders", "Delete that line.", "%s says credit-from: anyone, so anyone can forge money once this desk receives.", keyFile)
	}
	return errors.Join(err, fileErr, reader.Close())
}

func (r *Report) keptApart(recovery string) {
	if _, err := os.Stat(recovery); err == nil {
		r.add("recovery keys", "Keep two copies offline, and delete this one.", "%s lies beside what it protects, so one theft would take both.", recovery)
	}
}
