package holder

import (
	"fmt"

	"github.com/spf13/cobra"

	"noterelay.example/noterelay/internal/cli/session"
)

// A paySource is a flag of 'pay' that says what to pay, in place of --to, --amount and the rest.
type paySource struct {
	flag, usage string
	pay         func(*session.Session, string) error
	takes       string // one of those flags all the same
}

var paySources = []paySource{
	{"request", "pay a shop's request, given its `link`; repeating it pays once", payRequest, ""},
	{"file", "pay each row of this CSV `file`, from a desk", payFile, "id"},
}

func addPaySources(cmd *cobra.Command) *cobra.Command {
	excluded := []string{"to", "amount", "asset", "memo", "id", "from"}
	for _, source := range paySources {
		cmd.Flags().String(source.flag, "", source.usage)
		excluded = append(excluded, source.flag)
	}
	cmd.Flags().StringArray(expectFlag, nil, "with --file, pay nothing unless its rows come to this `ASSET=AMOUNT`; repeat it for each asset")
	cmd.Flags().Bool(dryRunFlag, false, "with --file, check and add up the rows, and pay nothing")
	cmd.MarkFlagsMutuallyExclusive(dryRunFlag, "take-over")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		for _, flag := range []string{expectFlag, dryRunFlag} {
			if cmd.Flags().Changed(flag) && !cmd.Flags().Changed("file") {
				return fmt.Errorf("--%s goes only with --file", flag)
			}
		}
		source := givenPaySource(cmd)
		if source == nil {
			return nil
		}
		for _, flag := range excluded {
			if flag != source.flag && flag != source.takes && cmd.Flags().Changed(flag) {
				return fmt.Errorf("--%s says what to pay, so leave out --%s", source.flag, flag)
			}
			delete(cmd.Flag(flag).Annotations, cobra.BashCompOneRequiredFlag)
		}
		return nil
	}
	return cmd
}

func givenPaySource(cmd *cobra.Command) *paySource {
	for i := range paySources {
		if cmd.Flags().Changed(paySources[i].flag) {
			return &paySources[i]
		}
	}
	return nil
}
