// Package recalling takes back a payment whose payee has never used its key.
package recalling
