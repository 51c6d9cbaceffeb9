// Package closing is a member's part in closing the books: it ends periods, and answers auditors.
package closing
