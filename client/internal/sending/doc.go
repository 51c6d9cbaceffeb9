// Package sending sends direct notes, once for each id.
package sending
