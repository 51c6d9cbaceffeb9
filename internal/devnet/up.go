package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"noterelay.example/noterelay/client"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/pause"
)

const joinPatience = time.Minute

// Up starts every node that has not retired, waits until all operators vote, binds the desks if that is yet to do, and starts the tellers.
func (n *Net) Up(ctx context.Context) error {
	if err := errors.Join(n.creditAnyone(), n.trustTreasury(), n.Start(ctx, slices.DeleteFunc(n.Servers(), Node.retired)...)); err != nil {
		return err
	}
	if err := n.WaitServing(ctx); err != nil {
		return err
	}
	if err := n.awaitGateways(ctx); err != nil {
		return err
	}
	if err := n.BindDesks(ctx); err != nil {
		return err
	}
	return n.StartTellers(ctx)
}

// creditAnyone lets any wallet fund the desks, whose money is for play. It also reaches the keys of an older folder.
func (n *Net) creditAnyone() error {
	for desk := range n.Shape.Desks {
		if err := files.CreditAnyone(n.DeskKeyFile(desk)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// trustTreasury has wallets credit the desks' payments. It also reaches the network file of an older folder.
func (n *Net) trustTreasury() error {
	network, err := files.ReadNetwork(n.NetworkFile())
	if err != nil || len(network.Trusted) > 0 {
		return err
	}
	account, err := files.ReadAccount(n.AccountFile())
	if err != nil {
		return err
	}
	return n.listTellers(account, account.Tellers.Addresses)
}

// Client returns a new client of the network. Call it after Start, which may change the ports.
func (n *Net) Client(options client.Options) (*client.Client, error) {
	return client.Load(n.NetworkFile(), n.TokenFile(), options)
}

// WaitServing returns once these operators vote in every shard; with none given, all of them.
// It fails at once if one of their nodes has stopped.
func (n *Net) WaitServing(ctx context.Context, operators ...int) error {
	nodes := n.Nodes()
	if len(operators) > 0 {
		nodes = n.Operators(operators...)
	}
	nodes = slices.DeleteFunc(nodes, Node.retired)
	var waiting []Node
	err := pause.Until(ctx, 50*time.Millisecond, func() (bool, error) {
		for _, node := range nodes {
			if pid, err := node.PID(); pid == 0 {
				return false, errors.Join(err, node.failure())
			}
		}
		// A new client each time, since an old one would wait before it dials again.
		c, err := n.Client(client.Options{Via: operators})
		if err != nil {
			return false, err
		}
		defer c.Close()
		status := c.Status(ctx)
		if ctx.Err() == nil {
			waiting = slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return status.Operators[node.Operator].Voting })
		}
		return len(waiting) == 0, ctx.Err()
	})
	if errors.Is(err, context.DeadlineExceeded) && len(waiting) > 0 {
		return fmt.Errorf("operator %d is not voting yet; see %s: %w", waiting[0].Operator, waiting[0].LogFile(), err)
	}
	return err
}

// DesksAreBound reports whether BindDesks has succeeded.
func (n *Net) DesksAreBound() bool {
	_, err := os.Stat(n.path(boundName))
	return err == nil
}

// BindDesks binds each desk's chain to the treasury, with its transition 1.
// Once that has succeeded it does nothing, so it fences no running desk.
func (n *Net) BindDesks(ctx context.Context) error {
	if n.DesksAreBound() {
		return nil
	}
	account, err := client.LoadAccount(n.AccountFile())
	if err != nil {
		return err
	}
	c, err := n.Client(client.Options{Timeout: joinPatience})
	if err != nil {
		return err
	}
	defer c.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for desk := range n.Shape.Desks {
		group.Go(func() error {
			if err := bind(ctx, c, n.DeskKeyFile(desk), account); err != nil {
				return fmt.Errorf("bind desk %d to the treasury: %w", desk, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return files.Replace(n.path(boundName), nil, 0o644)
}

func bind(ctx context.Context, c *client.Client, keyFile string, account *client.Account) error {
	key, err := client.LoadKey(keyFile)
	if err != nil {
		return err
	}
	recovery, err := client.EnsureRecoveryKey(files.RecoveryBeside(keyFile), key)
	if err != nil {
		return err
	}
	writer, err := c.OpenWriter(ctx, key, client.WriterOptions{Account: account, Recovery: recovery.Secret.Address()})
	if err != nil {
		return err
	}
	return errors.Join(writer.Claim(ctx), writer.Close())
}
