package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// reader follows one page of the manual: it pastes the page's shell blocks into one shell, and
// looks for the page's sample output in what they print.
type reader struct {
	*operator
	page     string
	text     string
	settings []string // the shell's variables, which last from one block to the next
}

// open gives a reader the program, and the test's store as S3. The page's path starts at the repository's root.
func (o *operator) open(page string) *reader {
	o.Helper()
	text, err := os.ReadFile(filepath.Join("..", "..", page))
	o.must(err)
	o.env = append(o.env, "AWS_ENDPOINT_URL="+o.store.endpoint)
	path := "PATH=" + filepath.Dir(binary) + string(filepath.ListSeparator) + os.Getenv("PATH")
	return &reader{o, page, string(text), slices.Concat(os.Environ(), o.env, []string{path, clusterVariable + "=" + o.dir})}
}

var (
	// headingOrBlock matches a whole block, so that a comment in one is not taken for a heading.
	headingOrBlock = regexp.MustCompile("(?ms)^#+ ([^\n]*)|^```(\\w*)\n(.*?)^```")
	figure         = regexp.MustCompile(`\d`)
	plural         = regexp.MustCompile(`^([a-z]+?)s?([,;:]|\\\.)?$`)
	sizeUnit       = regexp.MustCompile(`^[kMGT]?B\W*$`)
)

// follow runs the shell blocks under each heading, up to the next heading, and returns what the last printed.
func (r *reader) follow(headings ...string) (output string) {
	r.Helper()
	for _, wanted := range headings {
		heading, ran := "", false
		for _, part := range headingOrBlock.FindAllStringSubmatch(r.text, -1) {
			switch language, block := part[2], part[3]; {
			case part[1] != "":
				heading = part[1]
			case heading == wanted && language == "sh":
				output, ran = r.paste(block), true
			case heading == wanted && language == "text":
				if err := resembles(output, block); err != nil {
					r.Errorf("%s, under %q: %v", r.page, wanted, err)
				}
			}
		}
		if !ran {
			r.Fatalf("%s has no commands under %q", r.page, wanted)
		}
	}
	return output
}

// paste runs a block, all of which must succeed, and returns its stdout and stderr together.
func (r *reader) paste(block string) string {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, 2*testTimeout)
	defer cancel()
	saved := filepath.Join(r.work, "shell-variables")
	shell := exec.CommandContext(ctx, "bash", "-aeuo", "pipefail", "-c", `trap 'env -0 > "$0"' EXIT`+"\n"+block, saved)
	shell.Dir, shell.Env, shell.WaitDelay = r.work, r.settings, testTimeout
	output, err := shell.CombinedOutput()
	if err != nil {
		r.Fatalf("%s: %v\n%s\n%s", r.page, err, block, output)
	}
	variables, err := os.ReadFile(saved)
	r.must(err)
	r.settings = strings.Split(strings.TrimSuffix(string(variables), "\x00"), "\x00")
	return string(output)
}

// resembles checks that each line of a sample is a line of the output, in the same order. Figures,
// with their units and plurals, may differ, and "..." stands for any text.
func resembles(output, sample string) error {
	rest := output
	for line := range strings.Lines(sample) {
		var pattern []string
		counted := false
		for _, word := range strings.Fields(line) {
			literal := strings.ReplaceAll(regexp.QuoteMeta(word), `\.\.\.`, `.*`)
			switch {
			case figure.MatchString(word) && !strings.Contains(word, `"`), counted && sizeUnit.MatchString(word):
				literal = `\S+`
			case counted:
				literal = plural.ReplaceAllString(literal, "${1}s?$2")
			}
			pattern, counted = append(pattern, literal), figure.MatchString(word)
		}
		found := regexp.MustCompile(`(?m)^ *` + strings.Join(pattern, `[ \t]+`) + ` *$`).FindStringIndex(rest)
		if found == nil {
			return fmt.Errorf("the line %q is missing or out of order in:\n%s", line, output)
		}
		rest = rest[found[1]:]
	}
	return nil
}

func TestASampleMayDifferOnlyInItsFigures(t *testing.T) {
	const output = "Tables  1 table, 900 kB\nState   succeeded after 2s; more\n{\"id\":\"7\"}\n"
	for sample, matches := range map[string]bool{
		"Tables 12 tables, 1.5 MB\nState succeeded ...\n": true,
		"{\"id\":\"7\"}\n":               true,
		"{\"id\":\"8\"}\n":               false,
		"State failed ...\n":             false,
		"State succeeded after 2s\n":     false,
		"Tables 12 shards, 1.5 MB\n":     false,
		"State ...\nTables 1 table, ...": false,
	} {
		if err := resembles(output, sample); (err == nil) != matches {
			t.Errorf("%q gives %v", sample, err)
		}
	}
}

// shop is the data that the manual's examples speak of.
func shop() contents {
	return contents{
		"acme/orders": {"1001": "shipped", "1002": "packed"},
		"acme/index":  {"ada": "1001"},
		"orders":      {"1": noise(1, mib)},
	}
}

// upWith starts a cluster that holds data.
func (o *operator) upWith(data contents) {
	o.Helper()
	o.up(3)
	o.restore(o.importData("seed", data).url)
}

func TestTheManualsQuickStart(t *testing.T) {
	newOperator(t).open("README.md").follow("Quick start")
}

func TestTheManualsRestore(t *testing.T) {
	r := newOperator(t).open("docs/restore.md")
	r.follow("Rehearsing", "1. Size the cluster", "2. Start the cluster, and make a dry run", "3. Restore", "4. Keep the evidence", "Checking a backup")
	generated := regexp.MustCompile(`lab gen --to \S+ (.*)`).FindStringSubmatch(r.text)[1]
	r.run(append([]string{"lab", "check"}, strings.Fields(generated)...)...)

	type totals struct {
		Name     string `json:"name"`
		Keys     int    `json:"keys"`
		Bytes    int    `json:"bytes"`
		Checksum string `json:"checksum"`
	}
	listed := func(file string) (all []totals) {
		for line := range strings.Lines(r.paste("cat " + file)) {
			var table totals
			r.must(json.Unmarshal([]byte(line), &table))
			all = append(all, table)
		}
		return all
	}
	if restored := listed("restored.jsonl"); len(restored) == 0 || restored[0].Checksum == "" || !slices.Equal(restored, listed("backed-up.jsonl")) {
		t.Errorf("the two lists differ: %v", restored)
	}
	r.must(resembles(r.paste("cat monday.txt drill.txt"), "State succeeded ...\nDigest ...\nState succeeded ...\nDigest ...\n"))
}

func TestTheManualsBackups(t *testing.T) {
	r := newOperator(t).open("docs/backup.md")
	r.must(os.Mkdir(filepath.Join(r.store.dir, "..", "offsite"), 0o700))
	data := shop()
	r.upWith(data)
	r.follow("One backup", "Recovery points")

	// The cluster is lost, and another is restored from its repository.
	r.run("job", "cancel", "points")
	r.kill()
	next := r.beside("next")
	next.up(3)
	next.restore("s3://backups/main")
	next.run("put", "orders", "2", "later")
	next.fail("backup", "--repo", "s3://backups/main").says("--take-over")
	r.settings = append(r.settings, clusterVariable+"="+next.dir)
	r.follow("Who may add a point", "Copying", "Encryption")

	next.restore("s3://backups/tuesday", "--prefix", "tuesday/")
	next.restore("s3://offsite/main", "--prefix", "offsite/")
	data["orders"]["2"] = "later"
	next.checkData(contents{}.add("", data).add("offsite/", data).add("tuesday/", shop()))
}

// beside returns an operator of another cluster, which shares the store and the scratch space.
func (o *operator) beside(name string) *operator {
	other := *o
	other.dir = filepath.Join(o.work, name)
	o.Cleanup(other.stopCluster)
	return &other
}

// withStandby returns the page of standbys with its two clusters, of which one follows the other.
func withStandby(t *testing.T) (r *reader, old, standby *operator) {
	r = newOperator(t).open("docs/standby.md")
	old, standby = r.beside("old"), r.beside("new")
	old.upWith(shop())
	standby.up(3)
	r.follow("Setting up a standby")
	return r, old, standby
}

func TestTheManualsMigrationAndFailback(t *testing.T) {
	r, old, standby := withStandby(t)
	data := shop()
	old.run("put", "orders", "2", "before the move")
	data["orders"]["2"] = "before the move"
	r.follow("Migration")
	standby.checkData(data)
	old.fail("put", "orders", "3", "too late").says("frozen")

	r.follow("2. Follow the new cluster")
	standby.run("put", "orders", "3", "before the move back")
	r.follow("3. Migrate back")
	old.run("put", "orders", "4", "at home")
	data["orders"]["3"], data["orders"]["4"] = "before the move back", "at home"
	old.checkData(data)
}

func TestTheManualsFailoverAndFailback(t *testing.T) {
	r, old, standby := withStandby(t)
	old.run("job", "pause", "points") // so that no point has the next write
	old.run("put", "orders", "2", "lost")
	old.kill()
	r.follow("Failover")
	data := shop()
	standby.checkData(data)

	standby.run("put", "orders", "3", "after the failover")
	data["orders"]["3"] = "after the failover"
	old.up(3)
	r.follow("1. After a failover, save the old cluster's last writes", "2. Follow the new cluster", "3. Migrate back")
	old.checkData(data)
	old.restore("s3://backups/last-writes", "--prefix", "lost/")
	old.run("get", "lost/orders", "2").prints("lost\n")
}

func TestTheManualsDrill(t *testing.T) {
	r, old, standby := withStandby(t)
	r.follow("A drill")
	old.run("put", "orders", "2", "after the drill")
	old.run("backup", "--repo", "s3://backups/main")
	standby.run("job", "promote", "standby-2")
	standby.run("get", "orders", "2").prints("after the drill\n")
}

func TestTheManualsRollback(t *testing.T) {
	r := newOperator(t).open("docs/rollback.md")
	data := shop()
	r.upWith(data)
	r.run("backup", "--repo", "s3://backups/main")
	r.run("put", "acme/orders", "1001", "damaged")
	r.run("delete", "acme/orders", "1002")
	r.run("put", "acme/index", "bob", "damaged")
	r.run("put", "orders", "2", "good")
	data["orders"]["2"] = "good"

	history := r.follow("1. Take a point, and find the last good one")
	change := regexp.MustCompile(`(?m)^(\S+) .* changed .* (\S+) *$`).FindStringSubmatch(history)
	if change == nil {
		t.Fatalf("the history shows no change:\n%s", history)
	}
	r.settings = append(r.settings, "BAD="+change[1], "POINT="+change[2])
	r.follow("Looking at the differences", "2. See what would change")
	r.run("get", "acme/orders", "1001").prints("damaged\n")
	r.follow("3. Roll back")
	r.checkData(data)

	r.run("put", "acme/orders", "1001", "damaged")
	r.run("put", "acme/orders", "1003", "later")
	data["acme/orders"]["1003"] = "later"
	r.follow("Undoing only some writes")
	r.checkData(data)
}

func TestTheManualsImports(t *testing.T) {
	r := newOperator(t).open("docs/import.md")
	r.up(3)
	r.follow("An example")

	lake := filepath.Join(r.store.dir, "..", "lake", "orders")
	r.must(os.MkdirAll(lake, 0o700))
	for name, text := range map[string]string{"part-0.csv": "tenant,id\nacme,1\n", "part-1.csv": "tenant,id\nbolt,2\n", "_SUCCESS": ""} {
		r.must(os.WriteFile(filepath.Join(lake, name), []byte(text), 0o600))
	}
	r.follow("Many machines")
	r.restore("s3://backups/orders")
	r.checkData(contents{
		"customers": {"007": `{"id":"007","name":"Doe, J"}`, "008": `{"id":"008","name":"Roe"}`},
		"orders":    {"acme\t1": `{"tenant":"acme","id":"1"}`, "bolt\t2": `{"tenant":"bolt","id":"2"}`},
	})
}

func TestTheManualsDataCommands(t *testing.T) {
	r := newOperator(t).open("docs/clients.md")
	r.up(3)
	r.run("table", "create", "orders")
	r.follow("Command line")
	r.checkData(contents{"orders": {"1001": "delivered"}})
}
