package client_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"noterelay.example/noterelay/internal/testnet/try"
)

const modulePrefix = "noterelay.example/noterelay/"

// layers has every package under client/internal, lowest first. A package may import only those on earlier lines.
var layers = []string{
	"statestore register link archive kept upgrade",
	"layout crumb mailbox",
	"api",
	"remote",
	"history",
	"folder members booking",
	"wallets chainread signing inspecting",
	"tracing",
	"auditing",
	"partition",
	"banking payouts shop trading closing settling reconciling",
	"recalling leaving sending",
	"earlier",
}

// migrations has the packages that serve the data of earlier releases, each with all that may import it.
var migrations = map[string][]string{
	"client/internal/upgrade": {"client", "client/internal/earlier"},
	"client/internal/earlier": {"client"},
}

// A sourcePackage is what a folder's Go files hold, without its tests.
type sourcePackage struct {
	imports map[string]bool // of this module, without its prefix
	lines   int
}

// readPackages returns those under some of the module's folders, by their paths in it.
func readPackages(t *testing.T, folders ...string) map[string]*sourcePackage {
	module, packages := os.DirFS(".."), map[string]*sourcePackage{}
	for _, folder := range folders {
		try.OK(t, fs.WalkDir(module, folder, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return err
			}
			p := packages[path.Dir(name)]
			if p == nil {
				p = &sourcePackage{imports: map[string]bool{}}
				packages[path.Dir(name)] = p
			}
			source := string(try.Value(fs.ReadFile(module, name)))
			p.lines += strings.Count(source, "\n")
			for _, spec := range try.Value(parser.ParseFile(token.NewFileSet(), name, source, parser.ImportsOnly)).Imports {
				if imported, own := strings.CutPrefix(try.Value(strconv.Unquote(spec.Path.Value)), modulePrefix); own {
					p.imports[imported] = true
				}
			}
			return nil
		}))
	}
	return packages
}

func TestEachInternalPackageImportsOnlyLowerLayers(t *testing.T) {
	packages, layerOf := readPackages(t, "client/internal"), map[string]int{}
	for layer, names := range layers {
		for name := range strings.FieldsSeq(names) {
			layerOf["client/internal/"+name] = layer
			if packages["client/internal/"+name] == nil {
				t.Errorf("layers lists %s, and there is no such package", name)
			}
		}
	}
	for name, p := range packages {
		own, listed := layerOf[name]
		if !listed {
			t.Errorf("add %s to layers", name)
			continue
		}
		for imported := range p.imports {
			if layer, listed := layerOf[imported]; listed && layer >= own {
				t.Errorf("%s imports %s, which is not in a lower layer", name, imported)
			}
		}
	}
}

func TestNoLiveRuleImportsAMigration(t *testing.T) {
	packages := readPackages(t, "client", "internal/money", "internal/clientcore", "internal/teller")
	for migration, allowed := range migrations {
		if packages[migration] == nil {
			t.Errorf("there is no package %s", migration)
		}
		for name, p := range packages {
			if p.imports[migration] && !slices.Contains(allowed, name) {
				t.Errorf("%s imports %s: call it through partition.Migrations", name, migration)
			}
		}
	}
}

func TestNoPackageOfTheClientOutgrowsItsLimit(t *testing.T) {
	for name, p := range readPackages(t, "client") {
		limit := 8000
		if name == "client" { // which only forwards
			limit = 2500
		}
		if p.lines > limit {
			t.Errorf("%s has %d lines, over the limit of %d: move a part with one job into a package of its own", name, p.lines, limit)
		}
	}
}
