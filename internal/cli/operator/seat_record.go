package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/format/codec"
	"noterelay.example/noterelay/internal/node/nodeconf"
	"noterelay.example/noterelay/internal/protocol/access"
)

// An operator that forgot a signature would sign a rival, and both drafts could pass. Its record can be lost with
// its disk, and a backup may be old. So each step of the record leaves a mark at a majority before the draft goes out.
// A mark is the revocation of a token that nobody has: only the operator can make one, and those lists outlive its disk.

// signDraft adds an operator's signature to a draft and its file, or returns why it added only a pledge. It records either first.
func (n *managedNode) signDraft(ctx context.Context, configFile string, draft *format.Draft, file string) error {
	config, err := command.ConfigInput.Read(configFile)
	if err != nil {
		return err
	}
	path := filepath.Join(filepath.Dir(config.Resolve(config.Key)), fmt.Sprintf("signed-handover-%.16s.toml", n.config.Network.ID))
	lock, err := nodeconf.HoldPIDFile(path + ".lock")
	if err != nil {
		return fmt.Errorf("another handover may be being signed: %w", err)
	}
	defer func() { _ = lock.Close() }()
	record, marked, err := n.readRecord(ctx, path, draft.Generation)
	if err != nil {
		return err
	}
	signed := record.Consider(n.config.Network, n.config.Key, draft)
	if err := files.WriteSigningRecord(path, record); err != nil {
		return err
	}
	for step := min(marked+1, record.Steps); step <= record.Steps; step++ { // the last may not have reached a majority
		if err := n.leaveMark(ctx, draft.Generation, step); err != nil {
			return err
		}
	}
	if err := files.WriteHandover(file, *draft); err != nil || signed {
		return err
	}
	return command.BadInput(fmt.Errorf("this operator has signed another handover number %d, which gives seat %d to %q, as %s records.\n"+
		"Two of one number could split the network, so it has only added its pledge to %s, which now has %d.\n"+
		"Pass that on to the other signers, and then sign it again. See \"Rival drafts\" in docs/runbook.md",
		record.Last.Generation, record.Last.Seat, record.Last.Holder.Name, path, command.Printable(file), len(draft.Pledges)))
}

// readRecord returns what the operator has signed and how many steps have marks, or why it may sign no handover of this number.
func (n *managedNode) readRecord(ctx context.Context, path string, generation uint32) (record format.SigningRecord, marked uint64, err error) {
	record, err = files.ReadSigningRecord(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return record, 0, err
	}
	if record.Last.Generation > generation {
		return record, 0, command.BadInput(fmt.Errorf("this operator has signed a later handover, number %d, as %s records", record.Last.Generation, path))
	}
	marked, err = n.countMarks(ctx, generation)
	if err != nil {
		return record, 0, fmt.Errorf("the node cannot say what this operator has signed: %w", err)
	}
	if marked > 0 && (record.Last.Generation < generation || record.Steps < marked) {
		err = command.BadInput(fmt.Errorf("this operator has signed a handover number %d, and its record %s is missing, or older than that.\n"+
			"Two of one number could split the network. Restore the newest copy of that file, or leave this handover to the other operators", generation, path))
	}
	return record, marked, err
}

func (n *managedNode) mark(generation uint32, step uint64) access.Name {
	signer := n.config.Key.Address() // or the thief of an earlier key could leave marks for this one
	digest := n.config.Network.Digest("signing step", func(c *codec.Coder) {
		signer.Code(c)
		codec.Uint(c, &generation)
		codec.Uint(c, &step)
	})
	return access.Name{Operator: uint8(operatorOf(n.config)), ID: format.TokenID(digest[:])}
}

func (n *managedNode) countMarks(ctx context.Context, generation uint32) (count uint64, _ error) {
	for ; ; count++ {
		if found, err := n.Revoked(ctx, n.mark(generation, count+1)); err != nil || !found {
			return count, err
		}
	}
}

func (n *managedNode) leaveMark(ctx context.Context, generation uint32, step uint64) error {
	network := n.config.Network
	spread, err := n.Revoke(ctx, access.Sign(network, n.config.Key, n.mark(generation, step)))
	if err == nil && !spread.Safe {
		err = fmt.Errorf("only %d have", len(network.Operators)-len(spread.Unconfirmed)-len(spread.Partial))
	}
	if err != nil {
		return fmt.Errorf("a majority of the operators must save that this one signs, so the handover's file is as it was; try again: %w", err)
	}
	return nil
}
