package partition

import (
	"noterelay.example/noterelay/client/internal/folder"
	"noterelay.example/noterelay/internal/format"
)

// Last returns the number and the hash of the last transition that the writer knows to be committed, for Client.Lacks.
func (w *Writer) Last() format.Leaf { return (&folder.Records{Book: w.Book}).Last() }
