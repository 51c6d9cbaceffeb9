// Package api holds the values and errors that package client shows its users, and their encodings.
package api
