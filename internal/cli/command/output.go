package command

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf16"

	"github.com/spf13/cobra"
)

// WantsJSON reports whether --json was given.
func WantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json")
	return wanted
}

// Emit prints one result: value as a line of JSON with --json, and else text,
// whose tabs separate columns.
func Emit(cmd *cobra.Command, value any, text string) error {
	if WantsJSON(cmd) {
		return WriteJSON(cmd.OutOrStdout(), value)
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintln(table, strings.TrimSuffix(text, "\n")); err != nil {
		return err
	}
	return table.Flush()
}

// WriteJSON prints value as one line that is safe for a terminal. Package json leaves
// DEL, C1 and direction controls raw. They can only be inside strings, where an escape means the same.
func WriteJSON(w io.Writer, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	var safe strings.Builder
	for _, r := range string(text) {
		if strconv.IsPrint(r) {
			safe.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&safe, `\u%04x`, unit)
		}
	}
	_, err = fmt.Fprintln(w, safe.String())
	return err
}

// Progress tells the user what is going on, on standard error.
func Progress(cmd *cobra.Command, text string, args ...any) {
	_, _ = fmt.Fprintf(cmd.ErrOrStderr(), text+"\n", args...)
}

// Printable escapes whatever in text could move a terminal's cursor, or reorder or hide what it shows.
func Printable(text string) string {
	var safe strings.Builder
	for _, r := range text {
		if strconv.IsPrint(r) {
			safe.WriteRune(r)
		} else {
			safe.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return safe.String()
}

// PrintableLines is printable, but keeps line breaks.
func PrintableLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = Printable(line)
	}
	return strings.Join(lines, "\n")
}

const TimeLayout = "2006-01-02T15:04:05.000Z"
