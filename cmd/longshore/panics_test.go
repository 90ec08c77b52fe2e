package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// surviving lists the folders whose code the coordinator goes on using after a panic: its calls, its jobs, and what those read with.
var surviving = []string{
	"internal/coordinator", "internal/coordinator/jobs", "internal/coordinator/jobs/backups", "internal/coordinator/jobs/parts", "internal/coordinator/jobs/restores",
	"internal/coordinator/backupjob", "internal/coordinator/balance", "internal/coordinator/catalog", "internal/coordinator/decide",
	"internal/coordinator/health", "internal/coordinator/problems", "internal/coordinator/restore", "internal/coordinator/schedule",
	"internal/plan", "internal/plan/manifest", "internal/plan/probe", "internal/storage/diff", "internal/storage/finalize",
	"internal/storage/increment", "internal/storage/repository", "internal/storage/revoked", "backup",
}

// exempt lists functions of the coordinator. A panic in the first three ends the process, and the rest are its locks themselves.
var exempt = []string{"serve", "Apply", "Load", "yield", "ryield", "rlockInTurn"}

func TestNoPanicEscapesItsWaiterOrKeepsALock(t *testing.T) {
	files := token.NewFileSet()
	for _, folder := range surviving {
		names, _ := filepath.Glob("../../" + folder + "/*.go")
		if len(names) == 0 {
			t.Errorf("%s has no code", folder)
		}
		for _, name := range names {
			if strings.HasSuffix(name, "_test.go") {
				continue
			}
			file, err := parser.ParseFile(files, name, nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			ast.Inspect(file, func(node ast.Node) bool {
				if advice := unsafeInPanic(node); advice != "" {
					t.Errorf("%s: %s", files.Position(node.Pos()), advice)
				}
				f, isFunc := node.(*ast.FuncDecl)
				return !isFunc || folder != "internal/coordinator" || !slices.Contains(exempt, f.Name.Name)
			})
		}
	}
}

// unsafeInPanic says what to write instead of a piece of code, or returns "".
func unsafeInPanic(node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "start goroutines through base/parallel"
	case *ast.SelectorExpr:
		if name := types.ExprString(node); name == "sync.WaitGroup" || strings.HasPrefix(name, "errgroup.") || strings.HasPrefix(name, "singleflight.") {
			return "use parallel.Tasks or parallel.Group"
		}
	case *ast.ExprStmt:
		if call, isCall := node.X.(*ast.CallExpr); isCall && strings.HasSuffix(strings.ToLower(types.ExprString(call.Fun)), "unlock") {
			return "defer the unlock, or use parallel.Locked"
		}
	}
	return ""
}
