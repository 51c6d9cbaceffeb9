package command

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const settingAnnotation = "setting"

// MarkSettings lets a later value of these flags replace an earlier one. They say how a command runs, and never
// what it does, so a script can give them to every command, and still let its caller choose.
func MarkSettings(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		cobra.CheckErr(flags.SetAnnotation(name, settingAnnotation, []string{"true"}))
	}
}

// CheckRepeats refuses arguments that give two values to a flag which is neither a list nor a setting.
// The command would use the last, and call the job done. It sets no flag, and leaves other mistakes to cobra.
func CheckRepeats(cmd *cobra.Command, args []string) (repeated error) {
	cmd.InitDefaultHelpFlag() // which also brings in the parents' flags
	given := map[string]string{}
	_ = cmd.Flags().ParseAll(args, func(flag *pflag.Flag, value string) error {
		_, list := flag.Value.(pflag.SliceValue)
		if first, seen := given[flag.Name]; seen && first != value && !list && flag.Annotations[settingAnnotation] == nil {
			repeated = fmt.Errorf("--%s takes one value, and was given two: run the command once for each", flag.Name)
		}
		given[flag.Name] = value
		return nil
	})
	return repeated
}
