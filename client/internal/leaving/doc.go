// Package leaving applies a change of an account's members, and takes a desk out with all its books handed to an heir.
package leaving
