// Package members checks and submits changes of an account's members and of their keys.
package members
