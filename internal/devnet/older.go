package devnet

import (
	"context"
	"errors"
	"fmt"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
)

// UpWithTellers is Up that gives the treasury of an Older folder its tellers, by a change that its desks' keys sign.
func (n *Net) UpWithTellers(ctx context.Context, count int) error {
	network, networkErr := files.ReadNetwork(n.NetworkFile())
	account, accountErr := files.ReadAccount(n.AccountFile())
	if !n.Older || count == 0 || networkErr != nil || accountErr != nil || len(network.Tellers[account.ID(network)]) > 0 {
		return n.Up(ctx)
	}
	tellers, err := files.EnsureTellerKeys(n.TellerHost().Dir, count)
	if err != nil {
		return err
	}
	// The nodes read the list as they start, for the wallet page.
	if err := errors.Join(n.listTellers(account, tellers), n.Up(ctx)); err != nil {
		return errors.Join(err, n.listTellers(account, nil))
	}
	if err := n.admit(ctx, account, tellers); err != nil {
		return errors.Join(fmt.Errorf("add tellers to the treasury, which --tellers 0 leaves out: %w", err), n.listTellers(account, nil))
	}
	n.Shape.Tellers, n.Older = count, false
	if err := writeJSON(files.Replace, n.path(shapeName), n.Shape); err != nil {
		return err
	}
	return n.StartTellers(ctx)
}

func (n *Net) listTellers(account *client.Account, tellers []client.Address) error {
	network, err := files.ReadNetwork(n.NetworkFile())
	if err != nil {
		return err
	}
	delete(network.Tellers, account.ID(network))
	network.Trust(account.ID(network), tellers)
	return files.WriteNetwork(n.NetworkFile(), network)
}

func (n *Net) admit(ctx context.Context, account *client.Account, tellers []client.Address) error {
	c, err := n.Client(client.Options{Timeout: joinPatience})
	if err != nil {
		return err
	}
	defer c.Close()
	var desks []client.Key
	for desk := range n.Shape.Desks {
		key, err := client.LoadKey(n.DeskKeyFile(desk))
		if err != nil {
			continue // the others may be enough
		}
		if latest, err := c.Latest(ctx, key, account); err == nil {
			account, desks = latest, append(desks, key)
		}
	}
	p := account.Propose()
	p.Roster.AddTellers(tellers...)
	var approvals []client.Approval
	var signer client.Key
	for _, desk := range desks {
		if account.Admits(desk.Address()) {
			approvals, signer = append(approvals, p.Sign(c.Network(), desk)), desk
		}
	}
	if len(approvals) == 0 {
		return errors.New("no key in the folder is one of its desks")
	}
	_, err = c.Amend(ctx, signer, p, approvals)
	return err
}
