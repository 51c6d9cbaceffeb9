package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/command"
	"noterelay.example/noterelay/internal/cli/session"
	"noterelay.example/noterelay/internal/files"
	"noterelay.example/noterelay/internal/format"
	"noterelay.example/noterelay/internal/greet"
)

func SeatCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "seat",
		Short:   "Replace an operator or its key, by the other operators' signatures",
		Example: "  noterelay seat propose --replace ember --card fjord/card.toml --out handover.toml",
	}
	cmd.AddCommand(seatProposeCommand(), seatTakeCommand())
	addConfigured(cmd, seatSignCommand)
	return cmd
}

func seatProposeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "propose --replace OPERATOR --card FILE --out FILE",
		Short: "Draft the handover of one operator's seat to a new key",
		Long: `Draft the handover of one operator's seat to the key on a card, which 'noterelay operator new'
makes. It needs no secret. Pass the draft around the other operators, for 'noterelay seat sign'.`,
		Example: "  noterelay seat propose --network network.toml --replace ember --card fjord/card.toml --out handover.toml",
	}
	replace := cmd.Flags().String("replace", "", "the name or the number of the `operator` that holds the seat now (required)")
	cardFile := cmd.Flags().String("card", "", "the new holder's card `file` (required)")
	out := cmd.Flags().String("out", "", "the handover `file` to create (required)")
	loadNetwork := session.AddNetworkFlag(cmd)
	command.Require(cmd, "replace", "card", "out")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, networkErr := loadNetwork()
		card, cardErr := command.OperatorInput.Read(*cardFile)
		if err := errors.Join(networkErr, command.FlagError("card", cardErr)); err != nil {
			return err
		}
		seat := seatNamed(network, *replace)
		if seat < 0 {
			return command.FlagError("replace", fmt.Errorf("no operator is called %q: 'noterelay network show' lists them", *replace))
		}
		draft := format.Draft{Handover: format.Handover{Generation: uint32(network.Generation() + 1), Seat: uint8(seat), Holder: card}}
		if err := checkDraft(network, draft); err != nil {
			return command.BadInput(err)
		}
		if err := command.MakeRoomFor(filepath.Dir(*out), *out); err != nil {
			return err
		}
		if err := files.WriteHandover(*out, draft); err != nil {
			return err
		}
		return emitDraft(cmd, network, draft)
	}
	return cmd
}

// seatNamed returns the seat of the operator with this name or number, or -1.
func seatNamed(network *format.Network, name string) int {
	seat := slices.IndexFunc(network.Seats(), func(o format.Operator) bool { return o.Name == name })
	number, err := strconv.Atoi(name)
	if seat < 0 && err == nil && number < len(network.Operators) {
		return number
	}
	return seat
}

// checkDraft adds to the format's rules those that spare people a mistake.
func checkDraft(network *format.Network, draft format.Draft) error {
	if int(draft.Generation) != network.Generation()+1 {
		return fmt.Errorf("this is handover number %d, and the network's next is number %d as far as is known here: "+
			"'noterelay network update' brings a network file up to date", draft.Generation, network.Generation()+1)
	}
	for seat, holder := range network.Seats() {
		if holder.Name == draft.Holder.Name && seat != int(draft.Seat) {
			return fmt.Errorf("%q holds seat %d already, and an operator may hold only one", holder.Name, seat)
		}
	}
	return cmp.Or(files.CheckOperator(draft.Holder), draft.Check(network))
}

// checkInForce fails if the network file has given another seat away, whose old holder the node still counts.
// The draft's new holder would end both old holders at once.
func checkInForce(network *format.Network, inForce int, draft format.Draft) error {
	for _, h := range network.Handovers() {
		if int(h.Generation) > inForce && h.Seat != draft.Seat {
			return fmt.Errorf("handover %d has not taken effect, so nothing was signed.\nWait until 'noterelay node ready' passes at %s. "+
				"If that will never start, restart this node, which ends the old holder's term", h.Generation, command.Printable(h.Holder.Name))
		}
	}
	return nil
}

func emitDraft(cmd *cobra.Command, network *format.Network, draft format.Draft) error {
	text := fmt.Sprintf("Handover %d gives seat %d, which %s holds, to %s at %s, with the key\n%v\nIts id is %v\nIt has %d of the %d signatures that it needs.",
		draft.Generation, draft.Seat, command.Printable(network.Seat(int(draft.Seat)).Name), command.Printable(draft.Holder.Name),
		command.Printable(strings.Join(draft.Holder.Seeds, " ")), draft.Holder.Key, draft.ID(network), len(draft.Consents), network.Majority())
	if len(draft.Consents) >= network.Majority() {
		text += "\nNext, the new holder runs 'noterelay seat take'."
	}
	return command.Emit(cmd, map[string]any{
		"id": draft.ID(network), "number": draft.Generation, "seat": draft.Seat, "name": draft.Holder.Name, "key": draft.Holder.Key,
		"signatures": len(draft.Consents), "needed": network.Majority(),
	}, text)
}

func seatSignCommand(path *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign --config FILE --handover FILE --expect ID",
		Short: "Add this operator's signature to a handover",
		Long: `Add this operator's signature to a handover's file. A signature cannot be taken back, so
get the handover's id from its new holder over a channel that you trust.

An operator that has signed a rival draft of the same number adds only a pledge to the
file, and exits with 2, until the others' pledges show that no rival can pass. The record
of what it has signed is kept beside its key, so always sign on the same machine. The node
must be running, and a majority must be voting without the seat, or its new holder could
not catch up. A majority must also hold a whole, checked copy of the history without it,
and every earlier handover of another seat must have taken effect.`,
		Example: "  noterelay seat sign --config node.toml --handover handover.toml --expect 3f9a…",
	}
	file := cmd.Flags().String("handover", "", "the handover's `file`, which is rewritten (required)")
	expect := cmd.Flags().String("expect", "", "the handover's `id`, as 'seat propose' printed it (required)")
	riskHistory := cmd.Flags().Bool("risk-history", false, "sign though too few other operators have all the history: for a stolen key, or a seat that keeps its disks")
	command.Require(cmd, "handover", "expect")
	return asAdmin(cmd, path, func(n *managedNode) error {
		network := n.config.Network
		draft, err := command.HandoverInput.Read(*file)
		if err == nil {
			err = checkDraft(network, draft)
		}
		if err != nil {
			return command.FlagError("handover", err)
		}
		if !strings.EqualFold(strings.TrimSpace(*expect), draft.ID(network).String()) {
			return command.FlagError("expect", fmt.Errorf("%s is not the handover with that id, so nothing was signed", *file))
		}
		if int(draft.Seat) == operatorOf(n.config) {
			return command.BadInput(errors.New("a seat has no say in its own handover: the other operators sign it"))
		}
		view, err := n.steadyView(cmd.Context(), withoutSeat(int(draft.Seat)))
		if err != nil {
			return err
		}
		if err := cmp.Or(checkInForce(network, view.Handovers, draft), checkWithoutSeat(view, int(draft.Seat), *riskHistory)); err != nil {
			return err
		}
		if err := n.signDraft(cmd.Context(), *path, &draft, *file); err != nil {
			return err
		}
		return emitDraft(cmd, network, draft)
	})
}

func seatTakeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "take --handover FILE",
		Short: "Add a signed handover to the new holder's network file",
		Long: `Add a handover that has all its signatures to a network file. The handover takes effect when
the new holder's node first runs with that file: it tells the other nodes, and they tell clients.`,
		Example: "  noterelay seat take --network network.toml --handover handover.toml",
	}
	file, loadNetwork := cmd.Flags().String("handover", "", "the handover's `file` (required)"), session.AddNetworkFlag(cmd)
	command.Require(cmd, "handover")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, networkErr := loadNetwork()
		handover, handoverErr := command.HandoverInput.Read(*file)
		if err := errors.Join(networkErr, command.FlagError("handover", handoverErr)); err != nil {
			return err
		}
		if err := network.Adopt(handover.Handover); err != nil {
			return command.FlagError("handover", err)
		}
		return rewriteNetwork(cmd, network)
	}
	return cmd
}

func networkUpdateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "update",
		Short: "Add to a network file the handovers that the operators know of",
		Long: `Ask the operators for their handovers, verify them, and add them to the network file.
It needs no token. Clients learn of them by themselves each time they connect. The file needs them to verify
a later proof offline, or to accept a token from a later key.`,
		Example: "  noterelay network update --network network.toml",
	}
	loadNetwork := session.AddNetworkFlag(cmd)
	cmd.Flag("timeout").Hidden = false
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, networkErr := loadNetwork()
		timeout, timeoutErr := cmd.Flags().GetDuration("timeout")
		if err := errors.Join(networkErr, timeoutErr); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
		defer cancel()
		if _, err := greet.All(ctx, network, nil); err != nil {
			return fmt.Errorf("no operator answers, so the file is as it was:\n%w", err)
		}
		return rewriteNetwork(cmd, network)
	}
	return cmd
}

// rewriteNetwork replaces the network file that a command has read.
func rewriteNetwork(cmd *cobra.Command, network *format.Network) error {
	if err := files.WriteNetwork(cmp.Or(cmd.Flag("network").Value.String(), os.Getenv(session.NetworkVariable)), network); err != nil {
		return err
	}
	return emitNetwork(cmd, network)
}
