// Package auditing checks an account's roots, and closes its books.
package auditing
