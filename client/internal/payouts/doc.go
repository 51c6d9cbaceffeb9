// Package payouts has a desk pay the rows of a file, once each.
package payouts
