package client_test

import (
	"bytes"
	"cmp"
	"flag"
	"go/ast"
	"go/doc"
	"go/format"
	"go/parser"
	"go/printer"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var updateComments = flag.Bool("update", false, "copy the comments of internal/sdk into package client")

// `go doc` shows neither the fields nor the methods of an alias, nor the comment of the function that a wrapper calls. So each
// declaration of this package that forwards to internal/sdk has a copy of that documentation, which this test keeps current.
func TestCommentsMatchInternalPackages(t *testing.T) {
	const root = "../internal/sdk"
	names, err := fs.Glob(os.DirFS(root), "*")
	require.NoError(t, err)
	index := commentIndex{t: t, fileSet: token.NewFileSet(), comments: make(map[string]string)}
	index.qualifier = regexp.MustCompile(`\b(` + strings.Join(names, "|") + `)\.([A-Z])`)
	for _, name := range names {
		index.addPackage(filepath.Join(root, name))
	}
	for _, file := range index.parseFiles(".") {
		path := index.fileSet.File(file.Pos()).Name()
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		expected := index.replaceComments(file, source)
		if *updateComments {
			require.NoError(t, os.WriteFile(path, expected, 0o644))
		} else {
			require.Equal(t, string(expected), string(source), "%s is outdated: run `go test ./client -run %s -update`", path, t.Name())
		}
	}
}

// commentIndex has the documentation of the packages under internal/sdk.
type commentIndex struct {
	t       *testing.T
	fileSet *token.FileSet
	// comments is keyed by "package.Name" and "package.Type.Method".
	comments map[string]string
	// qualifier matches the name of one of those packages before an exported identifier.
	qualifier *regexp.Regexp
}

func (c commentIndex) parseFiles(directory string) (files []*ast.File) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	require.NoError(c.t, err)
	for _, path := range paths {
		if !strings.HasSuffix(path, "_test.go") {
			file, err := parser.ParseFile(c.fileSet, path, nil, parser.ParseComments)
			require.NoError(c.t, err)
			files = append(files, file)
		}
	}
	return files
}

func (c commentIndex) formatNode(node any) string {
	var buffer bytes.Buffer
	require.NoError(c.t, (&printer.Config{Mode: printer.UseSpaces | printer.TabIndent, Tabwidth: 8}).Fprint(&buffer, c.fileSet, node))
	return buffer.String()
}

func (c commentIndex) addPackage(directory string) {
	documented, err := doc.NewFromFiles(c.fileSet, c.parseFiles(directory), directory)
	require.NoError(c.t, err)
	prefix := documented.Name + "."
	values, functions := slices.Concat(documented.Consts, documented.Vars), documented.Funcs
	for _, declared := range documented.Types {
		values, functions = slices.Concat(values, declared.Consts, declared.Vars), append(functions, declared.Funcs...)
		c.comments[prefix+declared.Name] = c.describeType(declared)
		for _, method := range declared.Methods {
			c.comments[prefix+declared.Name+"."+method.Name] = method.Doc
		}
	}
	for _, function := range functions {
		c.comments[prefix+function.Name] = function.Doc
	}
	for _, value := range values {
		for _, spec := range value.Decl.Specs {
			spec := spec.(*ast.ValueSpec)
			comment := spec.Doc.Text()
			if !value.Decl.Lparen.IsValid() {
				comment = value.Doc
			}
			if value.Decl.Tok == token.CONST && len(spec.Values) == 1 {
				comment += "Its value is " + c.formatNode(spec.Values[0]) + ".\n"
			}
			c.comments[prefix+spec.Names[0].Name] = comment
		}
	}
}

// describeType returns the comment of declared, followed by a code block with its exported fields and methods.
func (c commentIndex) describeType(declared *doc.Type) string {
	spec := declared.Decl.Specs[0].(*ast.TypeSpec)
	var sections []string
	if structType, isStruct := spec.Type.(*ast.StructType); !isStruct || structType.Fields.NumFields() > 0 {
		sections = append(sections, "type "+c.formatNode(spec)+"\n")
	}
	for _, method := range declared.Methods {
		signature := strings.NewReplacer("(\n\t", "(", ",\n)", ")", "\n\t", " ").Replace(c.formatNode(method.Decl))
		sections = append(sections, prefixLines("// ", method.Doc)+signature+"\n")
	}
	if len(sections) == 0 {
		return declared.Doc
	}
	return declared.Doc + "\n" + prefixLines("\t", c.qualifier.ReplaceAllString(strings.Join(sections, "\n"), "$2"))
}

func prefixLines(prefix, text string) (prefixed string) {
	for line := range strings.Lines(text) {
		prefixed += strings.TrimRight(prefix+line, " \t\n") + "\n"
	}
	return prefixed
}

// forwarder is a declaration that only refers to target, or only calls it.
type forwarder struct {
	node    ast.Node
	comment *ast.CommentGroup
	name    string
	target  ast.Expr
}

func listForwarders(file *ast.File) (forwarders []forwarder) {
	for _, declaration := range file.Decls {
		switch declaration := declaration.(type) {
		case *ast.FuncDecl:
			forwarders = append(forwarders, forwarder{declaration, declaration.Doc, declaration.Name.Name, findOnlyCallee(declaration.Body)})
		case *ast.GenDecl:
			for _, spec := range declaration.Specs {
				switch spec := spec.(type) {
				case *ast.TypeSpec:
					forwarders = append(forwarders, forwarder{declaration, declaration.Doc, spec.Name.Name, spec.Type})
				case *ast.ValueSpec:
					value := forwarder{spec, spec.Doc, spec.Names[0].Name, spec.Values[0]}
					if !declaration.Lparen.IsValid() {
						value.node, value.comment = declaration, declaration.Doc
					}
					forwarders = append(forwarders, value)
				}
			}
		}
	}
	return slices.DeleteFunc(forwarders, func(candidate forwarder) bool { return candidate.target == nil || !token.IsExported(candidate.name) })
}

// findOnlyCallee returns nil unless body is a single call.
func findOnlyCallee(body *ast.BlockStmt) (callee ast.Expr) {
	if len(body.List) == 1 {
		ast.Inspect(body, func(node ast.Node) bool {
			if call, isCall := node.(*ast.CallExpr); isCall && callee == nil {
				callee = call.Fun
			}
			return callee == nil
		})
	}
	return callee
}

// findComment returns the documentation of the target of declared under its own name, or "" if that is not in internal/sdk.
func (c commentIndex) findComment(declared forwarder) string {
	selector, isSelector := declared.target.(*ast.SelectorExpr)
	if !isSelector {
		return ""
	}
	owner, name := c.formatNode(selector.X), selector.Sel.Name
	var comment string
	switch owner {
	case "l.inner":
		comment = cmp.Or(c.comments["chain.Ledger."+name], c.comments["remote.Group."+name])
	case "c.inner":
		comment = c.comments["chain.Client."+name]
	case "l.submitter":
		comment = c.comments["txwait.Submitter."+name]
	default:
		comment = c.comments[owner+"."+name]
	}
	return strings.Replace(comment, name, declared.name, 1)
}

func (c commentIndex) replaceComments(file *ast.File, source []byte) []byte {
	source = slices.Clone(source)
	for _, declared := range slices.Backward(listForwarders(file)) {
		comment := c.findComment(declared)
		if comment == "" {
			continue
		}
		end := c.fileSet.Position(declared.node.Pos()).Offset
		start := end
		if declared.comment != nil {
			start = c.fileSet.Position(declared.comment.Pos()).Offset
		}
		source = slices.Replace(source, start, end, []byte(strings.ReplaceAll(prefixLines("// ", comment), "// \t", "//\t"))...)
	}
	formatted, err := format.Source(source)
	require.NoError(c.t, err)
	return formatted
}
