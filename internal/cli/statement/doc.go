// Package statement makes a key's statement, for the command and for a desk's server, and matches a bank's with its own files.
package statement
