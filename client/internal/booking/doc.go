// Package booking makes the next transition from waiting notes and payments, by the rules of internal/money.
package booking
