// Package settling lists a member's money in suspense, and books a person's decisions about it.
package settling
