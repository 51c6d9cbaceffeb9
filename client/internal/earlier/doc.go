// Package earlier sums up the debts that the first release did not record.
package earlier
