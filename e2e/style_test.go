package e2e

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

// A header may declare what it tests. A call or an assignment there is easy to miss.
func TestNoIfHeaderHidesASideEffect(t *testing.T) {
	files, headers := token.NewFileSet(), 0
	inspect := func(node ast.Node) bool {
		if statement, ok := node.(*ast.IfStmt); ok && statement.Init != nil {
			headers++
			if assignment, ok := statement.Init.(*ast.AssignStmt); !ok || assignment.Tok != token.DEFINE {
				t.Errorf("%v: give this statement a line of its own", files.Position(statement.Init.Pos()))
			}
		}
		return true
	}
	try.OK(t, filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err == nil && entry.Name() == "node_modules":
			return filepath.SkipDir
		case err == nil && filepath.Ext(path) == ".go":
			ast.Inspect(try.Value(parser.ParseFile(files, path, nil, parser.SkipObjectResolution)), inspect)
		}
		return err
	}))
	equal(t, "headers were found", headers > 0, true)
}
