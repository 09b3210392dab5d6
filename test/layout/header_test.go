package layout_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func getHeaderStatement(node ast.Node) ast.Stmt {
	switch statement := node.(type) {
	case *ast.IfStmt:
		return statement.Init
	case *ast.SwitchStmt:
		return statement.Init
	default:
		return nil
	}
}

// An assignment or a call statement in the header of an if or switch statement hides a change of state.
func TestHeadersOnlyDeclareVariables(t *testing.T) {
	const template = `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", template, "pollen.example/pollen/...").Output()
	require.NoError(t, err)
	require.NotEmpty(t, output)
	files := token.NewFileSet()
	for line := range strings.Lines(string(output)) {
		file, err := parser.ParseFile(files, strings.TrimSpace(line), nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			header := getHeaderStatement(node)
			assignment, isAssignment := header.(*ast.AssignStmt)
			if header != nil && (!isAssignment || assignment.Tok != token.DEFINE) {
				t.Errorf("%s: move this statement out of the header", files.Position(header.Pos()))
			}
		}
	}
}
