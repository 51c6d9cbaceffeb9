// Package command has what all of noterelay's commands share: exit statuses, input files, common flags and output.
//
// A command returns its error, which cli.Main prints. It wraps it with [BadInput] or
// [ExitWith] for a status other than 1, and prints its results with [Emit].
package command
