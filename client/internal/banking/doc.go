// Package banking makes a bank's deposits, and its answers to payouts.
package banking
