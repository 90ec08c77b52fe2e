package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var root = os.DirFS("../..")

func read(t *testing.T, name string) string {
	text, err := fs.ReadFile(root, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheManualIsShort(t *testing.T) {
	readme, _, _ := strings.Cut(read(t, "README.md"), "## Known issues\n") // which a limit must not shorten
	total := len(strings.Fields(readme))
	if total > 900 {
		t.Errorf("the README has %d words, want at most 900", total)
	}
	pages, _ := fs.Glob(root, "docs/*.md")
	for _, page := range pages {
		if page != "docs/commands.md" { // it is generated
			total += len(strings.Fields(read(t, page)))
		}
	}
	if total > 30_000 {
		t.Errorf("the manual has %d words, want at most 30,000", total)
	}
}

func TestTheREADMELinksEveryPage(t *testing.T) {
	pages, _ := fs.Glob(root, "docs/*.md")
	for _, page := range pages {
		if !strings.Contains(read(t, "README.md"), "]("+page+")") {
			t.Errorf("the README has no link to %s", page)
		}
	}
}

var (
	code        = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	codeBlock   = regexp.MustCompile("(?s)```.*?```")
	link        = regexp.MustCompile(`\]\(([^):\s]+)\)`) // one with a colon leads outside the project
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	pageInCode  = regexp.MustCompile(`\b(docs|journal)/[a-z/-]+\.md(#[a-z0-9-]+)?`)
)

// leadsSomewhere says whether a file exists, with the heading that follows a # in the target.
func leadsSomewhere(t *testing.T, target string) bool {
	name, anchor, _ := strings.Cut(target, "#")
	if _, err := fs.Stat(root, name); err != nil || anchor == "" {
		return err == nil
	}
	return slices.ContainsFunc(heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(read(t, name), ""), -1), func(h []string) bool {
		return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor
	})
}

// targets returns the links of a page, or the pages that a source file names, as paths from the root.
func targets(t *testing.T, name string) (found []string) {
	switch path.Ext(name) {
	case ".md":
		for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(read(t, name), ""), -1) {
			if strings.HasPrefix(match[1], "#") {
				found = append(found, name+match[1])
			} else {
				found = append(found, path.Join(path.Dir(name), match[1]))
			}
		}
	case ".go", ".proto", ".js", ".yml", ".yaml", ".sh", ".pml":
		found = pageInCode.FindAllString(read(t, name), -1)
	}
	return found
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	links := 0
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains([]string{".git", "node_modules", "dist"}, name) {
			return fs.SkipDir
		}
		for _, target := range targets(t, name) {
			if links++; !leadsSomewhere(t, target) {
				t.Errorf("%s points to %s, which is not there", name, target)
			}
		}
		return nil
	})
	if err != nil || links == 0 {
		t.Fatalf("found %d links: %v", links, err)
	}
}
