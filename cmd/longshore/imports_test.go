package main

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/longshore-db/longshore/"

var quoted = regexp.MustCompile("`([^`]+)`")

// documented returns the packages of the architecture's list in order, and those that it calls pure.
func documented(t *testing.T) (order, pure []string) {
	text, err := os.ReadFile("../../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, list, _ := strings.Cut(string(text), "## Packages")
	for line := range strings.Lines(list) {
		if names, job, _ := strings.Cut(line, ": "); strings.HasPrefix(line, "- ") {
			for _, name := range quoted.FindAllStringSubmatch(names, -1) {
				if order = append(order, strings.TrimSuffix(name[1], "/...")); strings.HasPrefix(job, "pure;") {
					pure = append(pure, name[1])
				}
			}
		}
	}
	return order, pure
}

func TestImportsAreAsTheArchitectureSays(t *testing.T) {
	order, pure := documented(t)
	place := func(name string) int { // a package that is not listed has the place of its nearest folder that is
		for name != "." && !slices.Contains(order, name) {
			name = path.Dir(name)
		}
		return slices.Index(order, name)
	}
	listing, err := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(listing)) {
		fields := strings.Fields(line)
		name, ours := strings.CutPrefix(fields[0], module)
		if !ours {
			continue
		}
		if place(name) < 0 {
			t.Errorf("%s is not in the list", name)
		}
		for _, imported := range fields[1:] {
			switch imported, ours := strings.CutPrefix(imported, module); {
			case ours && place(imported) < place(name):
				t.Errorf("%s imports %s, which comes before it in the list", name, imported)
			case ours && order[place(imported)] == "internal/lab" && place(name) != place(imported) && name != "internal/cli":
				t.Errorf("%s imports %s, which only the commands may", name, imported)
			case ours && name != "internal/cli" && processOf(imported) != "" && processOf(imported) != processOf(name):
				t.Errorf("%s imports %s, which belongs to another process", name, imported)
			case slices.Contains(pure, name) && slices.Contains([]string{"os", "net", "net/http", "log/slog"}, imported):
				t.Errorf("%s is pure, and imports %s", name, imported)
			}
		}
	}
}

// processOf returns the kind of process whose folder holds a package, or "" for a shared one.
func processOf(name string) string {
	for _, process := range []string{"coordinator", "node"} {
		if strings.HasPrefix(name+"/", "internal/"+process+"/") {
			return process
		}
	}
	return ""
}
