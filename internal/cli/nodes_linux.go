package cli

import (
	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/dev"
	"noterelay.example/noterelay/internal/cli/operator"
	"noterelay.example/noterelay/internal/store"
)

const storeFormat = store.FormatVersion

func addTrialCommands(root *cobra.Command) {
	addGroup(root, "Try it on this machine:", dev.DemoCommand(), dev.Command())
}

func addNodeCommands(root *cobra.Command) {
	addGroup(root, "Operate:", operator.Command(), operator.NetworkCommand(), operator.SeatCommand(),
		operator.NodeCommand(), operator.GatewayCommand(), operator.TokenCommand())
	addGroup(root, "Measure:", dev.BenchCommands()...)
}
